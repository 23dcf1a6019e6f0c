package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kingpin/v2"
	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/config"
	"github.com/schollz/progressbar/v3"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/base/typed"
	"github.com/fanoutdb/fanout/internal/cli/client"
	"github.com/fanoutdb/fanout/internal/cli/importer"
	"github.com/fanoutdb/fanout/internal/cli/terminal"
)

// withClient adds the flags that reach a query node, and hands run a client of it.
func withClient(cmd *kingpin.CmdClause, run func(context.Context, *client.Client) error) func(context.Context) error {
	var base *url.URL
	var file string
	cmd.Flag("url", "A query node.").Envar("FANOUT_URL").Default("http://127.0.0.1:9090").SetValue(parsed(&base, typed.APIURL))
	cmd.Flag("http.config.file", "Credentials and TLS settings, in promtool's format.").PlaceHolder("FILE").SetValue(optional(&file, typed.Path))
	return func(ctx context.Context) error {
		c := &client.Client{URL: base, HTTP: http.DefaultClient}
		if file != "" {
			settings, _, err := config.LoadHTTPConfigFile(file)
			if err == nil {
				c.HTTP, err = config.NewClientFromConfig(*settings, "fanout")
			}
			if err != nil {
				return fmt.Errorf("--http.config.file: %w", err)
			}
		}
		return run(ctx, c)
	}
}

func statusCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	return withClient(cmd, func(ctx context.Context, c *client.Client) error {
		var status api.ClusterStatus
		if _, err := c.Get(ctx, "status/cluster", nil, &status); err != nil {
			return err
		}
		if !terminal.PrintStatus(os.Stdout, status) {
			return errors.New("the cluster is not whole: do not restart a store that is serving")
		}
		return nil
	})
}

func haCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	return withClient(cmd, func(ctx context.Context, c *client.Client) error {
		var groups []api.HAGroup
		notes, err := c.Get(ctx, "status/ha", nil, &groups)
		if err != nil {
			return err
		}
		for _, note := range notes {
			fmt.Fprintln(os.Stderr, note)
		}
		terminal.PrintHAGroups(os.Stdout, groups)
		return nil
	})
}

// question is a query, as ask and explain take it.
type question struct {
	text       string
	end        time.Time
	span, step time.Duration
}

func (q *question) add(cmd *kingpin.CmdClause) {
	cmd.Arg("query", "PromQL.").Required().StringVar(&q.text)
	cmd.Flag("time", "When to evaluate it, or where its range ends, in RFC 3339 or Unix seconds.").PlaceHolder("NOW").SetValue(parsed(&q.end, typed.Time))
	cmd.Flag("range", "Evaluate it over this long, and not at one instant.").PlaceHolder("7d").SetValue(duration{&q.span, time.Second})
	cmd.Flag("step", "The range's resolution.").PlaceHolder("RANGE/250").SetValue(duration{&q.step, time.Millisecond})
}

func (q *question) request() (path string, params url.Values) {
	params = url.Values{"query": {q.text}, "stats": {"all"}}
	if q.span == 0 {
		if !q.end.IsZero() {
			params.Set("time", q.end.Format(time.RFC3339Nano))
		}
		return "query", params
	}
	step := cmp.Or(q.step, max(time.Second, (q.span/250).Round(time.Second)))
	// Ending on a whole step, as Grafana does, lets the next asker share the work.
	end := cmp.Or(q.end, time.UnixMilli(time.Now().UnixMilli()/step.Milliseconds()*step.Milliseconds()))
	params.Set("start", end.Add(-q.span).Format(time.RFC3339Nano))
	params.Set("end", end.Format(time.RFC3339Nano))
	params.Set("step", strconv.FormatFloat(step.Seconds(), 'f', -1, 64))
	return "query_range", params
}

func askCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	var q question
	q.add(cmd)
	return withClient(cmd, func(ctx context.Context, c *client.Client) error {
		var answer terminal.Answer
		path, params := q.request()
		notes, err := c.Get(ctx, path, params, &answer)
		if err != nil {
			return err
		}
		for _, note := range notes {
			fmt.Fprintln(os.Stderr, note)
		}
		return answer.Print(os.Stdout)
	})
}

func explainCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	var q question
	q.add(cmd)
	return withClient(cmd, func(ctx context.Context, c *client.Client) error {
		var e api.Explanation
		_, params := q.request()
		if _, err := c.Get(ctx, "explain", params, &e); err != nil {
			return err
		}
		fmt.Println(strings.TrimRight(e.Text, "\n"))
		if c := e.Cost; c != nil {
			fmt.Printf("\nat most %s series, %s samples, %s rows; %.3f s of CPU on the stores; %s between nodes; %s of state in %d task(s)\n",
				humanize.Comma(c.Series), humanize.Comma(c.Samples), humanize.Comma(c.Rows), c.CPU,
				humanize.IBytes(uint64(c.Transfer)), humanize.IBytes(uint64(c.MemoryBytes)), c.Tasks)
			if c.Refusal != "" {
				fmt.Println("would be refused:", c.Refusal)
			}
		}
		return nil
	})
}

func queriesCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	return withClient(cmd, func(ctx context.Context, c *client.Client) error {
		var running []api.RunningQuery
		if _, err := c.Get(ctx, "queries", nil, &running); err != nil {
			return err
		}
		terminal.PrintQueries(os.Stdout, running)
		return nil
	})
}

func cancelCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	var id uint64
	cmd.Arg("id", "The query's id, from `fanout queries`.").Required().SetValue(parsed(&id, typed.ID))
	return withClient(cmd, func(ctx context.Context, c *client.Client) error {
		return c.Delete(ctx, fmt.Sprint("queries/", id))
	})
}

func importCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	cfg := importer.Config{Since: math.MinInt64, Labels: map[string]string{}, Logger: slog.Default()}
	var since time.Time
	paths := cmd.Arg("dir", "A TSDB block, or a folder of them, such as a snapshot.").Required().Strings()
	cmd.Flag("since", "Leave out samples before this time, in RFC 3339 or Unix seconds.").PlaceHolder("TIME").SetValue(parsed(&since, typed.Time))
	cmd.Flag("label", "A label for series that lack it. Repeat the server's external labels here: blocks do not have them.").PlaceHolder("NAME=VALUE").SetValue(each(func(text string) error { return typed.Labels(text, cfg.Labels) }))
	cmd.Flag("skip-refused", "Go on when samples are refused, for being outside retention, in conflict, duplicates of another HA sender's, or invalid.").BoolVar(&cfg.SkipRefused)
	cmd.Flag("state", "Where progress is recorded, so that the same command can go on after an interruption.").Default("fanout-import.json").SetValue(parsed(&cfg.State, typed.Path))

	return withClient(cmd, func(ctx context.Context, c *client.Client) error {
		target, err := importer.Target(ctx, c)
		if err != nil {
			return err
		}
		if !since.IsZero() {
			cfg.Since = since.UnixMilli()
		}
		var bar *progressbar.ProgressBar
		cfg.Send, cfg.Target = c.Backfill, target
		cfg.Progress = func(done, total uint64) {
			if bar == nil {
				bar = progressbar.Default(int64(total), "series")
			}
			_ = bar.Set64(int64(done)) // The import matters more than its picture.
		}
		tally, err := importer.Run(ctx, cfg, *paths)
		if err != nil {
			return err
		}
		switch now, err := importer.Target(ctx, c); {
		case err != nil:
			return err
		case now != target:
			return errors.New("a shard was restored or recovered during the import, and may lack its samples: run the same command again")
		case tally.Skipped > 0:
			fmt.Printf("This run sent %s samples, of which %s were refused and are not stored.\n", humanize.Comma(tally.Sent), humanize.Comma(tally.Skipped))
		default:
			fmt.Printf("Every block is imported; this run sent %s samples.\n", humanize.Comma(tally.Sent))
		}
		return nil
	})
}
