package rules

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	prom "github.com/prometheus/prometheus/rules"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/rules/rulefile"
	"github.com/fanoutdb/fanout/internal/rules/rulespb"
)

const methodStatus = "rules/status"

// A Filter picks rules, as the parameters of Prometheus's /api/v1/rules do.
type Filter struct {
	Tenants              []string // no other's rules are picked; none in a cluster without tenants
	Type                 string   // "alerting", "recording", or "" for both
	Files, Groups, Names []string
	Match                []string // selectors, of which one must match a rule's labels
	WithoutAlerts        bool
	OnlyActive           bool // leave out the rules that have no alert
}

func (f Filter) isFor(tenant string) bool {
	return slices.Contains(f.Tenants, tenant) || len(f.Tenants) == 0 && tenant == ""
}

// A GroupStatus is a group in the JSON of Prometheus's API, with its node, its phase and its cost.
type GroupStatus struct {
	Name           string       `json:"name"`
	File           string       `json:"file"`
	Rules          []RuleStatus `json:"rules"`
	Interval       float64      `json:"interval"`
	Limit          int          `json:"limit"`
	EvaluationTime float64      `json:"evaluationTime"`
	LastEvaluation time.Time    `json:"lastEvaluation"`

	Tenant     string  `json:"tenant,omitempty"`
	Node       string  `json:"node"`
	Phase      string  `json:"phase"`
	CPUSeconds float64 `json:"cpuSeconds"` // the stores' price for its last evaluation
}

// A RuleStatus is a rule in that JSON.
type RuleStatus struct {
	Type           string        `json:"type"`
	Name           string        `json:"name"`
	Query          string        `json:"query"`
	Labels         labels.Labels `json:"labels"`
	Health         string        `json:"health"`
	LastError      string        `json:"lastError,omitempty"`
	EvaluationTime float64       `json:"evaluationTime"`
	LastEvaluation time.Time     `json:"lastEvaluation"`
	*Alerting                    // nil for a recording rule
}

// Alerting is what only an alerting rule has.
type Alerting struct {
	State         string        `json:"state"`
	Duration      float64       `json:"duration"`
	KeepFiringFor float64       `json:"keepFiringFor"`
	Annotations   labels.Labels `json:"annotations"`
	Alerts        []Alert       `json:"alerts"`
}

// An Alert is one that is pending or firing.
type Alert struct {
	Labels          labels.Labels `json:"labels"`
	Annotations     labels.Labels `json:"annotations"`
	State           string        `json:"state"`
	ActiveAt        time.Time     `json:"activeAt"`
	KeepFiringSince time.Time     `json:"keepFiringSince,omitzero"`
	Value           string        `json:"value"`
}

// A snapshot is what other goroutines see of a group.
type snapshot struct {
	spec     *rulefile.Group
	interval time.Duration
	rules    []*rule // of which only the definition, the health and the alerts may be read
	phase    phase
	progress *rulespb.Progress
	cost
}

func (g *group) show() {
	p := &rulespb.Progress{Due: g.due.UnixMilli(), Resumed: g.resumed(), Guess: !g.placed(), Slow: g.last.took > slack, WorkMillis: g.work.Milliseconds()}
	g.shown.Store(&snapshot{spec: g.spec, interval: g.interval, rules: g.rules, phase: g.phase, progress: p, cost: g.last})
}

// A report is one node's groups.
type report struct {
	Groups   []GroupStatus
	Warnings []string
	Resumed  []uint64 // the ids of the groups that were asked for, and have all their alerts
}

// Status returns the groups of the whole cluster, by file and name, and warns of what is missing.
func (r *Ruler) Status(ctx context.Context, f Filter, account *budget.Account) (groups []GroupStatus, warnings []string, err error) {
	r.mu.Lock()
	live := r.live()
	r.mu.Unlock()
	own, err := r.report(f, account)
	if err != nil {
		return nil, nil, err
	}
	nodes := slices.AppendSeq([]string{r.config.Name}, maps.Keys(live))
	reports, failures := make([]report, len(nodes)), make([]error, len(nodes))
	reports[0] = own
	var calls sync.WaitGroup
	for i := 1; i < len(nodes); i++ {
		calls.Go(func() { reports[i], failures[i] = r.askForReport(ctx, nodes[i], f, account) })
	}
	calls.Wait()
	for i, node := range nodes {
		switch kind := failure.KindOf(failures[i]); {
		case failures[i] != nil && (kind == failure.Busy || kind == failure.Execution):
			return nil, nil, failures[i]
		case failures[i] != nil:
			warnings = append(warnings, fmt.Sprintf("the groups of %s are missing, and will move if it stays silent: %v", node, failures[i]))
		}
		groups, warnings = append(groups, reports[i].Groups...), append(warnings, reports[i].Warnings...)
	}
	if n := r.unaccounted(f, reports, live); n > 0 {
		warnings = append(warnings, fmt.Sprintf("the alerts of %d groups may be missing, since no query node in reach has read their state yet", n))
	}
	// While a group moves, two nodes have it. The later evaluation counts.
	slices.SortFunc(groups, func(a, b GroupStatus) int {
		return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.File, b.File), cmp.Compare(a.Name, b.Name), b.LastEvaluation.Compare(a.LastEvaluation))
	})
	return slices.CompactFunc(groups, func(a, b GroupStatus) bool { return a.Tenant == b.Tenant && a.File == b.File && a.Name == b.Name }), warnings, nil
}

// unaccounted counts the groups with alerting rules that a filter asks for, and that no node is known to have resumed.
func (r *Ruler) unaccounted(f Filter, reports []report, live map[string]member) (count int) {
	resumed := map[uint64]bool{}
	for _, one := range reports {
		for _, id := range one.Resumed {
			resumed[id] = true
		}
	}
	for _, m := range live { // The reports of release 0.2.0 do not say.
		for id, p := range m.Progress {
			resumed[id] = resumed[id] || p.Resumed
		}
	}
	for id, s := range r.ruleSet().Groups {
		if !resumed[id] && !resumed[s.FormerID] && f.asksFor(s) && slices.ContainsFunc(s.Rules, func(r *rulefile.Rule) bool { return r.Alert != "" }) {
			count++
		}
	}
	return count
}

func among(wanted []string, name string) bool {
	return len(wanted) == 0 || slices.Contains(wanted, name)
}

func (f Filter) asksFor(s *rulefile.Group) bool {
	return f.isFor(s.Tenant) && among(f.Files, s.File) && among(f.Groups, s.Name)
}

func (r *Ruler) askForReport(ctx context.Context, node string, f Filter, account *budget.Account) (reply report, err error) {
	ctx, cancel := context.WithTimeout(ctx, deadAfter)
	defer cancel()
	request, _ := json.Marshal(f) // Strings always marshal.
	b, err := r.cluster.call(ctx, node, methodStatus, request)
	if err != nil {
		return reply, err
	}
	const copies = 8 // decoded, and then encoded for the client
	if err := account.Reserve(copies * int64(len(b))); err != nil {
		return reply, err
	}
	return reply, json.Unmarshal(b, &reply)
}

func (r *Ruler) serveStatus(ctx context.Context, request []byte) ([]byte, error) {
	var f Filter
	if err := decodeRequest(request, &f); err != nil {
		return nil, err
	}
	account := r.config.Pool.Open()
	defer account.Close()
	own, err := r.report(f, account)
	if err != nil {
		return nil, err
	}
	return r.config.Pool.ReplyJSON(ctx, own)
}

func (r *Ruler) report(f Filter, account *budget.Account) (own report, err error) {
	selectors, err := r.config.Parser.ParseMetricSelectors(f.Match)
	if err != nil {
		return own, failure.New(failure.BadData, "%w", err)
	}
	r.mu.Lock()
	groups := slices.Collect(maps.Values(r.groups))
	for _, err := range r.ruleSet().Refused {
		if refusal, _ := errors.AsType[*rulefile.Refusal](err); !f.isFor(refusal.Tenant) {
			continue
		}
		own.Warnings = append(own.Warnings, fmt.Sprintf("%s refused a rule file, and goes on with any rules that were in force for it: %v", r.config.Name, err))
	}
	r.mu.Unlock()
	for _, err := range *r.follower.problems.Load() {
		if refusal, ok := errors.AsType[*rulefile.Refusal](err); !ok || f.isFor(refusal.Tenant) {
			own.Warnings = append(own.Warnings, fmt.Sprintf("on %s, %v", r.config.Name, err))
		}
	}
	if err := r.clockProblem(); err != nil && len(groups) > 0 {
		own.Warnings = append(own.Warnings, err.Error())
	}

	for _, a := range groups {
		s := a.group.shown.Load()
		if !f.asksFor(s.spec) {
			continue
		}
		if s.progress.Resumed {
			own.Resumed = append(own.Resumed, s.spec.ID)
		}
		status := GroupStatus{
			Name: s.spec.Name, File: s.spec.File, Tenant: s.spec.Tenant, Interval: s.interval.Seconds(), Limit: s.spec.Limit,
			EvaluationTime: s.took.Seconds(), LastEvaluation: s.began, Node: r.config.Name, Phase: string(s.phase), CPUSeconds: s.cpuSeconds,
		}
		for _, rule := range s.rules {
			if !among(f.Names, rule.Name()) || !matches(selectors, rule.Labels()) {
				continue
			}
			one, ok := f.statusOf(rule)
			if !ok {
				continue
			}
			if err := account.Reserve(one.size()); err != nil {
				return own, err
			}
			status.Rules = append(status.Rules, one)
		}
		if len(status.Rules) > 0 {
			own.Groups = append(own.Groups, status)
		}
	}
	return own, nil
}

// matches reports whether any of the selectors matches, or there is none.
func matches(selectors [][]*labels.Matcher, own labels.Labels) bool {
	return len(selectors) == 0 || slices.ContainsFunc(selectors, func(s []*labels.Matcher) bool { return labels.Selector(s).Matches(own) })
}

// statusOf reports false if the filter leaves the rule out.
func (f Filter) statusOf(rule *rule) (RuleStatus, bool) {
	s := RuleStatus{Type: "recording"}
	if text := rule.alerting; text != nil {
		all, state := rule.alerts(), prom.StateInactive
		if rule.GetEvaluationTimestamp().IsZero() {
			state = prom.StateUnknown
		}
		for _, a := range all {
			state = max(state, a.State)
		}
		s.Type, s.Alerting = "alerting", &Alerting{
			State: state.String(), Duration: text.HoldDuration().Seconds(), KeepFiringFor: text.KeepFiringFor().Seconds(), Annotations: text.Annotations(),
		}
		if !f.WithoutAlerts {
			s.Alerts = []Alert{}
			for _, a := range all {
				if a.active() {
					s.Alerts = append(s.Alerts, Alert{a.Labels, a.Annotations, a.State.String(), a.ActiveAt, a.KeepFiringSince, strconv.FormatFloat(a.Value, 'e', -1, 64)})
				}
			}
			slices.SortFunc(s.Alerts, func(a, b Alert) int { return labels.Compare(a.Labels, b.Labels) })
		}
	}
	if f.Type != "" && f.Type != s.Type || f.OnlyActive && (s.Alerting == nil || len(s.Alerts) == 0) {
		return s, false
	}
	s.Name, s.Query, s.Labels, s.Health = rule.Name(), rule.text.Query, rule.Labels(), string(rule.Health())
	s.EvaluationTime, s.LastEvaluation = rule.GetEvaluationDuration().Seconds(), rule.GetEvaluationTimestamp()
	if err := rule.LastError(); err != nil {
		s.LastError = err.Error()
	}
	return s, true
}

// size is about what the status takes, with the text that it keeps from being freed. Its JSON is reserved as that is written.
func (s RuleStatus) size() int64 {
	const fixed, copies = 256, 2
	size := fixed + uint64(len(s.Query)+len(s.LastError)) + s.Labels.ByteSize()
	if s.Alerting != nil {
		size += s.Annotations.ByteSize()
		for _, a := range s.Alerts {
			size += fixed + a.Labels.ByteSize() + a.Annotations.ByteSize()
		}
	}
	return copies * int64(size)
}

const noAlertmanager = "alerts go nowhere, since there are alerting rules but no Alertmanager: set --alertmanager-url"

func (r *Ruler) lacksAlertmanager(set *rulefile.Set) bool {
	return set.HasAlerts() && len(r.config.Alertmanagers) == 0
}

// ownProblems says why alerts of this node may reach nobody.
func (r *Ruler) ownProblems() []string {
	const mostFiles = 10
	set, problems := r.ruleSet(), r.notifier.Problems()
	if r.lacksAlertmanager(set) {
		problems = append(problems, noAlertmanager)
	}
	waiting := *r.follower.problems.Load()
	for _, err := range waiting[:min(len(waiting), mostFiles)] {
		problems = append(problems, fmt.Sprintf("%.500s", err))
	}
	for i, err := range set.Refused {
		if i == mostFiles {
			return append(problems, fmt.Sprintf("%d more rule files are refused: /api/v1/rules lists them", len(set.Refused)-i))
		}
		problems = append(problems, fmt.Sprintf("a rule file is refused: %.500s", err))
	}
	return problems
}

// DeliveryProblems says, by query node, why alerts reach nobody. For other nodes it goes by their last hello.
func (r *Ruler) DeliveryProblems() map[string][]string {
	problems := map[string][]string{r.config.Name: r.ownProblems()}
	r.mu.Lock()
	defer r.mu.Unlock()
	for name, m := range r.live() {
		problems[name] = m.Problems
	}
	maps.DeleteFunc(problems, func(_ string, some []string) bool { return len(some) == 0 })
	return problems
}

// ActiveAlertmanagers returns where this node sends alerts.
func (r *Ruler) ActiveAlertmanagers() []*url.URL { return r.notifier.URLs() }
