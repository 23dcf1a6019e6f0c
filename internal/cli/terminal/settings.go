package terminal

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/settings"
)

// PrintSettings writes a line for each setting, and then whatever needs attention.
func PrintSettings(w io.Writer, s api.Settings) {
	table := columns(w)
	defer table.Flush()
	for _, f := range settings.Fields {
		fmt.Fprintf(table, "%s\t%s\n", f.Name, oneLine(s.Values[f.Name]))
	}
	for _, filter := range s.RetentionFilters {
		fmt.Fprintf(table, "%s\t%s\n", retention.FilterFlag, oneLine(filter))
	}
	if s.AllTenants == nil && len(s.Tenants) == 0 { // or else PrintLimits has them
		for _, name := range slices.Sorted(maps.Keys(s.TenantRetentions)) {
			fmt.Fprintf(table, "%s of %s\t%s\n", settings.RetentionName, oneLine(name), oneLine(s.TenantRetentions[name]))
		}
	}
	if s.Tenant != "" {
		fmt.Fprintf(table, "%s\t%s\n", api.SingleTenant, oneLine(s.Tenant))
	}
	if len(s.Behind) > 0 {
		fmt.Fprintf(table, "These stores will adopt the settings when they have caught up: %s\n", oneLine(strings.Join(s.Behind, " ")))
	}
	if !s.PartialBefore.IsZero() {
		fmt.Fprintf(table, "Answers from before %s may lack some shards' series, as --%s has allowed.\n", s.PartialBefore.Format(time.RFC3339), settings.AcceptPartial)
	}
	printDecisions(table, s)
}

// printDecisions writes what waits for an operator's word.
func printDecisions(w io.Writer, s api.Settings) {
	if s.Uneven != "" {
		fmt.Fprintf(w, "Warning: %s.\n", oneLine(s.Uneven))
	}
	if s.UnconfirmedGapSeconds > 0 {
		fmt.Fprintf(w, "By the stores' clocks, shards were down for %s, or the clocks have jumped that far. That time expires nothing until you check the clocks and run `fanout settings --%s`.\n",
			model.Duration(time.Duration(s.UnconfirmedGapSeconds)*time.Second), api.ConfirmGap)
	}
}

// PrintRetentionNotes writes which retentions have just been shortened, and which differ from the overrides.
func PrintRetentionNotes(w io.Writer, s api.Settings) {
	for _, note := range s.RetentionNotes {
		fmt.Fprintln(w, oneLine(note))
	}
}
