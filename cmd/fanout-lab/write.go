package main

import (
	"context"
	"errors"
	"net"
	"net/http"
	"time"

	"github.com/alecthomas/kingpin/v2"

	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
	"github.com/fanoutdb/fanout/internal/lab/writer"
)

const balanceHelp = "Act as a load balancer: skip query nodes that are not ready, and send a request again if its node dies or falls silent."

func writeCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	cmd.HelpLong("It first catches up from where the history or the last run ended. If the folder was never seeded, " +
		"--dataset, --seed and --history name a new fleet, whose history is written too. By default it has none.")
	s := serverFlags(cmd)
	flags := newFleetFlags(cmd, "small")
	c := writer.Config{Logger: logger}
	cmd.Flag("long-only", "Write only the families that have a week's history.").BoolVar(&c.LongOnly)
	cmd.Flag("late-region", "Run one region's sender 20 minutes late.").BoolVar(&c.LateRegion)
	cmd.Flag("backfill", "Send by backfill what remote write refuses, such as a gap that has been sealed.").BoolVar(&c.Backfill)
	cmd.Flag("replica", "Send as this replica of an HA pair. Each replica needs its own copy of the folder's dataset.json.").StringVar(&c.Replica)
	share := shareFlag(cmd, "Write this sender's part of the targets.")
	until := momentFlag(cmd, "until", "Stop once this time is written.")
	balance := cmd.Flag("balance", balanceHelp).Bool()
	listen := cmd.Flag("listen", "Publish how far writing has come at this address, for `load --sender`.").PlaceHolder("HOST:PORT").String()
	period := cmd.Flag("report-every", "How often to log the rate and the lag.").Default("10s").Duration()

	return func(ctx context.Context) (err error) {
		if c.Share, err = share(); err != nil {
			return err
		}
		if err := s.find(); err != nil {
			return err
		}
		if c.Ledger, c.Fleet, err = openOrBegin(s.dir, flags); err != nil {
			return err
		}
		if c.From, err = c.Ledger.Progress(c.Share); err != nil {
			return err
		}
		c.Client, c.Until = client.New(s.urls...), int64(*until)
		if *balance {
			c.Client.Balance(ctx)
		}
		w := writer.New(c)
		if *listen != "" {
			listener, err := net.Listen("tcp", *listen)
			if err != nil {
				return err
			}
			defer listener.Close()
			go http.Serve(listener, w)
		}
		logger.Info("writing", "dataset", c.Fleet.Spec().Size, "to", s.urls, "behind", w.Status().Lag.Round(time.Second))
		go logRate(w, max(*period, time.Second))
		err = w.Run(ctx)
		logger.Info("stopped", "samples", w.Status().Samples, "refused", w.Status().Refused)
		return err
	}
}

func openOrBegin(dir string, flags *fleetFlags) (*ledger.Ledger, *dataset.Fleet, error) {
	l, fleet, err := ledger.Open(dir)
	if !errors.Is(err, ledger.ErrMissing) {
		return l, fleet, err
	}
	if flags.history == 0 && !flags.spec.Aged {
		flags.history = time.Second
	}
	if fleet, err = flags.fleet(time.Now().UnixMilli()); err != nil {
		return nil, nil, err
	}
	l = &ledger.Ledger{Spec: fleet.Spec(), Seeded: ledger.Empty(fleet)}
	return l, fleet, l.Create(dir)
}

func logRate(w *writer.Writer, period time.Duration) {
	var before int64
	for range time.Tick(period) {
		s := w.Status()
		logger.Info("written", "samples_per_second", int(float64(s.Samples-before)/period.Seconds()),
			"behind", s.Lag.Round(100*time.Millisecond), "retries", s.Retries, "refused", s.Refused)
		before = s.Samples
	}
}
