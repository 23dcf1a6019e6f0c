package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/alecthomas/kingpin/v2"

	"github.com/fanoutdb/fanout/internal/lab/cost"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
)

// costFlags say what is compared.
type costFlags struct {
	cost.Comparison
	running          *server
	beside, programs []string
	fleet            *fleetFlags
	stores           int
	peers            bool
	keep, vectors    string
	only             *regexp.Regexp
}

func costCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	cmd.HelpLong("Without --dir it starts each --fanout itself, fills it with the fleet `kinds`, and asks every shape of query. " +
		"With --dir it measures the cluster that is running there; on another fleet than `kinds`, it asks a week's panels.")
	f := &costFlags{running: &server{}, Comparison: cost.Comparison{Progress: os.Stderr}}
	f.running.flags(cmd)
	cmd.Flag("beside", "The folder of another running cluster, seeded with the same --dataset, --seed and --end. May be repeated.").PlaceHolder("DIR").StringsVar(&f.beside)
	cmd.Flag("fanout", "A build to start and fill. May be repeated; all else is compared with the first. Without --dir, by default the one beside this program.").PlaceHolder("PROGRAM").ExistingFilesVar(&f.programs)
	cmd.Flag("stores", "How many stores those builds run.").Default("6").IntVar(&f.stores)
	cmd.Flag("vectors", "The vector instructions that those builds may use: all, avx2 or none, which is plain Go.").Default("all").EnumVar(&f.vectors, slices.Sorted(maps.Keys(cost.Vectors))...)
	f.fleet = newFleetFlags(cmd, dataset.Kinds)
	cmd.Flag("peers", "Also measure Debian's VictoriaMetrics, or Prometheus's engine where that cannot answer.").BoolVar(&f.peers)
	cmd.Flag("every-peer", "Measure Prometheus's engine on every query.").BoolVar(&f.EveryPeer)
	cmd.Flag("keep", "Keep the data of the servers that are started in this folder, and use it again. A new build or day fills another.").PlaceHolder("DIR").StringVar(&f.keep)
	cmd.Flag("only", "Measure the queries whose name or group matches, such as ^flagship$ or 'native|look-ups'.").Default("").RegexpVar(&f.only)
	cmd.Flag("runs", "Timed runs of each query, after one that is not. By default 3 of a panel, and of a shape as many as fit in a moment.").IntVar(&f.Runs)
	cmd.Flag("check-points", "Of a query with more points, check only the last steps and a random stretch. By default 250 million of a panel, and 200,000 of a shape.").Int64Var(&f.CheckPoints)
	out := cmd.Flag("out", "Also save the report as OUT.txt, and every run's times as OUT.json.").String()

	return func(ctx context.Context) error {
		if f.keep == "" {
			scratch, err := os.MkdirTemp("", "fanout-lab-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(scratch)
			f.keep = scratch
		}
		report, err := f.run(ctx)
		if report == nil {
			return err
		}
		fmt.Print(report.Text())
		if err == nil && report.Failures() > 0 {
			err = errors.New("a query failed, or its answer was wrong")
		}
		if *out != "" {
			err = errors.Join(err, saveJSON(*out+".json", report), os.WriteFile(*out+".txt", []byte(report.Text()), 0o644))
		}
		return err
	}
}

func (f *costFlags) run(ctx context.Context) (*cost.Report, error) {
	defer func() {
		for _, s := range slices.Concat(f.Builds, f.Peers) {
			s.Close()
		}
	}()
	end, err := f.chooseFleet()
	if err != nil {
		return nil, err
	}
	cases, err := cost.Cases(f.Fleet, end)
	if err != nil {
		return nil, err
	}
	cases = slices.DeleteFunc(cases, func(c cost.Case) bool { return !f.only.MatchString(c.Name) && !f.only.MatchString(c.Group) })
	if len(cases) == 0 || f.Runs < 0 {
		return nil, errors.New("there is nothing to measure: check --only and --runs")
	}
	if f.Fleet.Spec().Size == dataset.Kinds {
		f.CheckPoints = cmp.Or(f.CheckPoints, 200_000)
	} else {
		f.CheckPoints, f.Runs = cmp.Or(f.CheckPoints, 250_000_000), cmp.Or(f.Runs, 3)
	}
	if err := f.start(ctx, end, cases); err != nil {
		return nil, err
	}
	report, err := f.Run(ctx, cases)
	if err == nil && f.peers {
		report.Weights, err = cost.Weigh(ctx, f.Fleet, cmp.Or(f.running.shards, f.stores))
	}
	return report, err
}

// chooseFleet takes the fleet of the running clusters, or else a new one. It returns where the queries end.
func (f *costFlags) chooseFleet() (end int64, err error) {
	if f.running.dir == "" {
		if len(f.beside) > 0 || len(f.running.urls) > 0 || f.running.topologyFile != "" {
			return 0, errors.New("--beside, --url and --topology need --dir")
		}
		if len(f.programs) == 0 {
			self, _ := os.Executable()
			f.programs = []string{filepath.Join(filepath.Dir(self), "fanout")}
		}
		// Blocks end with the day, so the time of day is always the same: 18:00 UTC, yesterday.
		end = time.Now().Truncate(24 * time.Hour).Add(-6 * time.Hour).UnixMilli()
		f.Fleet, err = f.fleet.fleet(end)
		f.Holds = ledger.Settled(ledger.At(end))
		return end, err
	}
	if f.vectors != "all" {
		return 0, fmt.Errorf("--vectors cannot change a cluster that is running: start it with GODEBUG=%s", cost.Vectors[f.vectors])
	}
	held, err := f.running.open()
	if err != nil {
		return 0, err
	}
	f.Fleet, f.Holds, end = held.fleet, held.written, held.settled()
	f.Builds = append(f.Builds, cost.Server("Fanout", &f.running.meter, f.running.urls...))
	for _, dir := range f.beside {
		other := &server{dir: dir}
		has, err := other.open()
		if err != nil {
			return 0, err
		}
		if has.fleet.Spec() != held.fleet.Spec() {
			return 0, fmt.Errorf("%s holds %+v, but %s holds %+v: seed both with the same flags and --end", dir, has.fleet.Spec(), f.running.dir, held.fleet.Spec())
		}
		end = min(end, has.settled())
		f.Builds = append(f.Builds, cost.Server(dir, &other.meter, other.urls...))
	}
	return end, nil
}

// start adds the subjects that this command runs itself.
func (f *costFlags) start(ctx context.Context, end int64, cases []cost.Case) error {
	starter := cost.Starter{Fleet: f.Fleet, Through: end, Dir: f.keep, Progress: os.Stderr}
	for _, program := range f.programs {
		build, err := starter.Fanout(ctx, program, f.stores, f.vectors)
		if err != nil {
			return err
		}
		if f.vectors != "all" {
			build.Name += " (vectors: " + f.vectors + ")"
		}
		f.Builds = append(f.Builds, build)
	}
	if f.peers {
		peer, err := starter.VictoriaMetrics(ctx)
		if err != nil {
			return err
		}
		f.Peers = append(f.Peers, peer)
	}
	if f.EveryPeer || f.peers && f.Fleet.Spec().Size == dataset.Kinds { // VictoriaMetrics can run all the panels
		peer, err := cost.Prometheus(f.Fleet, end, cases)
		if err != nil {
			return err
		}
		f.Peers = append(f.Peers, peer)
	}
	return nil
}

func saveJSON(path string, v any) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}
