package main

import (
	"context"
	"net/url"
	"os"

	"github.com/alecthomas/kingpin/v2"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/cli/client"
	"github.com/fanoutdb/fanout/internal/cli/terminal"
)

func settingsCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	values := addSettingFlags(cmd, "")
	confirm := cmd.Flag(api.ConfirmGap, "Confirm that the clocks are right, and that shards really were down for over a day, so that this time counts towards retention.").Bool()
	var tenant string
	cmd.Flag(api.SingleTenant, "Rename the cluster's tenant. Requests with this name then see all its series.").PlaceHolder("NAME").SetValue(parsed(&tenant, settings.ParseTenant))
	return withClient(cmd, func(ctx context.Context, c *client.Client) (err error) {
		params := settingParams(values)
		if *confirm {
			params.Set(api.ConfirmGap, "true")
		}
		if tenant != "" {
			params.Set(api.SingleTenant, tenant)
		}
		var now api.Settings
		if len(params) == 0 {
			_, err = c.Get(ctx, "settings", nil, &now)
		} else {
			err = c.Patch(ctx, "settings", params, &now)
		}
		if err == nil {
			terminal.PrintSettings(os.Stdout, now)
		}
		return err
	})
}

func settingParams(values settings.Values) url.Values {
	params := url.Values{}
	for name, text := range values.Text() {
		params.Set(name, text)
	}
	return params
}

// addSettingFlags adds a flag for each of the cluster's settings. Once they are
// parsed, the result has those that were given: a default is nobody's decision.
func addSettingFlags(cmd flagger, note string) settings.Values {
	values := settings.Values{}
	for _, f := range settings.Fields {
		cmd.Flag(f.Name, f.Help+" "+note).PlaceHolder(f.Format(f.Default)).SetValue(settingFlag{f, values})
	}
	return values
}

type settingFlag struct {
	settings.Field
	values settings.Values
}

// IsCumulative lets the flag be repeated, so that one added to a command line overrides the one that was there.
func (settingFlag) IsCumulative() bool { return true }

func (f settingFlag) String() string { return f.values.Text()[f.Name] }

func (f settingFlag) Set(text string) (err error) {
	f.values[f.Name], err = f.Parse(text)
	return err
}
