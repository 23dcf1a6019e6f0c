package main

import (
	"context"
	"errors"
	"net/url"
	"os"

	"github.com/alecthomas/kingpin/v2"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/cli/client"
	"github.com/fanoutdb/fanout/internal/cli/terminal"
)

func placementCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	job := cmd.Flag("job", "Also show the stores of this job.").String()
	var inOne bool
	namespace := cmd.Flag(placement.NamespaceLabel, "Only in this namespace.").IsSetByUser(&inOne).String()
	return withTenant(cmd, func(ctx context.Context, c *client.Client) error {
		params := url.Values{"job": {*job}}
		if inOne && *job == "" {
			return errors.New("--namespace needs --job")
		}
		if inOne {
			params.Set(placement.NamespaceLabel, *namespace)
		}
		var shown api.Placement
		if err := getWithNotes(ctx, c, "status/placement", params, &shown); err != nil {
			return err
		}
		terminal.PrintPlacement(os.Stdout, shown)
		return nil
	})
}
