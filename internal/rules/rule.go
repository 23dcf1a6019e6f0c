package rules

import (
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"weak"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	prom "github.com/prometheus/prometheus/rules"

	"github.com/fanoutdb/fanout/internal/rules/record"
	"github.com/fanoutdb/fanout/internal/rules/rulefile"
	"github.com/fanoutdb/fanout/internal/rules/templates"
)

// A rule is one of Prometheus's, with what its group knows of it.
type rule struct {
	prom.Rule
	alerting   *prom.AlertingRule // the same, or nil if it records; it only holds the definition and the health
	text       *rulefile.Rule
	key        string // names it in the stored state
	formerKey  string // the same on a node without --tenants
	inRecord   record.Place
	history    *record.Rule               // nil if the record has never had it
	place      int                        // in its group
	follows    int                        // how many of the group's first rules must have ended before it begins
	namesake   *rule                      // the last before it that may write the same series
	readsAhead bool                       // it may read what it or a later rule of its group wrote at the evaluation before
	selects    bool                       // it reads series, so it needs the round to the leaders that a strong read begins with
	listing    bool                       // its stored state has members
	listingIn  weak.Pointer[rulefile.Set] // by which that was decided

	labelTemplates, annotationTemplates []templates.Template

	inForce   bool                   // its definition is known to hold from the evaluation that is due
	wasAbsent bool                   // see noteAbsence
	dormant   alerts                 // likewise
	resumed   bool                   // its state is from a strong read, or its own evaluations
	at        time.Time              // the evaluation that its state is of
	offset    time.Duration          // the query offset that its state goes by
	stored    time.Time              // its last mark that is known
	shown     atomic.Pointer[alerts] // each evaluation makes new ones
	series    seriesSet              // to be marked as stale if they vanish
	marked    labels.Labels          // the series of its last mark
	leftCopy  leftCopy

	readAt   time.Time             // the last evaluation whose query was answered
	stuck    error                 // why that of this one was not, if its data is out of reach
	setAside atomic.Pointer[error] // see reach.go

	restsUntil  time.Time                  // its state could not be taken over, and is not read again before then
	speaksUntil *atomic.Pointer[time.Time] // is set once another node or group may have it; see stands

	meanwhileAt  time.Time // if its state is from a wait for the wall clock, it owes the evaluations after this
	lookedAt     time.Time // when it last found out samplesAhead
	samplesAhead bool      // see withNothingAhead

	footprint footprint
	admitted  int64 // the estimate for its last result
	bytes     int64 // its reservation
	overdrawn bool  // alerts or series that have ended take it past that
}

// A printed stands in for a rule's tree, which the library only prints.
type printed struct {
	*parser.StringLiteral
	text string
}

func (p printed) String() string { return p.text }

// compileRule is newRule for one rule at a time, since parsing a template may take far more than is kept.
func (r *Ruler) compileRule(text *rulefile.Rule) *rule {
	r.parsing.Lock()
	defer r.parsing.Unlock()
	return newRule(&r.config, text)
}

func newRule(config *Config, text *rulefile.Rule) *rule {
	expr, own := printed{text: text.Query}, text.AllLabels
	r := &rule{Rule: prom.NewRecordingRule(text.Record, expr, own), text: text, series: seriesSet{}, speaksUntil: new(atomic.Pointer[time.Time])}
	if text.Alert != "" {
		r.alerting = prom.NewAlertingRule(text.Alert, expr, time.Duration(text.For), time.Duration(text.KeepFiringFor), own,
			labels.FromMap(text.Annotations), labels.EmptyLabels(), config.ExternalURL.String(), true, config.Logger)
		r.Rule, r.listing, r.labelTemplates, r.annotationTemplates = r.alerting, true, templates.Of(own), templates.Of(r.alerting.Annotations())
	}
	r.shown.Store(&alerts{})
	r.selects = len(text.Selectors) > 0
	r.footprint = footprintOf(r.Rule)
	return r
}

func (r *rule) alerts() alerts { return *r.shown.Load() }

// keyOf returns the key of a rule that is the nth of its identity in its group.
func keyOf(identity uint64, nth uint32) string { return fmt.Sprintf("%x-%d", identity, nth) }

// identityOf is the inverse.
func identityOf(key string) uint64 {
	identity, _, _ := strings.Cut(key, "-")
	hash, _ := strconv.ParseUint(identity, 16, 64) // Only keyOf makes keys.
	return hash
}

// lastMark returns the series of the rule's mark, if it has one.
func (r *rule) lastMark() seriesSet {
	set := seriesSet{}
	if !r.marked.IsEmpty() {
		set.note(r.marked, r.at)
	}
	return set
}

// common returns the rule's labels, and its metric if it records.
func (r *rule) common() labels.Labels {
	return labels.NewBuilder(r.Labels()).Set(model.MetricNameLabel, r.text.Record).Labels()
}

// inherit takes the state of the rule that r replaces.
func (r *rule) inherit(old *rule) {
	r.resumed, r.at, r.stored, r.series, r.marked, r.leftCopy, r.bytes = old.resumed, old.at, old.stored, old.series, old.marked, old.leftCopy, old.bytes
	r.offset, r.meanwhileAt, r.wasAbsent, r.speaksUntil, r.history = old.offset, old.meanwhileAt, old.wasAbsent, old.speaksUntil, old.history
	r.inForce, r.dormant = old.inForce && r.text.Definition == old.text.Definition, old.dormant
	r.shown.Store(old.shown.Load())
	r.SetEvaluationTimestamp(old.GetEvaluationTimestamp())
}
