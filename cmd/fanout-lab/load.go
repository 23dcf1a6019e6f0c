package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/alecthomas/kingpin/v2"

	"github.com/fanoutdb/fanout/internal/lab/load"
	"github.com/fanoutdb/fanout/internal/lab/usage"
	"github.com/fanoutdb/fanout/internal/lab/workload"
)

func loadCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	s := serverFlags(cmd)
	c := load.Config{Progress: os.Stderr, Logger: logger}
	cmd.Flag("mix", "week: every query covers 7 days. day: an ordinary day, with an incident. people: people who zoom and change variables, on an ordinary day. "+
		"people-week, people-slo, people-outage: the same on 7 days, with SLO pages, or in an outage. uncached: week-long panels past every cache.").Default("week").EnumVar(&c.Mix, workload.Mixes...)
	cmd.Flag("rate", "Dashboard queries a second.").Default(fmt.Sprint(workload.FullRate)).Float64Var(&c.Rate)
	cmd.Flag("rule-rate", "Rules a second.").Default("417").Float64Var(&c.RuleRate)
	cmd.Flag("without", "Leave out wild-shapes (one panel or rule in seven), long-rules, scripts or app-metrics. May be repeated.").PlaceHolder("PART").EnumsVar(&c.Without, workload.Parts...)
	cmd.Flag("incident", "The job that the day mix's incident befalls: median, largest or none.").Default("median").EnumVar(&c.Incident, workload.Incidents...)
	cmd.Flag("headers", "named: requests name their user and dashboard. anonymous: only the dashboard. bare: neither.").Default("named").EnumVar(&c.Headers, workload.Headers...)
	burst := func(class workload.Class, help string) {
		cmd.Flag(class.String(), help).PlaceHolder("RATE,AT,LENGTH").SetValue(bursts{class, &c.Bursts})
	}
	burst(workload.Surge, "All users also ask for new weeks of one namespace: 180,1m,30s is 180 a second, from a minute into the measurement, for 30 s. May be repeated, as may the next three.")
	burst(workload.Greedy, "One user's dashboard also asks for new weeks of the whole fleet.")
	burst(workload.Wide, "Users also ask for sum by (shipment_id).")
	burst(workload.Leaving, "The same, but they leave after "+workload.Patience.String()+".")
	cmd.Flag("seed", "What the requests are drawn from. By default a fresh one.").Uint64Var(&c.Seed)
	var warmUpGiven, faultAtGiven bool
	cmd.Flag("warm-up", "Traffic that is not measured. It reaches the full rate half way.").Default("2m").IsSetByUser(&warmUpGiven).DurationVar(&c.WarmUp)
	cmd.Flag("prime", "Before the warm-up, ask each of the dashboards' queries once, a few at a time.").BoolVar(&c.Prime)
	cmd.Flag("balance", balanceHelp).BoolVar(&c.Balance)
	cmd.Flag("cold", "Measure the full rate from the first second. A cluster on this machine is first started anew, without the query nodes' folders, and ends with the run.").BoolVar(&c.Cold)
	cmd.Flag("fresh", "With --cold: the cluster has just been started so, and is left as it is.").BoolVar(&c.Fresh)
	cmd.Flag("duration", "How long to measure.").Default("10m").DurationVar(&c.Duration)
	cmd.Flag("writes", "all, long (the 7-day families), none, or external (senders elsewhere).").Default("all").EnumVar(&c.Writes, load.WriteModes...)
	cmd.Flag("sender", "With --writes external, the URL at which `write --listen` publishes its progress. Give one for each share, in order.").StringsVar(&c.Senders)
	cmd.Flag("late-region", "One region's sender runs 20 minutes late.").Default("true").BoolVar(&c.LateRegion)
	cmd.Flag("fault", "pause-zone, cut-zone, stragglers, none, or external (injected by something else).").Default("pause-zone").EnumVar(&c.Fault, load.Faults...)
	cmd.Flag("fault-at", "How far into the measurement the fault begins. By default half way.").IsSetByUser(&faultAtGiven).DurationVar(&c.FaultAt)
	cmd.Flag("heal-at", "How far into the measurement the fault ends. By default 2m before the end, or a fifth of a shorter run.").DurationVar(&c.HealAt)
	cmd.Flag("zone", "The zone to pause or cut off.").Default("a").StringVar(&c.Zone)
	cmd.Flag("restart", "After the measurement, kill all query nodes, start them again and go on this long. They end with the run.").DurationVar(&c.After)
	cmd.Flag("timeout", "When a request counts as failed.").Default("60s").DurationVar(&c.Timeout)
	cmd.Flag("checks", "How many of the answers to check afterwards. Of twice as many more, the last steps are checked.").Default("100").IntVar(&c.Checks)
	share := shareFlag(cmd, "Send this generator's part of the requests. All need the same flags. The first checks and reports.")
	begin := momentFlag(cmd, "begin", "When the traffic begins, at least 30 s ahead. It is also the default seed.")
	cmd.Flag("peer", "For the first generator: the URL of each other one, in order.").StringsVar(&c.Peers)
	listen := cmd.Flag("listen", "For the other generators: where the first fetches their outcomes.").PlaceHolder("HOST:PORT").String()
	out := cmd.Flag("out", "Save the report as OUT.txt, OUT.json and OUT.svg. By default DIR/reports/TIME.").String()

	return func(ctx context.Context) error {
		if c.Rate < 0 || c.RuleRate < 0 || c.After < 0 || c.WarmUp < 0 || c.Duration <= 0 {
			return errors.New("the rates and times must not be negative, and --duration must be positive")
		}
		held, err := s.open()
		if err != nil {
			return err
		}
		if c.Share, err = share(); err != nil {
			return err
		}
		if *begin != 0 {
			c.Begin = time.UnixMilli(int64(*begin))
		}
		if *listen != "" {
			if c.Listener, err = net.Listen("tcp", *listen); err != nil {
				return err
			}
			defer c.Listener.Close()
		}
		path := cmp.Or(*out, filepath.Join(s.dir, "reports", time.Now().UTC().Format("20060102-150405")))
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			return err
		}
		s.meter.Add("generator", usage.OfSelf())
		c.Dir, c.Ledger, c.Fleet, c.URLs, c.Cluster, c.Meter = s.dir, held.ledger, held.fleet, s.urls, s.cluster, &s.meter
		c.GivenSeed, c.Seed, c.Restart = c.Seed != 0, cmp.Or(c.Seed, uint64(*begin), 1+rand.Uint64N(1e9)), c.After > 0
		if !faultAtGiven {
			c.FaultAt = c.Duration / 2
		}
		c.HealAt = cmp.Or(c.HealAt, c.Duration-min(load.FullHealing, c.Duration/5))
		if c.Cold && !warmUpGiven {
			c.WarmUp = 0
		}
		report, err := load.Run(ctx, c)
		if report == nil {
			return err
		}
		fmt.Fprintf(os.Stderr, "saving %s.txt, .json and .svg\n", path)
		fmt.Print(report.Text())
		if err == nil && !report.Holds() {
			err = errors.New("the limits do not hold")
		}
		return errors.Join(err, saveJSON(path+".json", report),
			os.WriteFile(path+".txt", []byte(report.Text()), 0o644), os.WriteFile(path+".svg", []byte(report.SVG()), 0o644))
	}
}
