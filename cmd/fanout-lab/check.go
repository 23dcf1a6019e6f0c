package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/alecthomas/kingpin/v2"

	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
	"github.com/fanoutdb/fanout/internal/lab/oracle"
	"github.com/fanoutdb/fanout/internal/lab/workload"
)

func checkCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	s := serverFlags(cmd)
	texts := cmd.Flag("query", "A query to check. May be repeated. By default, one panel of each kind over the whole fleet.").Strings()
	span := cmd.Flag("range", "How far back from the end the queries go; 0 for instant queries.").Default("7d").Duration()
	step := cmd.Flag("step", "The queries' step.").Default(workload.FlagshipStep.String()).Duration()
	end := momentFlag(cmd, "end", "Where the queries end, if not at the last step that is wholly written.")
	noStore := cmd.Flag("uncached", "Have the server bypass its caches.").Bool()

	return func(ctx context.Context) error {
		if *span < 0 || *step < time.Millisecond {
			return errors.New("--range must not be negative, and --step must be at least 1ms")
		}
		held, err := s.open()
		if err != nil {
			return err
		}
		q := client.Instant("", cmp.Or(int64(*end), held.settled()))
		if *span > 0 {
			q.Step = step.Milliseconds()
			q.End = cmp.Or(int64(*end), q.End-q.End%q.Step)
			q.Start = q.End - span.Milliseconds()
		}
		if q.NoStore = *noStore; len(*texts) == 0 {
			for _, p := range workload.Panels[:workload.Kinds] {
				*texts = append(*texts, p.Text("", workload.FlagshipWindow))
			}
		}
		c, failed := client.New(s.urls...), 0
		for _, q.Text = range *texts {
			if err := checkOne(ctx, c, held, q); ctx.Err() != nil {
				return ctx.Err()
			} else if err != nil {
				fmt.Println("FAIL", err)
				failed++
			}
		}
		if failed > 0 {
			return fmt.Errorf("%d of %d queries failed", failed, len(*texts))
		}
		return nil
	}
}

func checkOne(ctx context.Context, c *client.Client, held contents, q client.Query) error {
	began := time.Now()
	answer, err := c.Answer(ctx, q)
	if err != nil {
		return fmt.Errorf("%s: %w", q, err)
	}
	took := time.Since(began).Round(time.Millisecond)
	seen := held.written
	if seen.Sent != held.ledger.Seeded {
		// A writer may be at work, and have sent more since it last took note.
		seen.Sent = seen.Sent.Max(ledger.At(time.Now().UnixMilli()))
	}
	tally, err := oracle.New(held.fleet, os.Stderr).Verify(ctx, q, answer, seen)
	if err != nil {
		return err
	}
	if tally.Exact+tally.Bounded == 0 {
		return fmt.Errorf("%s: no step is wholly written: choose an earlier --end", q)
	}
	fmt.Printf("ok   %s: %d series in %s, exact at %d of %d steps\n", q.Text, len(answer.Series), took, tally.Exact, q.Steps())
	return nil
}
