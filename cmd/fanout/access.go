package main

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/tenant"
)

// accessFlags say which tenants and which web pages a query node serves.
type accessFlags struct {
	api.Access
	origins string
}

func (f *accessFlags) add(cmd flagger) {
	cmd.Flag("tenants", "Keep each tenant's data apart. Requests must then name their tenant in "+tenant.Header+".").BoolVar(&f.HasTenants)
	cmd.Flag(api.SingleTenant, "Take the requests that name this tenant, and refuse any other's. With no name, it is the first tenant that writes.").
		PlaceHolder("NAME").SetValue(optional(&f.SingleTenant, settings.ParseTenant))
	cmd.Flag("web.cors.origin", "A regular expression for the origins of other sites' web pages that may read. By default none may.").
		PlaceHolder("REGEXP").SetValue(optional(&f.origins, f.parseOrigins))
}

func (f *accessFlags) check() error {
	if f.HasTenants && f.SingleTenant != "" {
		return errors.New("--tenants takes the place of --single-tenant: drop that flag, once `fanout settings` shows that tenant as the owner of the series so far")
	}
	return nil
}

func (f *accessFlags) parseOrigins(text string) (_ string, err error) {
	const example = `such as 'https://a\.example|https://b\.example:3000', or '.*' for all`
	text = strings.TrimSpace(text)
	if strings.HasSuffix(text, "/") || strings.Contains(text, ",http") || strings.Contains(text, " ") {
		return "", fmt.Errorf("%q matches no origin, which has no path, comma or space: give one regular expression, %s", text, example)
	}
	if f.Origins, err = regexp.Compile("^(?s:" + text + ")$"); err != nil {
		return "", fmt.Errorf("%q is not a regular expression, %s: %w", text, example, err)
	}
	return text, nil
}

// completeTenantFlag gives a value to a --single-tenant that has none, since kingpin has no flags whose value is optional.
func completeTenantFlag(args []string) []string {
	args = slices.Clone(args)
	for i, arg := range args {
		if arg == "--"+api.SingleTenant && (i+1 == len(args) || strings.HasPrefix(args[i+1], "--")) {
			args[i] += "=" + api.FirstTenant
		} else if arg == "--no-"+api.SingleTenant {
			args[i] = "--" + api.SingleTenant + "="
		}
	}
	return args
}
