package rules

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/sleep"
)

var (
	stories    = flag.Uint64("stories", 8, "how many random stories each test of them tells")
	atV3       = flag.Bool("v3", false, "run all under cluster version 3, to see what is weaker there")
	firstStory = flag.Uint64("stories.first", 0, "the seed of the first")
)

// tell runs a test in a world of its own for each seed, which is in the name of the subtest. Seeds that once failed are always among them.
func tell(t *testing.T, story func(w *world, random *rand.Rand), onceFailed ...uint64) {
	seeds := slices.Clone(onceFailed)
	for n := range *stories {
		seeds = append(seeds, *firstStory+n)
	}
	slices.Sort(seeds)
	for _, seed := range slices.Compact(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inWorld(t, func(w *world) { story(w, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func upTo(random *rand.Rand, most time.Duration) time.Duration {
	return time.Duration(random.Int64N(most.Milliseconds())) * time.Millisecond
}

// The senders that are always late may stand so close together that one is at every lateness which the other passes through.
func TestRulesWaitForASenderAtAnyPaceAndForNoOther(t *testing.T) {
	tell(t, func(w *world, random *rand.Rand) {
		first, apart := 11*time.Second+upTo(random, time.Minute), 5*time.Second+upTo(random, 30*time.Second)
		for i := range oneOf(random, 1, 1, 3, 12) {
			w.send(sender{name: fmt.Sprint("late", i), lag: first + time.Duration(i)*apart, queues: oneOf(random, 1, 15, 60)})
		}
		outage := 20*time.Second + upTo(random, 3*time.Minute)
		retryWait := min(max(outage+retrySlack, leastRetryWait), mostRetryWait)
		pace := oneOf(random, 1.5, 2, 2, 2, 3, 10)
		s := sender{rate: pace * tick.Seconds(), backoff: upTo(random, retryWait-3*time.Second), queues: oneOf(random, 1, 5, 15)}
		began := w.watch(s, "a", "b", "c")
		time.Sleep(upTo(random, 15*time.Second))
		w.Logf("an outage of %v, and %+v", outage, s)
		w.loseQuorum(outage)
		in := s.backoff + time.Duration(float64(outage+s.backoff)/(pace-1))
		time.Sleep(max(in+2*patience, retryWait*7/4) + 15*time.Second)
		w.requireUndisturbed(began)
	})
}

// Half the alerts end once, and half begin once, while nodes come and go and the quorum with them.
func TestAlertmanagerHearsOfEachChangeOnce(t *testing.T) {
	tell(t, func(w *world, random *rand.Rand) {
		interval, offset, now := oneOf(random, 2, 5, 15), oneOf(random, 0, 0, 20), time.Now().Unix()
		var text strings.Builder
		for n := range int64(60) {
			if n%15 == 0 {
				fmt.Fprintf(&text, "- name: g%d\n  interval: %ds\n  query_offset: %ds\n  rules:\n", n, interval, offset)
			}
			fmt.Fprintf(&text, "  - {alert: Ends%d, expr: vector(time()) < %d}\n  - {alert: Begins%[1]d, expr: vector(time()) > %[2]d}\n", n, now+60+n%15*16+n/15*4)
		}
		w.save("rules", "groups:\n%s", &text)
		w.set(func() { w.newsLag = upTo(random, 2*time.Second) })
		nodes := []string{"a", "b", "c"}
		w.start(nodes...)
		time.Sleep(time.Minute)
		quorum := true
		for range 10 {
			switch node, event := oneOf(random, nodes...), random.IntN(7); {
			case event < 2:
				quorum = !quorum
				w.setQuorum(quorum)
				w.Log(time.Now().Unix()-now, "quorum", quorum)
			case event == 2:
				w.Log(time.Now().Unix()-now, "kill all, and later start", node)
				w.killAll()
				time.Sleep(upTo(random, 30*time.Second))
				w.start(node)
			case w.ruler(node) == nil:
				w.Log(time.Now().Unix()-now, "start", node)
				w.start(node)
			case len(w.rulers) > 1:
				w.Log(time.Now().Unix()-now, "kill", node)
				w.kill(node)
			}
			time.Sleep(upTo(random, 90*time.Second>>random.IntN(5)))
		}
		w.setQuorum(true)
		time.Sleep(8 * time.Minute)
		w.set(func() {
			require.Len(w, w.fired, 120)
			for name, times := range w.fired {
				require.Equal(w, 1, times, name)
				require.Equal(w, strings.HasPrefix(name, "Begins"), w.validUntil[name].After(time.Now()), name)
			}
		})
	})
}

// As above, but all of it happens while the wall clock passes through times that have been evaluated already, or just after.
func TestAlertmanagerHearsOfEachChangeOnceAfterACorrection(t *testing.T) {
	tell(t, func(w *world, random *rand.Rand) {
		const alerts = 8
		w.save("rules", `groups: [{name: g, interval: %ds, query_offset: %ds, rules: [{record: beat, expr: vector(1)},
			{alert: Steady, expr: vector(1), for: 20s}, {alert: Ends, expr: step < 1}, {alert: Begins, expr: step > 0, for: 30s}]}]`, oneOf(random, 2, 5, 15), oneOf(random, 0, 0, 20))
		nodes, back := []string{"a", "b", "c"}, 3*time.Minute+upTo(random, 6*time.Minute)
		w.start(nodes...)
		time.Sleep(time.Minute)
		w.back.Store(int64(back))
		w.send(sender{name: "up", behind: back})
		ctx, stop := context.WithCancel(w.Context())
		defer stop()
		go func(began time.Time) {
			for after := -time.Minute; sleep.For(ctx, began.Add(after-time.Second).Sub(w.wall())); after += 10 * time.Second {
				for n := range alerts {
					w.put(began.Add(after), float64(min(max(after/time.Minute-time.Duration(n), 0), 1)), "step", "of", fmt.Sprint(n))
				}
			}
		}(w.wall())
		time.Sleep(50 * time.Second)
		for range 8 {
			switch node, event := oneOf(random, nodes...), random.IntN(7); {
			case event == 0:
				w.Log(w.wall().Unix(), "no quorum")
				w.loseQuorum(upTo(random, time.Minute))
			case event == 1:
				w.Log(w.wall().Unix(), "kill all, and later start", node)
				w.killAll()
				time.Sleep(upTo(random, 30*time.Second))
				w.start(node)
			case w.ruler(node) == nil:
				w.Log(w.wall().Unix(), "start", node)
				w.start(node)
			case event < 4:
				d := upTo(random, 30*time.Second)
				w.Log(w.wall().Unix(), "pause", node, d)
				w.pause(node, d)
				time.Sleep(d)
			case len(w.rulers) > 1:
				w.Log(w.wall().Unix(), "kill", node)
				w.kill(node)
			}
			time.Sleep(upTo(random, 90*time.Second>>random.IntN(4)))
		}
		time.Sleep(10 * time.Minute)
		w.set(func() {
			require.Len(w, w.fired, 1+2*alerts)
			for name, times := range w.fired {
				require.Equal(w, 1, times, name)
				require.Equal(w, !strings.HasPrefix(name, "Ends"), w.validUntil[name].After(time.Now()), name)
			}
		})
	}, 28, 33, 42)
}
