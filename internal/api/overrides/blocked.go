package overrides

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// A Block refuses the reads that match all of what it gives: a pattern, a dashboard, or both.
type Block struct {
	Pattern   string `yaml:"pattern,omitempty"` // a query, or a regular expression for the whole of one
	Regex     bool   `yaml:"regex,omitempty"`
	Dashboard string `yaml:"dashboard,omitempty"` // its UID in Grafana
	Reason    string `yaml:"reason,omitempty"`

	expr      *regexp.Regexp
	canonical string
}

// canonical spells a query in one way, whatever its spacing and comments, and the order of its matchers.
func canonical(query string) (string, error) {
	expr, err := plan.AllFeatures.Parser().ParseExpr(query)
	if err != nil {
		return "", err
	}
	return expr.String(), nil
}

func (b *Block) compile() (err error) {
	switch {
	case b == nil || strings.TrimSpace(b.Pattern) == "" && b.Dashboard == "":
		return errors.New("it needs a pattern or a dashboard")
	case b.Pattern == "":
	case b.Regex:
		pattern := strings.TrimSpace(b.Pattern)
		if _, err = regexp.Compile(pattern); err == nil {
			b.expr, err = regexp.Compile("^(?s:" + pattern + ")$")
		}
	default:
		if b.canonical, err = canonical(b.Pattern); err != nil {
			return fmt.Errorf("the pattern is no query, and has no regex: true: %w", err)
		}
	}
	return err
}

// A Read is what Refusal judges.
type Read struct {
	Query     string        // empty unless it is PromQL
	Length    time.Duration // from its start to its end
	Dashboard string
}

// ErrBlocked is in the error of a blocked read. It has Mimir's name for that.
var ErrBlocked = errors.New("the request has been blocked by the cluster's operator (err-mimir-query-blocked)")

// Refusal returns why the tenant may not make a read, or nil.
func (t *Tenant) Refusal(r Read) error {
	var spelled *string
	matches := func(b *Block) bool {
		if r.Query == "" || b.expr != nil && b.expr.MatchString(strings.TrimSpace(r.Query)) {
			return r.Query != ""
		}
		if spelled == nil {
			text, _ := canonical(r.Query) // A query that has none fails anyway.
			spelled = &text
		}
		return *spelled != "" && (*spelled == b.canonical || b.expr != nil && b.expr.MatchString(*spelled))
	}
	for _, b := range t.Blocked {
		switch {
		case b.Dashboard != "" && b.Dashboard != r.Dashboard, b.Pattern != "" && !matches(b):
		case b.Reason != "":
			return failure.New(failure.BadData, "%w: %s", ErrBlocked, b.Reason)
		default:
			return failure.New(failure.BadData, "%w", ErrBlocked)
		}
	}
	if most := time.Duration(t.QueryLength); most > 0 && r.Length > most {
		return failure.New(failure.Execution, "the query's range is %s, but the tenant's max_total_query_length is %s: ask for less, or have an operator raise it in --%s",
			model.Duration(r.Length), model.Duration(most), Flag)
	}
	return nil
}
