package main

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kingpin/v2"

	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
	"github.com/fanoutdb/fanout/internal/lab/workload"
)

// fleetFlags name a new dataset.
type fleetFlags struct {
	spec                  dataset.Spec
	history, shortHistory time.Duration
}

func newFleetFlags(cmd *kingpin.CmdClause, size string) *fleetFlags {
	f := &fleetFlags{}
	cmd.Flag("dataset", "The fleet: small has 80,000 series, medium a million, slice 7.5 million, standin 20 million and full 150 million. In kinds, each job has one kind of data.").Default(size).EnumVar(&f.spec.Size, dataset.Sizes...)
	cmd.Flag("seed", "What the fleet is drawn from.").Default("1").Uint64Var(&f.spec.Seed)
	cmd.Flag("aged", "Give the fleet 31 days, so that retention is at work, and replace half of its targets each day.").BoolVar(&f.spec.Aged)
	cmd.Flag("kubernetes", "Give a third of the series to one job, with namespace and pod labels. One target then has up to a million series, and some have no job.").BoolVar(&f.spec.Kubernetes)
	cmd.Flag("history", "How far back the long families go.").PlaceHolder("7d").DurationVar(&f.history)
	cmd.Flag("short-history", "How far back shipment_events_total and app_metric_* go, within that.").Default("1h").DurationVar(&f.shortHistory)
	return f
}

func (f *fleetFlags) fleet(end int64) (*dataset.Fleet, error) {
	if f.history != 0 && f.history < time.Second || f.shortHistory < time.Second {
		return nil, fmt.Errorf("--history and --short-history must be at least a second")
	}
	f.spec.End, f.spec.History, f.spec.ShortHistory = end, f.history.Milliseconds(), f.shortHistory.Milliseconds()
	return dataset.New(f.spec)
}

func shareFlag(cmd *kingpin.CmdClause, help string) (parse func() (ledger.Share, error)) {
	text := cmd.Flag("share", help+" 0/3, 1/3 and 2/3 make the whole.").Default("0/1").String()
	return func() (s ledger.Share, _ error) {
		if _, err := fmt.Sscanf(*text, "%d/%d", &s.Index, &s.Of); err != nil || s.Index < 0 || s.Index >= s.Of {
			return s, fmt.Errorf("--share %s: give I/N, with I from 0 to N-1", *text)
		}
		return s, nil
	}
}

// bursts is a flag that adds a burst of one class to a list.
type bursts struct {
	class workload.Class
	list  *[]workload.Burst
}

func (bursts) String() string     { return "" }
func (bursts) IsCumulative() bool { return true }

func (f bursts) Set(text string) error {
	b := workload.Burst{Class: f.class}
	var at, length string
	_, err := fmt.Sscan(strings.ReplaceAll(text, ",", " "), &b.Rate, &at, &length)
	if err == nil {
		b.At, err = time.ParseDuration(at)
	}
	if err == nil {
		b.Length, err = time.ParseDuration(length)
	}
	if err != nil || b.Rate <= 0 || b.At < 0 || b.Length <= 0 {
		return fmt.Errorf("--%s %s: give a rate, a start and a length, such as 180,1m,30s", f.class, text)
	}
	*f.list = append(*f.list, b)
	return nil
}

// A moment is a flag's time in Unix milliseconds, or zero if it was not given.
type moment int64

func momentFlag(cmd *kingpin.CmdClause, name, help string) *moment {
	m := new(moment)
	cmd.Flag(name, help+" Unix seconds, RFC 3339, or a time from now such as +10m.").PlaceHolder("TIME").SetValue(m)
	return m
}

func (m *moment) String() string { return strconv.FormatInt(int64(*m), 10) }

func (m *moment) Set(text string) error {
	if seconds, err := strconv.ParseFloat(text, 64); err == nil {
		*m = moment(math.Round(seconds * 1000))
	} else if t, err := time.Parse(time.RFC3339, text); err == nil {
		*m = moment(t.UnixMilli())
	} else if d, err := time.ParseDuration(text); err == nil {
		*m = moment(time.Now().Add(d).UnixMilli())
	} else {
		return fmt.Errorf("%q is not Unix seconds, RFC 3339 or a time from now", text)
	}
	return nil
}
