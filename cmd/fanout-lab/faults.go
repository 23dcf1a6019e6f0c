package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kingpin/v2"

	"github.com/fanoutdb/fanout/internal/lab/faults"
	"github.com/fanoutdb/fanout/internal/lab/witness"
)

func trafficFlags(cmd *kingpin.CmdClause, c *witness.Config) {
	cmd.Flag("seed", "What the traffic and the faults are drawn from.").Default("1").Uint64Var(&c.Seed)
	cmd.Flag("late-window", "The stores' late window.").Default("2h").DurationVar(&c.LateWindow)
	cmd.Flag("series", "How many series make the load, at two samples a second each.").Default("2000").IntVar(&c.Series)
	cmd.Flag("herd", "How many more series lag, stall and start late, and are asked for as dashboards do. Other senders are then late only in bursts.").Default("0").IntVar(&c.Herd)
	cmd.Flag("rate", "Queries a second.").Default("100").Float64Var(&c.Rate)
	cmd.Flag("strict", "What one reply had, each later reply must have. Otherwise those that do not are only counted.").BoolVar(&c.Strict)
}

func checkTraffic(c witness.Config, length time.Duration) error {
	if c.Series < 200 || c.Herd != 0 && c.Herd < 300 || c.Rate <= 0 || length <= 0 {
		return errors.New("--series must be at least 200, to reach every shard; --herd 0 or at least 300, to fill them; and rates and times must be positive")
	}
	return nil
}

func faultsCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	c := faults.Config{Progress: os.Stderr}
	trafficFlags(cmd, &c.Config)
	cmd.Flag("windows", "Place series by windows, and give them jobs that outgrow their first.").BoolVar(&c.Jobs)
	var all, list []string
	for _, f := range faults.All {
		all, list = append(all, f.Name), append(list, fmt.Sprintf("%s (%s)", f.Name, f.Help))
	}
	names := cmd.Flag("fault", "By default each of these in turn: "+strings.Join(list, ", ")+".").PlaceHolder("NAME").Enums(all...)
	cmd.Flag("hold", "How long a fault first stands. Staleness shows only past 30s.").Default("40s").DurationVar(&c.Hold)
	memory := cmd.Flag("memory-limit", "Each node's. By default 512MiB, or 128MiB for a fault that attacks memory.").PlaceHolder("SIZE").Bytes()
	self, _ := os.Executable()
	cmd.Flag("program", "The fanout binary to try.").Default(filepath.Join(filepath.Dir(self), "fanout")).StringVar(&c.Program)
	cmd.Flag("stores", "How many stores the cluster has. The fault upgrade takes any number; others are written for six.").Default("6").IntVar(&c.Stores)
	cmd.Flag("next-program", "The binary of the release after --program, for the fault upgrade. `make tiny` builds bin/fanout-next.").PlaceHolder("FILE").StringVar(&c.NextProgram)
	cmd.Flag("changed-function", "A function of one vector whose answers --next-program changes. That of bin/fanout-next is deg.").PlaceHolder("NAME").StringVar(&c.ChangedFunction)
	parent := cmd.Flag("dir", "Where each run makes a folder. That of a failed run is kept, with its logs and record.").Default(os.TempDir()).String()

	return func(ctx context.Context) (failed error) {
		if err := errors.Join(checkTraffic(c.Config, c.Hold), os.MkdirAll(*parent, 0o755)); err != nil {
			return err
		}
		c.Memory = int64(*memory)
		for _, f := range faults.All {
			if ctx.Err() == nil && (len(*names) == 0 || slices.Contains(*names, f.Name)) {
				failed = errors.Join(failed, runFault(ctx, f, c, *parent))
			}
		}
		return failed
	}
}

func runFault(ctx context.Context, f faults.Fault, c faults.Config, parent string) (err error) {
	if c.Dir, err = os.MkdirTemp(parent, "fanout-"+f.Name+"-"); err != nil {
		return err
	}
	why := f.Unavailable(c.Dir, c.Program)
	if f.NeedsNext && c.NextProgram == "" {
		why = fmt.Errorf("%s needs --next-program", f.Name)
	}
	if why != nil {
		fmt.Printf("skipped: %v\n", why)
		return os.RemoveAll(c.Dir)
	}
	record, err := f.Run(ctx, c)
	if ctx.Err() != nil {
		return errors.Join(ctx.Err(), os.RemoveAll(c.Dir))
	}
	if record != nil {
		verdict := witness.Judge(record)
		if err != nil {
			verdict.Violate(witness.Heals, "%v", err)
		}
		if fmt.Print(verdict); verdict.Holds() {
			fmt.Printf("ok: %s, seed %d\n", f.Name, c.Seed)
			return os.RemoveAll(c.Dir)
		}
		err = errors.Join(errors.New("a promise is broken"), record.Save(filepath.Join(c.Dir, "record")))
	}
	programs := c.Program
	if f.NeedsNext {
		programs += fmt.Sprintf(" --next-program %s --changed-function=%s", c.NextProgram, c.ChangedFunction)
	}
	if c.Jobs {
		programs += " --windows"
	}
	return fmt.Errorf("%s: %w; see %s, and repeat with\n    fanout-lab faults --fault %[1]s --seed %[4]d --late-window %s --hold %s --series %d --herd %d --rate %g --memory-limit %dB --stores %d --program %s",
		f.Name, err, c.Dir, c.Seed, c.LateWindow, c.Hold, c.Series, c.Herd, c.Rate, c.Memory, c.Stores, programs)
}

func witnessCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	var c witness.Config
	trafficFlags(cmd, &c)
	path := cmd.Flag("topology", "That of a running cluster which no witness has written to, and which takes backfill.").Required().String()
	length := cmd.Flag("duration", "How long to write and read.").Default("5m").Duration()
	out := cmd.Flag("out", "The file for the record.").Required().String()

	return func(ctx context.Context) error {
		if err := checkTraffic(c, *length); err != nil {
			return err
		}
		record, err := faults.Watch(ctx, *path, c, *length)
		if record == nil {
			return err
		}
		return errors.Join(err, record.Save(*out))
	}
}

func judgeCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	path := cmd.Arg("record", "A file from witness, or from a failed run of faults.").Required().String()
	wounds := cmd.Flag("wounds", "What was done to the cluster meanwhile, as a JSON list; see docs/internals/testing.md.").PlaceHolder("FILE").String()

	return func(context.Context) error {
		record, err := witness.Load(*path)
		if err != nil {
			return err
		}
		if *wounds != "" {
			text, err := os.ReadFile(*wounds)
			if err != nil {
				return err
			}
			if err := json.Unmarshal(text, &record.Wounds); err != nil {
				return fmt.Errorf("%s: %w", *wounds, err)
			}
		}
		verdict := witness.Judge(record)
		if fmt.Print(verdict); !verdict.Holds() {
			return errors.New("a promise is broken")
		}
		return nil
	}
}
