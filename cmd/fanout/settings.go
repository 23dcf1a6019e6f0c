package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"os"
	"slices"
	"strconv"

	"github.com/alecthomas/kingpin/v2"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/cli/client"
	"github.com/fanoutdb/fanout/internal/cli/terminal"
)

func settingsCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	var limits limitFlags
	values := addSettingFlags(cmd, "")
	confirm := cmd.Flag(api.ConfirmGap, "Confirm that the clocks are right, and that shards really were down for over a day, so that this time counts towards retention.").Bool()
	var partialIsGiven bool
	partial := cmd.Flag(settings.AcceptPartial, "Show the hours that only some shards have, as after a restore of those, although answers then lack the other shards' series. --no-"+settings.AcceptPartial+" hides them again.").IsSetByUser(&partialIsGiven).Bool()
	var heir string
	cmd.Flag(api.SingleTenant, "Rename the cluster's tenant. Requests with this name then see all series that were written without --tenants.").PlaceHolder("NAME").SetValue(parsed(&heir, settings.ParseTenant))
	filters := cmd.Flag(retention.FilterFlag, "Keep the series that a selector matches for this long, whatever their tenant's retention is. The longest that matches holds. The duration '"+retention.Unset+"' removes the filter. May be repeated.").PlaceHolder("SELECTOR:DURATION").Strings()
	limits.add(cmd, values)
	return withClient(cmd, func(ctx context.Context, c *client.Client) (err error) {
		params := settingParams(values)
		for _, filter := range *filters {
			params.Add(retention.FilterFlag, filter)
		}
		if *confirm {
			params.Set(api.ConfirmGap, "true")
		}
		if partialIsGiven {
			params.Set(settings.AcceptPartial, strconv.FormatBool(*partial))
		}
		if heir != "" {
			params.Set(api.SingleTenant, heir)
		}
		if err := limits.addTo(params); err != nil {
			return err
		}
		var now api.Settings
		if len(params) == 0 {
			_, err = c.Get(ctx, "settings", nil, &now)
		} else {
			err = c.Patch(ctx, "settings", params, &now)
		}
		if err != nil {
			return err
		}
		return limits.print(now, len(params) > 0)
	})
}

// limitFlags are those of `fanout settings` that concern tenants.
type limitFlags struct {
	tenant string
	all    bool
	given  url.Values // that only a tenant can have
}

// add shares --max-series with the cluster's setting of that name, which is among values.
func (f *limitFlags) add(cmd *kingpin.CmdClause, values settings.Values) {
	const note = " 0 is no limit, and 'default' that of --all-tenants."
	f.given = url.Values{}
	cmd.Flag(api.OfTenant, "Show or change the limits and the retention of this tenant. --max-series then counts its active series in the whole cluster, and --retention default gives it the cluster's.").PlaceHolder("NAME").SetValue(parsed(&f.tenant, tenant.ParseName))
	cmd.Flag(api.OfAllTenants, "Likewise, for every tenant that has no such limit of its own.").BoolVar(&f.all)
	cmd.GetFlag(settings.RetentionName).SetValue(each(func(text string) error {
		f.given.Del(settings.RetentionName)
		if text == retention.Unset {
			delete(values, settings.RetentionName)
			f.given.Set(settings.RetentionName, text)
			return nil
		}
		parsed, err := settings.ParseValues(map[string]string{settings.RetentionName: text})
		maps.Copy(values, parsed)
		return cmp.Or(errors.Unwrap(err), err)
	}))
	for limit := range settings.LimitCount {
		name, flag := limit.String(), cmd.GetFlag(limit.String())
		isSetting := flag != nil
		if !isSetting {
			flag = cmd.Flag(name, limit.Help()+note).PlaceHolder("N")
		}
		flag.SetValue(each(func(text string) error {
			value, err := settings.ParseLimit(text)
			if f.given.Set(name, text); isSetting && value >= 0 {
				f.given.Del(name)
				values[name] = value
			}
			return err
		}))
	}
}

// alsoOfTenants are the cluster's settings that an operator may mean for one tenant.
var alsoOfTenants = []string{settings.RetentionName, retention.FilterFlag, settings.ActiveSeries.String()}

// addTo completes the parameters of a change, if there is one.
func (f *limitFlags) addTo(params url.Values) error {
	maps.Copy(params, f.given)
	switch {
	case f.tenant != "" && f.all, f.tenant == "" && !f.all && len(f.given) > 0:
		return errors.New("give either --tenant NAME or --all-tenants, to say whose limits these are")
	case f.tenant == "*":
		return errors.New("--tenant takes a name, not a pattern: give --all-tenants for the limits of every tenant")
	case f.tenant == "" && !f.all && os.Getenv(tenantVariable) != "" && slices.ContainsFunc(alsoOfTenants, params.Has):
		return fmt.Errorf("$%s names a tenant, but this would change the setting of all: give --tenant NAME, or unset that variable", tenantVariable)
	case len(params) == 0:
	case f.all:
		params.Set(api.OfAllTenants, "true")
	case f.tenant != "":
		params.Set(api.OfTenant, f.tenant)
	}
	return nil
}

// print shows the part of the settings that was asked about.
func (f *limitFlags) print(s api.Settings, changed bool) error {
	switch own, listed := s.Tenants[f.tenant]; {
	case f.tenant == "" && !f.all, s.AllTenants == nil && !listed && (changed || s.TenantRetentions[f.tenant] != ""): // The only tenant may have a retention.
		terminal.PrintSettings(os.Stdout, s)
	case s.AllTenants == nil && !listed:
		return errors.New("that query node has no tenants: start it with --tenants")
	case f.all:
		s.Tenants, s.TenantRetentions = nil, nil
	case listed:
		s.AllTenants, s.Tenants = nil, map[string]map[string]int64{f.tenant: own}
	default:
		s.AllTenants, s.Tenants = nil, map[string]map[string]int64{f.tenant: s.AllTenants}
	}
	maps.DeleteFunc(s.TenantRetentions, func(name, _ string) bool { return f.tenant != "" && name != f.tenant })
	terminal.PrintLimits(os.Stdout, s)
	terminal.PrintRetentionNotes(os.Stdout, s)
	return nil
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
