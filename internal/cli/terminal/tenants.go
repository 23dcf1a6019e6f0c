package terminal

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/api/tenancy"
	"github.com/fanoutdb/fanout/internal/base/settings"
)

// PrintTenants writes a line for each tenant.
func PrintTenants(w io.Writer, tenants []api.TenantStatus) {
	table := columns(w)
	defer table.Flush()
	fmt.Fprintln(table, "TENANT\tACTIVE SERIES\tSAMPLES\tQUERIES\tRUNNING\tCPU\tREFUSED REQUESTS")
	for _, t := range tenants {
		var refused []string
		for limit := range settings.LimitCount {
			if n := t.Refusals[limit.String()]; n > 0 {
				refused = append(refused, fmt.Sprintf("%s by --%s", humanize.Comma(n), limit))
			}
		}
		if n := t.Refusals[tenancy.Surge]; n > 0 {
			refused = append(refused, humanize.Comma(n)+" in surges of reads")
		}
		if n := t.Refusals[tenancy.Blocked]; n > 0 {
			refused = append(refused, humanize.Comma(n)+" blocked")
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\t%.1fs\t%s\n", oneLine(t.Name), humanize.Comma(t.ActiveSeries), humanize.Comma(t.Samples),
			humanize.Comma(t.Queries), t.RunningQueries, t.CPUSeconds, strings.Join(refused, ", "))
	}
}

// PrintLimits writes a line for each tenant whose limits the settings have.
func PrintLimits(w io.Writer, s api.Settings) {
	if s.AllTenants == nil && len(s.Tenants) == 0 {
		return
	}
	table := columns(w)
	defer table.Flush()
	line := func(first, retention string, cell func(limit string) any) {
		fmt.Fprint(table, first)
		for limit := range settings.LimitCount {
			fmt.Fprint(table, "\t", cell(limit.String()))
		}
		fmt.Fprintln(table, "\t"+oneLine(cmp.Or(retention, s.Values[settings.RetentionName])))
	}
	line("TENANT", settings.RetentionName, func(limit string) any { return limit })
	if s.AllTenants != nil {
		line("(all others)", "", func(limit string) any { return s.AllTenants[limit] })
	}
	for _, name := range slices.Sorted(maps.Keys(s.Tenants)) {
		line(oneLine(name), s.TenantRetentions[name], func(limit string) any { return s.Tenants[name][limit] })
	}
}
