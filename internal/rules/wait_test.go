package rules

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/ingest"
	"github.com/fanoutdb/fanout/internal/query"
)

// setApart cuts or mends the link between two query nodes.
func (w *world) setApart(a, b string, apart bool) {
	w.set(func() { w.apart[[2]string{a, b}], w.apart[[2]string{b, a}] = apart, apart })
}

// requireAsQueried demands that each value of a recorded metric since some time is what its expression gives now.
func (w *world) requireAsQueried(metric, expr string, since time.Time) {
	w.Helper()
	for _, p := range w.points(metric, since) {
		later, _, err := fakeNode{world: w}.query(w.Context(), query.Request{Text: expr, Start: p.T}, budget.NewPool("", 1).Open())
		require.NoError(w, err)
		if !value.IsStaleNaN(p.F) {
			require.Len(w, later, 1, "%s, %v after the start", metric, timeOf(p.T).Sub(since))
			require.Equal(w, later[0].F, p.F, "%s, %v after the start", metric, timeOf(p.T).Sub(since))
		}
	}
}

// The sender returns with the last tick of the wait that the manual gives, and the other node hears of that late.
func TestRulesWaitForAsLongAsTheOutageAndTenSeconds(t *testing.T) {
	for _, lag := range []time.Duration{0, 900 * time.Millisecond} {
		inWorld(t, func(w *world) {
			began := w.watch(sender{rate: 3 * tick.Seconds(), backoff: 29500 * time.Millisecond}, "a", "b")
			w.set(func() { w.helloLag = lag })
			time.Sleep(tick / 2)
			w.loseQuorum(20 * time.Second)
			time.Sleep(100 * time.Second)
			w.requireUndisturbed(began)
		})
	}
}

func TestANodeThatLacksNewsOfASenderEndsNoWait(t *testing.T) {
	for name, cut := range map[string]func(w *world){
		"it is cut off, and hears the stores first": func(w *world) {
			w.setCut("b", true)
			w.setApart("a", "b", true)
			time.Sleep(70 * time.Second)
			w.setCut("b", false)
			time.Sleep(3 * time.Second)
		},
		"it hears only the stores": func(w *world) {
			w.setApart("a", "b", true)
			time.Sleep(2 * time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				began := w.watch(sender{rate: 1.3 * tick.Seconds(), through: "a"}, "a", "b")
				w.loseQuorum(50 * time.Second)
				time.Sleep(15 * time.Second)
				cut(w)
				w.setApart("a", "b", false)
				time.Sleep(150 * time.Second)
				w.requireUndisturbed(began)
			})
		})
	}
}

func TestAWaitEndsOnNewsByWayOfTheStores(t *testing.T) {
	inWorld(t, func(w *world) {
		w.steady()
		w.start("a", "b", "c")
		time.Sleep(10 * time.Second)
		w.setApart("a", "b", true)
		w.loseQuorum(20 * time.Second)
		time.Sleep(40 * time.Second)
		for _, name := range []string{"a", "b", "c"} {
			_, why := w.ruler(name).horizon()
			require.NotErrorIs(t, why, errBacklog, name)
		}
	})
}

// The node that refuses the sender is one that the others cannot greet, and the sender is slow when it returns.
func TestRulesWaitForASenderThatAnyNodeHasTurnedAway(t *testing.T) {
	inWorld(t, func(w *world) {
		began := w.watch(sender{rate: 3 * tick.Seconds(), backoff: 80 * time.Second, queues: 30}, "a")
		w.loseQuorum(30 * time.Second)
		time.Sleep(25 * time.Second)
		w.turnedAway.Store(time.Now().UnixMilli())
		time.Sleep(170 * time.Second)
		w.requireUndisturbed(began)
	})
}

// One tenant is over its rate for good. Another's sender is refused once, and is slow when it returns through another node.
func TestOnlyItsOwnRulesWaitForATenantThatIsRefused(t *testing.T) {
	inWorld(t, func(w *world) {
		w.hasTenants = true
		for _, name := range []string{"floods", "refused", "well"} {
			require.NoError(t, os.Mkdir(filepath.Join(w.dir, name), 0o700))
			w.save(name+"/rules", `groups: [{name: g, rules: [{record: %s, expr: 'count(last_over_time(up[8s])) or vector(0)'}]}]`, name)
		}
		w.send(sender{name: "up", tenant: "well"})
		w.send(sender{name: "up", tenant: "refused", through: "b", rate: 3 * tick.Seconds(), backoff: 80 * time.Second})
		w.start("a", "b")
		ctx, stop := context.WithCancel(w.Context())
		defer stop()
		go func(r *Ruler) {
			for sleep.For(ctx, time.Second) {
				r.delivered(ingest.Delivery{Tenant: "floods", PutOff: true})
			}
		}(w.ruler("a"))
		time.Sleep(20 * time.Second)
		began := time.Now()
		w.loseQuorum(30 * time.Second)
		time.Sleep(25 * time.Second)
		w.ruler("a").delivered(ingest.Delivery{Tenant: "refused", PutOff: true})
		time.Sleep(30 * time.Second)
		w.requireWhole("well", began, 1)
		time.Sleep(140 * time.Second)
		w.requireWhole("refused", began, 1)
	})
}

const (
	waveSum    = `sum(last_over_time(wave[4s])) or vector(9)`
	waveReader = `sum(last_over_time(source%d[4s])) or vector(9)`
)

// saveReaders has so many pairs of groups that some have their source on another node than their reader.
func (w *world) saveReaders(offset int) (check func(since time.Time)) {
	const pairs = 6
	var text strings.Builder
	for i := range pairs {
		fmt.Fprintf(&text, "- {name: s%d, interval: 3s, query_offset: %ds, rules: [{record: source%[1]d, expr: '%[3]s'}]}\n", i, offset, waveSum)
		fmt.Fprintf(&text, "- {name: r%d, interval: 6s, query_offset: %ds, rules: [{record: reader%[1]d, expr: '%[3]s'}]}\n", i, offset, fmt.Sprintf(waveReader, i))
	}
	w.save("readers", "groups:\n%s", &text)
	return func(since time.Time) {
		w.Helper()
		for i := range pairs {
			w.requireAsQueried(fmt.Sprint("source", i), waveSum, since)
			w.requireAsQueried(fmt.Sprint("reader", i), fmt.Sprintf(waveReader, i), since)
		}
	}
}

func TestANodeThatCannotAskForTheRecordGivesUpItsGroups(t *testing.T) {
	inWorld(t, func(w *world) {
		w.send(sender{name: "wave", waves: 1})
		check := w.saveReaders(5)
		w.start("a", "b")
		time.Sleep(30 * time.Second)
		began := time.Now()
		w.set(func() { w.noRecordFor = "a" })
		time.Sleep(15 * time.Second)
		require.Empty(t, w.status("a").Groups)
		time.Sleep(30 * time.Second)
		w.kill("b") // With no better node, it goes on with the rules that it has.
		time.Sleep(20 * time.Second)
		require.Less(t, w.behind("reader0"), 15*time.Second)
		w.killAll()
		check(began)
	})
}

// The sender has all the data, and is within what the manual says that rules wait for.
func TestRulesGoOnlyByEvidenceWhicheverLinksAreCut(t *testing.T) {
	tell(t, func(w *world, random *rand.Rand) {
		const interval, offset = 5, 7
		nodes := []string{"a", "b", "c"}[:2+random.IntN(2)]
		outage, pace := 15*time.Second+upTo(random, 45*time.Second), oneOf(random, 1.5, 2, 3)
		s := sender{name: "wave", waves: 4, through: "a", rate: pace * tick.Seconds(), queues: oneOf(random, 1, 5)}
		s.backoff = oneOf(random, upTo(random, outage), outage+retrySlack-tick)
		refusedAfter := oneOf(random, 0, s.backoff)
		if refusedAfter > 0 { // It pauses for as long again.
			s.backoff += min(outage+s.backoff, time.Minute)
		}
		w.Logf("an outage of %v, a refusal %v later, and %+v", outage, refusedAfter, s)
		w.send(s)
		w.save("rules", strings.Replace(twinRules, "rules: [", "rules: [{record: beat, expr: vector(1)},", 1), interval, offset)
		check, loaded := w.saveReaders(offset), time.Now()
		w.start(nodes...)
		time.Sleep(30*time.Second + upTo(random, time.Second))
		began := time.Now()
		w.set(func() { w.helloLag = oneOf(random, 0, 300*time.Millisecond, 950*time.Millisecond) })
		trouble := func() {
			node, lasts := oneOf(random, nodes[1:]...), upTo(random, 90*time.Second)
			switch event := random.IntN(3); event {
			case 0:
				w.Log(time.Since(began), "the link between a and", node, "is cut for", lasts)
				w.setApart("a", node, true)
				time.Sleep(lasts)
				w.setApart("a", node, false)
			case 1:
				node = oneOf(random, nodes...)
				w.Log(time.Since(began), node, "gets no record for", lasts)
				w.set(func() { w.noRecordFor = node })
				time.Sleep(lasts)
				w.set(func() { w.noRecordFor = "" })
			case 2:
				w.Log(time.Since(began), node, "is cut off for", lasts)
				w.setCut(node, true)
				w.setApart("a", node, true)
				time.Sleep(lasts)
				w.setCut(node, false)
				time.Sleep(upTo(random, 3*time.Second))
				w.setApart("a", node, false)
			}
			time.Sleep(upTo(random, 10*time.Second))
		}
		trouble()
		w.Log(time.Since(began), "the outage begins")
		w.loseQuorum(outage)
		in := time.Now().Add(s.backoff + time.Duration(float64(outage+s.backoff)/(pace-1)))
		if refusedAfter > 0 {
			defer time.AfterFunc(refusedAfter, func() { w.turnedAway.Store(time.Now().UnixMilli()) }).Stop()
		}
		for time.Sleep(upTo(random, 30*time.Second)); time.Now().Before(in); {
			trouble()
		}
		time.Sleep(2*time.Minute + 30*time.Second)
		w.killAll()

		beats := w.points("beat", time.Time{})
		require.Less(w, w.behind("beat"), 15*time.Second)
		for i := range beats[1:] {
			require.EqualValues(w, 1000*interval, beats[i+1].T-beats[i].T, "after %d", beats[i].T)
		}
		check(began)
		until, waves := time.Now().Add(-time.Minute), w.selected(0, math.MaxInt64-1, labels.Selector{labels.MustNewMatcher(labels.MatchEqual, "__name__", "wave")})
		twin := w.unbroken(waves, beats, offset*time.Second, loaded)
		w.requireSame(twin.recorded(until), w.recorded(until))
		w.requireSame(twin.changes(until), w.onlyFirstNews().changes(until))
	})
}

// onlyFirstNews returns what Alertmanager has heard, less the repeats of a node that is cut off. See R18 of the known issues.
func (w *world) onlyFirstNews() *world {
	first, ended := new(world), map[string]bool{}
	for _, a := range w.heard {
		key := fmt.Sprint(a.Labels, a.FiredAt.Unix())
		if !ended[key] {
			first.heard, ended[key] = append(first.heard, a), !a.ResolvedAt.IsZero()
		}
	}
	return first
}

func TestANodeThatStartsAfterTheWaitBeginsNoOtherForLaterRefusals(t *testing.T) {
	inWorld(t, func(w *world) {
		w.hasTenants = true
		require.NoError(t, os.Mkdir(filepath.Join(w.dir, "floods"), 0o700))
		w.save("floods/rules", `groups: [{name: g, rules: [{record: x, expr: vector(1)}]}]`)
		w.start("a")
		time.Sleep(10 * time.Second)
		w.loseQuorum(10 * time.Second)
		time.Sleep(time.Minute)
		w.turnedAway.Store(time.Now().UnixMilli())
		w.start("b")
		_, _ = w.ruler("b").horizon() // It has seen the outage, and has yet to hear the other node.
		for range 30 {
			w.ruler("b").delivered(ingest.Delivery{Tenant: "floods", PutOff: true})
			time.Sleep(time.Second)
		}
		require.Less(t, w.behind("x"), 2*time.Second)
	})
}
