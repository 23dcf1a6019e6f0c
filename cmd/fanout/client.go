package main

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kingpin/v2"
	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/config"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/typed"
	"github.com/fanoutdb/fanout/internal/cli/client"
	"github.com/fanoutdb/fanout/internal/cli/terminal"
)

// withClient adds the flags that reach a query node, and hands run a client of it.
func withClient(cmd *kingpin.CmdClause, run func(context.Context, *client.Client) error) func(context.Context) error {
	return withClientAt(cmd, cmd.Flag("url", "A query node.").Envar("FANOUT_URL").Default("http://127.0.0.1:9090"), run)
}

// withOptionalClient is withClient for a command that reaches no cluster unless --url is given. The client is then nil.
func withOptionalClient(cmd *kingpin.CmdClause, help string, run func(context.Context, *client.Client) error) func(context.Context) error {
	return withClientAt(cmd, cmd.Flag("url", help).PlaceHolder("URL"), run)
}

func withClientAt(cmd *kingpin.CmdClause, urlFlag *kingpin.FlagClause, run func(context.Context, *client.Client) error) func(context.Context) error {
	var base *url.URL
	var file string
	urlFlag.SetValue(parsed(&base, typed.APIURL))
	cmd.Flag("http.config.file", "Credentials and TLS settings, in promtool's format.").PlaceHolder("FILE").SetValue(optional(&file, typed.Path))
	return func(ctx context.Context) error {
		if base == nil {
			return run(ctx, nil)
		}
		sender, err := httpClient(file)
		if err != nil {
			return fmt.Errorf("--http.config.file: %w", err)
		}
		return run(ctx, &client.Client{URL: base, HTTP: sender})
	}
}

const tenantVariable = "FANOUT_TENANT"

// withTenant is withClient for a command that reads or writes a tenant's data.
func withTenant(cmd *kingpin.CmdClause, run func(context.Context, *client.Client) error) func(context.Context) error {
	var tenants tenant.Scope
	cmd.Flag("tenant", "The tenant, in a cluster with --tenants. A read may name several, as 'a|b'.").Envar(tenantVariable).PlaceHolder("NAME").
		SetValue(optional(&tenants, func(text string) (tenant.Scope, error) { return tenant.Parse(text, "") }))
	return withClient(cmd, func(ctx context.Context, c *client.Client) error {
		if !tenants.IsZero() {
			c.Header = http.Header{}
			c.Header.Set(tenant.Header, tenants.String())
		}
		return run(ctx, c)
	})
}

func tenantsCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	return withTenant(cmd, func(ctx context.Context, c *client.Client) error {
		var tenants []api.TenantStatus
		if err := getWithNotes(ctx, c, "status/tenants", nil, &tenants); err != nil {
			return err
		}
		terminal.PrintTenants(os.Stdout, tenants)
		return nil
	})
}

// getWithNotes is Get, and prints the reply's warnings.
func getWithNotes(ctx context.Context, c *client.Client, path string, params url.Values, data any) error {
	notes, err := c.Get(ctx, path, params, data)
	for _, note := range notes {
		fmt.Fprintln(os.Stderr, note)
	}
	return err
}

// httpClient follows a file of promtool's settings, if one is named.
func httpClient(file string) (*http.Client, error) {
	if file == "" {
		return http.DefaultClient, nil
	}
	settings, _, err := config.LoadHTTPConfigFile(file)
	if err != nil {
		return nil, err
	}
	return config.NewClientFromConfig(*settings, "fanout")
}

func haCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	return withTenant(cmd, func(ctx context.Context, c *client.Client) error {
		var groups []api.HAGroup
		if err := getWithNotes(ctx, c, "status/ha", nil, &groups); err != nil {
			return err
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
	return withTenant(cmd, func(ctx context.Context, c *client.Client) error {
		var answer terminal.Answer
		path, params := q.request()
		if err := getWithNotes(ctx, c, path, params, &answer); err != nil {
			return err
		}
		return answer.Print(os.Stdout)
	})
}

func explainCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	var q question
	q.add(cmd)
	return withTenant(cmd, func(ctx context.Context, c *client.Client) error {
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
	return withTenant(cmd, func(ctx context.Context, c *client.Client) error {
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
	return withTenant(cmd, func(ctx context.Context, c *client.Client) error {
		return c.Delete(ctx, fmt.Sprint("queries/", id))
	})
}
