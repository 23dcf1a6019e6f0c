package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/alecthomas/kingpin/v2"
	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/typed"
	"github.com/fanoutdb/fanout/internal/cli/client"
	"github.com/fanoutdb/fanout/internal/cli/exporter"
	"github.com/fanoutdb/fanout/internal/cli/importer"
	"github.com/fanoutdb/fanout/internal/cli/remoteread"
	"github.com/fanoutdb/fanout/internal/storage/place"
)

func exportCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	job := exporter.Job{Start: math.MinInt64, End: math.MaxInt64, BlockBytes: 1 << 30, ReadBytes: 8 << 20, Logger: slog.Default(), Progress: progressBar("exporting")}
	var to typed.Location
	cmd.Flag("to", placeHelp).PlaceHolder("DIR|BUCKET_URL").Required().SetValue(parsed(&to, typed.Place))
	cmd.Flag("match", "Only the series of this selector. May be repeated.").PlaceHolder("SELECTOR").SetValue(each(func(text string) error {
		selector, err := parser.NewParser(parser.Options{}).ParseMetricSelector(text)
		job.Match = append(job.Match, selector)
		return err
	}))
	cmd.Flag("start", "Leave out samples before this time: in RFC 3339, in Unix seconds, or a date in UTC.").PlaceHolder("TIME").SetValue(parsed(&job.Start, milliseconds))
	cmd.Flag("end", "Leave out samples from this time on.").PlaceHolder("TIME").SetValue(parsed(&job.End, milliseconds))
	cmd.Flag("parallel", "How many reads are made at once.").Default("4").SetValue(count{&job.Parallel, 1})
	cmd.Validate(func(*kingpin.CmdClause) error {
		if job.End <= job.Start {
			return errors.New("--end must be after --start")
		}
		return nil
	})
	return withTenant(cmd, func(ctx context.Context, c *client.Client) (err error) {
		job.From = c
		names, err := importer.Targets(ctx, c)
		if err != nil {
			return err
		}
		job.Source, job.FormerSources = names[0], names[1:]
		if job.To, err = place.Open(ctx, to); err != nil {
			return err
		}
		tally, err := job.Run(ctx)
		if ctx.Err() != nil {
			return errors.New("interrupted; the same command goes on from here")
		} else if errors.Is(err, remoteread.ErrHidden) {
			return fmt.Errorf("%w; or leave out that time with --start", err)
		} else if err != nil {
			return err
		}
		if names, err = importer.Targets(ctx, c); err != nil {
			return err
		} else if !slices.Contains(names, job.Source) {
			return errors.New("a shard was restored or recovered during the export, so its days may be of two histories: export into an empty folder")
		}
		fmt.Printf("The export is finished; this run wrote %s samples in %s.\n", humanize.Comma(tally.Samples), english.Plural(int(tally.Blocks), "block", ""))
		if tally.Carried > 0 {
			fmt.Printf("%s of them are from an earlier run's blocks, since the cluster no longer has them.\n", humanize.Comma(tally.Carried))
		}
		if tally.Kept > 0 {
			fmt.Printf("An earlier run had finished %s.\n", english.Plural(tally.Kept, "day", ""))
		}
		if !tally.OpenFrom.IsZero() {
			fmt.Printf("Samples from %s on could still arrive. The same command writes their day again.\n", tally.OpenFrom.UTC().Format(time.RFC3339))
		}
		return nil
	})
}
