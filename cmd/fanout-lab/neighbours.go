package main

import (
	"context"
	"errors"
	"os"

	"github.com/alecthomas/kingpin/v2"

	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/neighbours"
)

func neighboursCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	s, c := serverFlags(cmd), neighbours.Config{Out: os.Stdout}
	tenants := cmd.Flag("tenants", "As was given to seed.").Required().Int()
	cmd.Flag("query-rate", "The queries a second of all other tenants.").Default("300").Float64Var(&c.QueryRate)
	cmd.Flag("flood-queries", "The uncached queries a second in one flood; 0 for none.").Default("2000").Float64Var(&c.FloodQueries)
	cmd.Flag("flood-series", "The new series a second in the other; 0 for none.").Default("500000").Float64Var(&c.FloodSeries)
	cmd.Flag("rounds", "How often the phases are repeated.").Default("3").IntVar(&c.Rounds)
	cmd.Flag("warm-up", "The time before the first phase.").Default("30s").DurationVar(&c.WarmUp)
	cmd.Flag("phase", "The length of each phase.").Default("15s").DurationVar(&c.PhaseLength)
	cmd.Flag("recovery", "The pause after each flood.").Default("10s").DurationVar(&c.Recovery)
	return func(ctx context.Context) error {
		if *tenants < 2 {
			return errors.New("--tenants must be at least 2")
		}
		held, err := s.open()
		if err != nil {
			return err
		}
		c.Division, c.Client, c.From = neighbours.Divide(held.fleet, *tenants), client.New(s.urls...), held.fleet.Spec().End
		return neighbours.Run(ctx, c)
	}
}
