package faults

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/witness"
)

const (
	ruleGroups = 8 // enough for both query nodes to own some
	// The alert Blink begins anew with each cycle. It is pending, and then fires, at last only by keep_firing_for.
	blinkCycle, blinkPendingUntil, blinkFiringUntil = 20_000, 4_000, 15_000
	// steadyAfter is when harm begins. The alert Steady cannot fire sooner than its `for` after the nodes have loaded it.
	steadyAfter = 5_000
	// As documented, rules run defaultRuleOffset behind, but leave timeToRecord of the late window.
	defaultRuleOffset, timeToRecord = 30 * time.Second, 20 * time.Second
)

// ruleLags are how far back rules read: where samples are still arriving,
// where they are due on a healthy cluster, and where they are always due.
var ruleLags = []time.Duration{0, 7 * time.Second, 36 * time.Second}

// ruleFile has groups that differ only in their label "from". Whatever they record follows from the witness's writes, or from the time.
func ruleFile() []byte {
	text := []byte("groups:\n")
	for group := range ruleGroups {
		text = fmt.Appendf(text, `- name: g%d
  interval: 1s
  labels: {from: g%[1]d}
  rules:
  - {record: beat, expr: time()}
  - {record: echo, expr: 'beat{from="g%[1]d"}'}
  - {alert: Steady, expr: 'count(probe{kind="on_time"})', for: 2s}
  - {alert: Blink, expr: 'vector(time()) %% 20 < 12', for: 4s, keep_firing_for: 3s}
`, group)
		for i, lag := range ruleLags {
			text = fmt.Appendf(text, "  - {record: sum_%d, expr: '%s'}\n", i, witness.Recordable(lag))
		}
	}
	return text
}

// An alertmanager notes what it is told, by the group of rules.
type alertmanager struct {
	mu       sync.Mutex
	blinks   map[string][]int64 // when each Blink began to fire
	resolved map[string]error   // that Steady has ended, which it never does
}

func (a *alertmanager) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var alerts []model.Alert
	if err := json.NewDecoder(r.Body).Decode(&alerts); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, alert := range alerts {
		if from := string(alert.Labels["from"]); alert.Name() == "Blink" {
			a.blinks[from] = append(a.blinks[from], alert.StartsAt.UnixMilli())
		} else if alert.Resolved() {
			a.resolved[from] = fmt.Errorf("it told Alertmanager that Steady ended at %d", alert.EndsAt.UnixMilli())
		}
	}
}

// together injects two faults at once.
func together(first, second injection) injection {
	return func() (func() error, error) {
		liftFirst, errFirst := first()
		liftSecond, errSecond := second()
		return func() error { return errors.Join(liftFirst(), liftSecond()) }, errors.Join(errFirst, errSecond)
	}
}

// rules has the query nodes record from the witness's series, and alert, while they and the stores fail.
func (t *trial) rules(hold time.Duration) error {
	return t.rulesBeside(0, func() error { return t.hurtRulers(hold) })
}

// rulesBehind is rules with the default query offset.
func (t *trial) rulesBehind(hold time.Duration) error {
	return t.rulesBeside(defaultRuleOffset, func() error { return t.hurtRulers(hold) })
}

// rulesBeside runs the groups of ruleFile with a query offset while harm is done, and has them audited.
func (t *trial) rulesBeside(offset time.Duration, harm func() error) error {
	told := &alertmanager{blinks: map[string][]int64{}, resolved: map[string]error{}}
	server := httptest.NewServer(told)
	t.undo = append(t.undo, func() error { server.Close(); return nil })
	path := filepath.Join(t.Dir, "rules.yaml")
	if err := os.WriteFile(path, ruleFile(), 0o644); err != nil {
		return err
	}
	t.queryFlags = append(t.queryFlags, "--rule-files", path, "--alertmanager-url", server.URL)
	if offset != defaultRuleOffset {
		t.queryFlags = append(t.queryFlags, "--rule-query-offset", offset.String())
	}
	offset = min(offset, t.LateWindow-timeToRecord)
	// The alert Steady needs samples from its first evaluation on.
	t.sleep(offset)
	nodes := t.names(topology.Query)
	for _, name := range nodes {
		w := witness.Wound{Name: fmt.Sprintf("restart %s with rules", name), Out: []string{name}, Restarts: true}
		if err := t.wound(w, 0, t.kill(w.Out)); err != nil {
			return err
		}
	}
	began := witness.Now()
	t.sleep(steadyAfter * time.Millisecond)
	if err := harm(); err != nil {
		return err
	}
	t.sleep(blinkCycle * time.Millisecond)

	node, _ := t.Node(nodes[0])
	c := client.New("http://" + node.HTTP)
	t.undo = append(t.undo, func() error { c.Close(); return nil })
	wounds := slices.Clone(t.wounds)
	for group := range ruleGroups {
		a := &ruleAudit{trial: t, client: c, told: told, from: fmt.Sprint("g", group), offset: offset.Milliseconds(), wounds: wounds, first: map[string]string{}}
		a.began, a.ended = began-a.offset, witness.Now()-a.offset
		t.audits = append(t.audits, func() error {
			if err := a.run(); err != nil {
				return fmt.Errorf("rule group %s: %w", a.from, err)
			}
			return nil
		})
	}
	began, due := lastOutage(wounds)
	if detectsRaces(t.Program) { // Its rules are several times as slow, and need only gain a second each second.
		due += due - began
	}
	t.settlesAt = time.UnixMilli(due)
	return nil
}

// lastOutage returns when the last outage began, and until when rules must wait for the senders after it (P57): for as long as it lasted and 10 s,
// at least 20 s and at most 70 s. One that begins within that wait is part of the outage before it. Rules then
// have the calm before the audit to make all that they owe.
func lastOutage(wounds []witness.Wound) (began, due int64) {
	for _, w := range wounds {
		if !w.Stalls {
			continue
		}
		if w.Began > due {
			began = w.Began
		}
		due = w.Healed + min(max(w.Healed-began+10_000, 20_000), 70_000)
	}
	return began, due
}

// hurtRulers takes a query node away together with some stores. Only the last two wounds cost a shard its quorum.
func (t *trial) hurtRulers(hold time.Duration) error {
	out := func(w witness.Wound, hold time.Duration, inject func(query []string) injection) error {
		t.sleep(2*time.Second + t.upTo(5*time.Second))
		w.Out = t.any(topology.Query)
		w.Name = fmt.Sprintf(w.Name, w.Out)
		return t.wound(w, hold, inject(w.Out))
	}
	const handover = 12 * time.Second // ample for groups to move
	err := out(witness.Wound{Name: "kill %v, and pause a zone", Restarts: true}, handover, func(query []string) injection {
		return together(t.kill(query), t.pause(t.anyZone()))
	})
	if err == nil {
		err = out(witness.Wound{Name: "pause %v, and kill a zone"}, hold, func(query []string) injection {
			return together(t.pause(query), t.kill(t.anyZone()))
		})
	}
	if err == nil {
		err = out(witness.Wound{Name: "cut %v off with a zone"}, handover+t.upTo(handover), func(query []string) injection {
			side := append(t.anyZone(), query...)
			return t.cut(t.between(side, without(t.everyone(), side...)))
		})
	}
	if err == nil {
		// The last replica cannot know what seal the dead query node has reported, so it may refuse a range across the seal.
		err = out(witness.Wound{Name: "kill %v, and two replicas of a shard", Restarts: true, Stalls: true}, handover, func(query []string) injection {
			return together(t.kill(query), t.kill(t.holders()[:2]))
		})
	}
	if err == nil {
		err = t.killAll(t.upTo(handover))
	}
	return err
}

// A ruleAudit judges what one group has stored and told between began and ended. Its times are those of
// samples, which are earlier than their evaluations by offset.
type ruleAudit struct {
	*trial
	client       *client.Client
	told         *alertmanager
	from         string
	began, ended int64
	offset       int64
	wounds       []witness.Wound   // those that came before ended
	first        map[string]string // each answer, as the first zone gave it
}

// owed reports whether every shard had a quorum throughout some time, and for the evaluations then under way.
func (a *ruleAudit) owed(from, to int64) bool {
	const underWay = 2000
	return from > a.began && to <= a.ended && !slices.ContainsFunc(a.wounds, func(w witness.Wound) bool {
		return w.Stalls && w.Began-underWay <= to+a.offset && from+a.offset <= w.Healed
	})
}

// stored returns the samples of a metric. All zones must have the same.
func (a *ruleAudit) stored(metric string, matchers ...string) (promql.Matrix, error) {
	q := client.Instant(fmt.Sprintf(`%s{from=%q,%s}[%dms]`, metric, a.from, strings.Join(matchers, ","), a.ended-a.began), a.ended)
	q.NoStore = true
	answer, err := a.client.Answer(a.ctx, q)
	if err != nil {
		return nil, err
	}
	if first, asked := a.first[q.Text]; asked && first != answer.Series.String() {
		return nil, fmt.Errorf("two zones differ on %s", q)
	}
	a.first[q.Text] = answer.Series.String()
	return answer.Series, nil
}

func (a *ruleAudit) run() error {
	var owed []int64
	for at := a.began - a.began%1000; at <= a.ended; at += 1000 {
		if a.owed(at, at) {
			owed = append(owed, at)
		}
	}
	return errors.Join(a.checkTimes("beat", owed), a.checkTimes("echo", owed), a.checkSums(owed), a.checkSteady(owed), a.checkBlinks())
}

func valuesByTime(matrix promql.Matrix) map[int64]float64 {
	values := map[int64]float64{}
	for _, series := range matrix {
		for _, p := range series.Floats {
			values[p.T] = p.F
		}
	}
	return values
}

// checkTimes demands that a metric has its own time as its value. So echo must have seen the beat of the same evaluation.
func (a *ruleAudit) checkTimes(metric string, owed []int64) error {
	matrix, err := a.stored(metric)
	if err != nil {
		return err
	}
	values := valuesByTime(matrix)
	for _, at := range owed {
		if got, ok := values[at]; !ok {
			return fmt.Errorf("%s has no sample at %d", metric, at)
		} else if got != float64(at/1000) {
			return fmt.Errorf("%s is %.0f at %d", metric, got, at)
		}
	}
	return nil
}

func (a *ruleAudit) checkSums(owed []int64) error {
	record := *a.witness.Record()
	record.Wounds = a.wounds
	for i, lag := range ruleLags {
		matrix, err := a.stored(fmt.Sprint("sum_", i))
		if err != nil {
			return err
		}
		due, err := record.CheckRecorded(lag, time.Duration(a.offset)*time.Millisecond, matrix, owed)
		if err != nil {
			return err
		}
		if due == 0 && lag > 0 {
			return fmt.Errorf("no sample was due with a lag of %s, so the run proves too little", lag)
		}
	}
	return nil
}

// checkSteady demands that an alert whose condition always holds fires throughout, and never starts over.
func (a *ruleAudit) checkSteady(owed []int64) error {
	const steady = `alertname="Steady"`
	from := a.began + steadyAfter
	owed = slices.DeleteFunc(slices.Clone(owed), func(at int64) bool { return at <= from })
	firing, errFiring := a.stored("ALERTS", steady, `alertstate="firing"`)
	activeAt, err := a.stored("ALERTS_FOR_STATE", steady)
	if err := errors.Join(errFiring, err); err != nil {
		return err
	}
	fires := valuesByTime(firing)
	if i := slices.IndexFunc(owed, func(at int64) bool { return fires[at] != 1 }); i >= 0 {
		return fmt.Errorf("the alert Steady does not fire at %d", owed[i])
	}
	since := valuesByTime(activeAt)
	for at, v := range since {
		if at > from && v != since[owed[0]] {
			return fmt.Errorf("the alert Steady was active since %.0f, and at %d it is since %.0f", since[owed[0]], at, v)
		}
	}
	a.told.mu.Lock()
	defer a.told.mu.Unlock()
	return a.told.resolved[a.from]
}

// checkBlinks demands that `for` and `keep_firing_for` count on when the group moves, and that Alertmanager hears of each firing.
func (a *ruleAudit) checkBlinks() error {
	const blink = `alertname="Blink"`
	pending, errPending := a.stored("ALERTS", blink, `alertstate="pending"`)
	firing, err := a.stored("ALERTS", blink, `alertstate="firing"`)
	if err := errors.Join(errPending, err); err != nil {
		return err
	}
	pends, fires := valuesByTime(pending), valuesByTime(firing)
	a.told.mu.Lock()
	defer a.told.mu.Unlock()
	for cycle := a.began - a.began%blinkCycle; cycle < a.ended; cycle += blinkCycle {
		// The cycle before must have ended as it should.
		if !a.owed(cycle-blinkCycle+blinkFiringUntil, cycle+blinkCycle) {
			continue
		}
		for phase := int64(0); phase < blinkCycle; phase += 1000 {
			isPending, isFiring := pends[cycle+phase] == 1, fires[cycle+phase] == 1
			if isPending != (phase < blinkPendingUntil) || isFiring != (blinkPendingUntil <= phase && phase < blinkFiringUntil) {
				return fmt.Errorf("at %d, %d ms into its cycle, the alert Blink is pending: %t, and firing: %t", cycle+phase, phase, isPending, isFiring)
			}
		}
		if !slices.Contains(a.told.blinks[a.from], cycle+blinkPendingUntil+a.offset) {
			return fmt.Errorf("it never told Alertmanager that Blink fired at %d", cycle+blinkPendingUntil)
		}
	}
	return nil
}
