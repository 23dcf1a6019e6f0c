package cache

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
)

// mayHaveDeleted reports whether series have been deleted that a file's expression could read, at any time.
// The feed does not tell a deletion from a backfill.
func (f file) mayHaveDeleted(key entryKey, v *feed.View) bool {
	since := max(f.asOf, f.spared)
	if v.DeletedAt == 0 || since > v.DeletedAt {
		return false
	}
	selection, ok := selectionOf(key.text)
	return !ok || slices.ContainsFunc(v.Changes.Since(since), func(c feed.Change) bool { return c.Backfill && selection.MayRead(c.Kinds) })
}

// selectionOf returns what the text of a key may read. A file that was loaded has nothing else to tell it.
func selectionOf(text string) (_ *feed.Selection, ok bool) {
	var tenants tenant.Scope
	if scoped, has := strings.CutPrefix(text, tenantsMark); has {
		var names string
		var err error
		names, text, _ = strings.Cut(scoped, " ")
		if tenants, err = tenant.FromKey(names); err != nil {
			return nil, false
		}
	}
	var selectors [][]*labels.Matcher
	if !strings.HasPrefix(text, "#") && !strings.Contains(text, "info(") { // which selects series by itself
		if expr, err := parser.NewParser(parser.Options{EnableExperimentalFunctions: true}).ParseExpr(text); err == nil {
			selectors = parser.ExtractSelectors(expr)
		}
	}
	return feed.Select(tenants, selectors), true
}
