package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/alecthomas/kingpin/v2"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/cost"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
	"github.com/fanoutdb/fanout/internal/lab/seed"
	"github.com/fanoutdb/fanout/internal/lab/usage"
)

func costCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	s := serverFlags(cmd)
	o := cost.Options{Progress: os.Stderr}
	only := cmd.Flag("only", "Measure the queries whose names match, such as ^flagship$.").Default("").Regexp()
	cmd.Flag("runs", "Timed runs of each query, after one that is not.").Default("3").IntVar(&o.Runs)
	cmd.Flag("check-points", "Of a query with more points, check only the last steps and a random stretch.").Default("250000000").Int64Var(&o.CheckPoints)
	peers := cmd.Flag("peers", "Also measure Debian's VictoriaMetrics, and Prometheus's engine over XOR chunks.").Bool()
	peerSize := cmd.Flag("peer-dataset", "The size of the fleet that those hold.").Default("small").Enum(dataset.Sizes...)
	out := cmd.Flag("out", "Also save the figures in this JSON file.").String()

	return func(ctx context.Context) error {
		held, err := s.open()
		if err != nil {
			return err
		}
		cases := slices.DeleteFunc(cost.Cases(held.settled()), func(c cost.Case) bool { return !(*only).MatchString(c.Name) })
		if len(cases) == 0 || o.Runs < 1 {
			return errors.New("there is nothing to measure: check --only and --runs")
		}
		subjects := []func() (cost.Subject, error){func() (cost.Subject, error) { return fanoutSubject(ctx, s, held) }}
		if *peers {
			fleet, err := dataset.New(dataset.Spec{Size: *peerSize, Seed: held.ledger.Spec.Seed, End: held.settled()})
			if err != nil {
				return err
			}
			subjects = append(subjects,
				func() (cost.Subject, error) { return cost.VictoriaMetrics(ctx, fleet, os.Stderr) },
				func() (cost.Subject, error) { return cost.Prometheus(fleet, os.Stderr) })
		}
		results, err := measureAll(ctx, subjects, cases, o)
		fmt.Print("hardware: ", usage.Hardware(), "\n", cost.Text(results))
		if err == nil && slices.ContainsFunc(results[0].Cases, func(f cost.Figures) bool { return f.Failed }) {
			err = errors.New("a query failed, or its answer was wrong")
		}
		if *out != "" {
			err = errors.Join(err, saveJSON(*out, results))
		}
		return err
	}
}

// measureAll runs one subject at a time, so that none takes another's cores.
func measureAll(ctx context.Context, subjects []func() (cost.Subject, error), cases []cost.Case, o cost.Options) (results []cost.Result, err error) {
	for _, start := range subjects {
		subject, err := start()
		if err != nil {
			return results, err
		}
		result, err := cost.Measure(ctx, subject, cases, o)
		if subject.Close(); err != nil {
			return results, err
		}
		results = append(results, result)
	}
	return results, nil
}

func fanoutSubject(ctx context.Context, s *server, held contents) (cost.Subject, error) {
	c := client.New(s.urls...)
	subject := cost.Subject{
		Name: "Fanout", Fleet: held.fleet, Holds: held.written, Exact: true, Meter: &s.meter, Ask: cost.Over(c), Close: c.Close,
		Storage: "size not known",
	}
	if s.shards == 0 || held.ledger.Samples == 0 {
		return subject, nil
	}
	// Families share their files, so one is weighed by building it alone.
	scratch, err := os.MkdirTemp("", "fanout-lab-")
	if err != nil {
		return subject, err
	}
	defer os.RemoveAll(scratch)
	requests, err := seed.Seeder{Dir: scratch, Fleet: held.fleet, Through: ledger.At(held.ledger.Spec.End)}.Weigh(ctx, s.shards, labels.MustNewMatcher(labels.MatchEqual, "__name__", "http_requests_total"))
	subject.Storage = fmt.Sprintf("%.2f bytes a sample of http_requests_total and %.2f of all families, index included",
		float64(requests.Bytes)/float64(requests.Samples), float64(held.ledger.Bytes)/float64(held.ledger.Samples))
	return subject, err
}

func saveJSON(path string, v any) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}
