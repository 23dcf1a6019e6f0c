package admit

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
	"github.com/fanoutdb/fanout/test/known"
)

const ms = time.Millisecond

// A read is one fragment of a request. Its class is Heavy, unless it has another, asks for memory, or is a reply.
type read struct {
	*Request
	class    *scatter.Class
	rows     any
	site     Site
	memory   int64
	reply    bool
	overRows bool          // it evaluates shared rows
	cost     time.Duration // of the stores, which are one core

	cancel context.CancelFunc
	done   chan struct{}
	ticket scatter.Ticket
	waited time.Duration // until it left, or was refused
	err    error
}

func from(client string, cost time.Duration) *read {
	return &read{Request: &Request{Client: client}, cost: cost}
}

func (r *read) in(class scatter.Class) *read {
	r.class = &class
	return r
}

func (r *read) asked(times int64) *read {
	r.Asks = new(atomic.Int64)
	r.Asks.Store(times)
	return r
}

// A node is a queue before stores that run one read at a time, in the order in which they come.
type node struct {
	*Queue
	t     *testing.T
	core  chan struct{}
	reads sync.WaitGroup
	// Unless the stores report their delay, each window keeps its least size, and heavy reads leave one by one.
	reportsDelay bool
	crowd        atomic.Int64

	mu         sync.Mutex
	left       []*read  // in that order
	sites      sync.Map // each has a core of its own,
	oneMachine bool     // unless all share the one
}

func (n *node) coreOf(site Site) chan struct{} {
	if site == Everywhere || n.oneMachine {
		return n.core
	}
	core, _ := n.sites.LoadOrStore(site, make(chan struct{}, 1))
	return core.(chan struct{})
}

const stageMemory = 100

// onNode also checks that the queue keeps nothing once all reads have ended.
func onNode(t *testing.T, test func(*testing.T, *node)) {
	bubble.Test(t, func(t *testing.T) {
		n := &node{t: t, core: make(chan struct{}, 1)}
		n.Queue = New(stageMemory, func() int { return int(n.crowd.Load()) }, nil)
		test(t, n)
		n.reads.Wait()
		time.Sleep(2 * reviewEvery)
		n.Queue.mu.Lock()
		defer n.Queue.mu.Unlock()
		require.False(t, n.reviewing)
		for lanes := range n.bySite() {
			for _, l := range lanes {
				require.Zero(t, len(l.waiting)+len(l.unwanted)+len(l.joinable)+int(l.running)+l.rules, l.name)
			}
		}
	})
}

// send returns once r has left or waits, a moment after the read before.
func (n *node) send(r *read) *read {
	time.Sleep(time.Microsecond)
	ctx, cancel := context.WithCancel(context.Background())
	r.cancel, r.done = cancel, make(chan struct{})
	if r.Arrived.IsZero() {
		r.Arrived = time.Now()
	}
	n.reads.Go(func() {
		defer close(r.done)
		defer cancel()
		n.run(ctx, r)
	})
	synctest.Wait()
	return r
}

func (n *node) run(ctx context.Context, r *read) {
	sent := time.Now()
	var free func()
	done := func(time.Duration) { free() }
	switch {
	case r.memory > 0:
		free, r.err = n.AwaitMemory(ctx, r.Request, r.memory)
	case r.overRows:
		free, r.err = n.AwaitCoreForRows(ctx, r.Tenants, r.Client)
	case r.reply:
		free, r.err = n.AwaitCore(ctx, r.Tenants, r.Client)
	default:
		r.ticket, done, r.err = n.Admit(ctx, r.Request, r.site, *cmp.Or(r.class, new(scatter.Heavy)), r.rows)
	}
	if r.waited = time.Since(sent); r.err != nil {
		return
	}
	n.mu.Lock()
	n.left = append(n.left, r)
	n.mu.Unlock()
	delay := work(n.coreOf(r.site), r.cost)
	if !n.reportsDelay {
		delay = 0
	}
	done(delay)
}

// work holds a core for some time, and returns the delay that the reply would have.
func work(cores chan struct{}, cost time.Duration) time.Duration {
	sent := time.Now()
	cores <- struct{}{}
	delay := time.Since(sent) + ms/10
	time.Sleep(cost)
	<-cores
	return delay
}

func (n *node) sendMany(count int, each func(i int) *read) []*read {
	reads := make([]*read, count)
	for i := range reads {
		reads[i] = n.send(each(i))
	}
	return reads
}

// flood sends the reads of each, one every so often, and returns after some time.
func (n *node) flood(every, lasts time.Duration, each func(i int) *read) []*read {
	return n.sendMany(int(lasts/every), func(i int) *read {
		time.Sleep(every)
		return each(i)
	})
}

// refused waits for the reads, and returns those that did not leave.
func (n *node) refused(reads ...*read) (refused []*read) {
	n.t.Helper()
	for _, r := range reads {
		if <-r.done; r.err != nil {
			require.Equal(n.t, failure.Shed, failure.KindOf(r.err))
			refused = append(refused, r)
		}
	}
	return refused
}

// places waits for all reads, and returns how many had left before each of these.
func (n *node) places(reads ...*read) (places []int) {
	n.reads.Wait()
	for _, r := range reads {
		places = append(places, slices.Index(n.left, r))
	}
	return places
}

func TestReadsLeaveInTheOrderInWhichTheirRequestsArrived(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		secondStage := from("early", 200*ms)
		secondStage.Arrived = time.Now()
		reads := n.sendMany(4, func(i int) *read { return from(fmt.Sprint(i), 200*ms) })
		require.Zero(t, reads[0].waited)
		require.Equal(t, []int{0, 2, 3, 4, 1}, n.places(append(reads, n.send(secondStage))...))
		require.True(t, slices.IsSortedFunc(n.left, func(a, b *read) int { return cmp.Compare(a.ticket.Admitted, b.ticket.Admitted) }))
	})
}

func TestTheMostAwaitedGoesFirstAndARuleBeforeThat(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		reads := n.sendMany(5, func(i int) *read {
			r := from(fmt.Sprint(i), 200*ms).asked([]int64{1, 1, 5, 2, 1}[i])
			r.Rule = i == 4
			return r
		})
		reads[3].Asks.Add(100) // while it waits
		require.Equal(t, []int{0, 4, 3, 2, 1}, n.places(reads...))
	})
}

func TestPopularQueriesDoNotStarveAnother(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		popular := func(i int) *read { return from(fmt.Sprint(i), 200*ms).asked(1 << 40) }
		n.flood(190*ms, 2*time.Second, popular)
		rare := n.send(from("rare", 200*ms))
		n.flood(190*ms, 30*time.Second, popular)
		require.Empty(t, n.refused(rare))
	})
}

// However many reads another client has, and whatever each costs, a read waits for those on the stores and for one turn.
func TestClientsTakeTurns(t *testing.T) {
	for _, cost := range []time.Duration{100 * ms, 250 * ms, time.Second} {
		onNode(t, func(t *testing.T, n *node) {
			n.sendMany(400, func(int) *read { return from("greedy", cost) })
			for range 5 {
				n.flood(cost/4, 2*cost, func(int) *read { return from("greedy", cost) })
				other := n.send(from("other", cost))
				require.Empty(t, n.refused(other))
				require.LessOrEqual(t, other.waited, 2*cost+reviewEvery)
			}
		})
	}
}

func TestOnlyTheGreedyClientIsRefused(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		greedy := n.sendMany(200, func(int) *read { return from("greedy", 200*ms) })
		dashboard := n.sendMany(dashboardPanels, func(int) *read { return from("other", 200*ms) })
		cheaper := n.send(from("greedy", ms).in(scatter.Light))

		require.Empty(t, n.refused(append(dashboard, cheaper)...))
		refused := n.refused(greedy...)
		require.Greater(t, len(refused), 100)
		require.Equal(t, greedy[len(greedy)-len(refused):], refused, "the newest go")
		for _, r := range refused {
			require.Less(t, r.waited, 2*time.Second)
			require.ErrorContains(t, r.err, `client "greedy"`)
		}
	})
}

// So few of these end in oneOffWait that the lane has no place for them but fewOneOffs.
func TestAGreedyClientsSlowReadsCostNoOtherItsPlace(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		greedy := n.sendMany(100, func(int) *read { return from("greedy", 4*time.Second) })
		time.Sleep(1900 * ms)
		n.sendMany(10, func(int) *read { return from("greedy", 4*time.Second) })
		require.Empty(t, n.refused(n.send(from("other", 4*time.Second))))
		require.NotEmpty(t, n.refused(greedy...))
	})
}

func TestAClientWithManyLightReadsWaitsBehindItself(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		greedy := n.sendMany(80, func(int) *read { return from("greedy", 10*ms).in(scatter.Light) })
		other := n.send(from("other", 10*ms).in(scatter.Light))
		require.Empty(t, n.refused(append(greedy, other)...))
		require.Less(t, other.waited, 2*reviewEvery)
	})
}

func TestRulesAreNeverRefused(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		rules := n.sendMany(100, func(i int) *read {
			r := &read{Request: &Request{Rule: true}, cost: time.Second}
			return r.in([]scatter.Class{scatter.Heavy, scatter.Rule}[i%2])
		})
		require.Empty(t, n.refused(rules...))
		require.Zero(t, rules[99].waited)
	})
}

func TestAFullLaneHoldsUpNoOther(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		n.flood(100*ms, time.Minute, func(i int) *read { return from(fmt.Sprint(i), 10*time.Second) })
		for _, class := range []scatter.Class{scatter.Rule, scatter.Refresh, scatter.Light, scatter.Heavier} {
			r := n.send(from("0", ms).in(class))
			require.Empty(t, n.refused(r))
			require.Zero(t, r.waited)
		}
	})
}

// The stores are slow for a while, and a heavy lane refuses. Its reads either came straight to it, or were priced among the light ones.
func TestLightReadsGiveWayOnlyToHeavyOnesWhoseRefusalsTheyDelay(t *testing.T) {
	for _, throughLight := range []bool{false, true} {
		onNode(t, func(t *testing.T, n *node) {
			_, end, _ := n.Admit(t.Context(), &Request{Client: "a", Arrived: time.Now()}, Everywhere, scatter.Heavier, nil)
			n.sendMany(100, func(int) *read { return from("a", 0).in(scatter.Heavier) })
			each := func(int) *read { return from("a", 25*ms).in(scatter.Light) }
			light := n.flood(15*ms, 2500*ms, each)
			unpriced := n.send(each(0))
			light = append(light, n.flood(25*ms, 2*time.Second, each)...)
			heavy := from("a", 0).in(scatter.Heavier)
			if throughLight {
				heavy.Request = unpriced.Request
			}
			require.Equal(t, []*read{heavy}, n.refused(unpriced, n.send(heavy)))
			light = append(light, n.flood(25*ms, 2*time.Second, each)...)
			refused := len(n.refused(light...))
			end(0)
			require.Equal(t, throughLight, refused > 0, "%d were refused", refused)
		})
	}
}

// A heavy read of a new shape, however rare, must get through the light lane in time to be refused in its own.
func TestALightLaneThatRefusesAnywayIsShortBesideAHeavyOneThatStands(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		_, end, _ := n.Admit(t.Context(), &Request{Client: "a", Arrived: time.Now()}, Everywhere, scatter.Heavier, nil)
		n.sendMany(3, func(int) *read { return from("a", 0).in(scatter.Heavier) })
		light := n.flood(10*ms, 18*time.Second, func(int) *read { return from("a", 25*ms).in(scatter.Light) })
		require.NotEmpty(t, n.refused(light...))
		end(0)
		for _, r := range light[len(light)-200:] {
			require.Less(t, r.waited, 2*time.Second)
		}
	})
}

func TestADashboardOfHeavyPanelsIsNotRefusedOnAnIdleCluster(t *testing.T) {
	for _, cost := range []time.Duration{50 * ms, 300 * ms, 800 * ms} {
		onNode(t, func(t *testing.T, n *node) {
			n.reportsDelay = true
			for range 3 {
				require.Empty(t, n.refused(n.sendMany(dashboardPanels, func(int) *read { return from("a", cost) })...), cost)
				time.Sleep(10 * time.Second)
			}
		})
	}
}

func TestAFewClientsMayAskForAnythingAtOnce(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		require.Empty(t, n.refused(n.sendMany(4, func(i int) *read { return from(fmt.Sprint(i), 5*time.Second) })...))
		require.Empty(t, n.refused(n.send(from("alone", time.Hour))))
	})
}

// No price is involved, so a false one cannot lengthen the queue.
func TestReadsAreRefusedByTheTimeThatOthersReallyTake(t *testing.T) {
	for cost, refused := range map[time.Duration]int{50 * ms: 0, 100 * ms: 0, 200 * ms: 300, 400 * ms: 450} {
		onNode(t, func(t *testing.T, n *node) {
			n.reportsDelay = true
			reads := n.flood(100*ms, time.Minute, func(i int) *read { return from(fmt.Sprint(i%50), cost) })
			require.InEpsilon(t, refused+1, len(n.refused(reads...))+1, 0.1, cost)
			require.Equal(t, refused > 0, n.PressedWithin(10*time.Second))
			for _, r := range reads {
				require.Less(t, r.waited, map[bool]time.Duration{true: 10 * time.Second, false: 2 * time.Second}[r.err == nil])
			}
			time.Sleep(10 * time.Second)
			require.False(t, n.PressedWithin(10*time.Second))
		})
	}
}

func TestAQueryThatIsAskedAgainGetsPastAnOverload(t *testing.T) {
	for asks, refuses := range map[int64]bool{1: true, 4: false} {
		onNode(t, func(t *testing.T, n *node) {
			var reads []*read
			for i := range 70 {
				n.flood(50*ms, time.Second, func(j int) *read { return from(fmt.Sprint(i, "/", j), 200*ms) })
				reads = append(reads, n.send(from(fmt.Sprint(i), 200*ms).asked(asks)))
			}
			require.Equal(t, refuses, len(n.refused(reads[10:]...)) > 0)
		})
	}
}

// One read has the stores, and the others each take a second.
func TestTheBoundIsLongForADashboardAndShortInAnOverload(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		each := func(i int) *read { return from(fmt.Sprint(i), time.Second) }
		require.Empty(t, n.refused(n.sendMany(15, each)...))
		surge := n.flood(250*ms, time.Minute, each)
		require.InDelta(t, 180, len(n.refused(surge...)), 5)
		for _, r := range surge[len(surge)/2:] {
			require.Less(t, r.waited, shortBounds[scatter.Heavy]+1500*ms)
		}
		time.Sleep(OverloadMemory)
		require.Empty(t, n.refused(n.sendMany(15, each)...), "the overload is forgotten")
	})
}

func TestAReadThatCouldNotLeaveByItsDeadlineIsSoonRefused(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		patient := n.sendMany(15, func(i int) *read { return from(fmt.Sprint(i), 500*ms).asked(50) })
		hurried := from("hurried", 500*ms)
		hurried.Deadline = time.Now().Add(3 * time.Second)
		require.Equal(t, []*read{hurried}, n.refused(append(patient, n.send(hurried))...))
		require.Less(t, hurried.waited, 2*time.Second)
	})
}

func TestOnlyARequestThatHasBegunWaitsWithoutEnd(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		reads := n.sendMany(3, func(i int) *read { return from(fmt.Sprint(i), time.Minute) })
		reads[2].Begun.Store(true)
		require.Equal(t, reads[1:2], n.refused(reads...))
		require.Less(t, reads[1].waited, 30*time.Second)
	})
}

func TestReadsOfTheSameRowsOrOfOneRequestLeaveTogether(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		n.send(from("first", 200*ms))
		var panels, others []*read
		for i := range scatter.LargestPass + 1 {
			r := from(fmt.Sprint(i), 20*ms)
			r.rows = "x"
			panels, others = append(panels, n.send(r)), append(others, n.send(from("other", 20*ms)))
		}
		sibling := n.send(&read{Request: others[3].Request, rows: "y"})
		require.Empty(t, n.refused(slices.Concat(panels, others, []*read{sibling})...))

		for i, r := range panels {
			require.Equal(t, i < scatter.LargestPass, r.ticket == panels[0].ticket, i)
		}
		require.Equal(t, others[3].ticket, sibling.ticket)
		require.Less(t, panels[0].ticket.Admitted, others[1].ticket.Admitted)
	})
}

func TestAReadFollowsOneOfTheSameRowsThatHasJustLeft(t *testing.T) {
	for after, follows := range map[time.Duration]bool{ms: true, 100 * ms: false} {
		onNode(t, func(t *testing.T, n *node) {
			first, second := from("a", time.Second), from("b", time.Second)
			first.rows, second.rows = "x", "x"
			n.send(first)
			time.Sleep(after)
			require.Empty(t, n.refused(first, n.send(second)))
			require.Equal(t, follows, first.ticket == second.ticket)
		})
	}
}

func TestAReadThatIsCancelledGivesUpItsPlace(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		reads := n.sendMany(4, func(i int) *read {
			r := from(fmt.Sprint(i), 200*ms)
			r.rows = []any{nil, nil, "x", "x"}[i]
			return r
		})
		reads[1].cancel()
		reads[2].cancel()
		require.Equal(t, []int{0, -1, -1, 1}, n.places(reads...))
		require.ErrorIs(t, reads[1].err, context.Canceled)
		require.LessOrEqual(t, reads[3].waited, 200*ms)
	})
}

func needs(client string, bytes int64) *read {
	r := from(client, 100*ms)
	r.memory = bytes
	return r
}

func TestStagesShareMemoryIfTheyFit(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		stages := n.sendMany(5, func(i int) *read { return needs(fmt.Sprint(i), []int64{40, 40, 40, 10 * stageMemory, 1}[i]) })
		require.Empty(t, n.refused(stages...))
		for i, waited := range []time.Duration{0, 0, 100 * ms, 300 * ms, 400 * ms} {
			require.InDelta(t, waited, stages[i].waited, float64(ms), i)
		}
	})
}

func TestClientsTakeTurnsForMemory(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		n.send(needs("", 10*stageMemory))
		underWay := needs("greedy", 60)
		underWay.Arrived = time.Now().Add(-time.Minute)
		underWay.Begun.Store(true)
		greedy := n.sendMany(200, func(int) *read { return needs("greedy", 60) })
		n.send(underWay)
		other := n.send(needs("other", 60))

		require.Empty(t, n.refused(underWay, other))
		require.NotEmpty(t, n.refused(greedy...))
		require.LessOrEqual(t, n.places(other)[0], 2, "after the one that had the memory, and one of the greedy client's")
		require.False(t, n.PressedWithin(time.Hour), "the stores had room")
	})
}

// On a fake clock a node has one core, so replies take it one by one.
func reply(client string, cost time.Duration) *read {
	r := from(client, cost)
	r.reply = true
	return r
}

func TestRepliesWaitForACoreButNotLongBehindALargeOne(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		replies := n.sendMany(4, func(i int) *read { return reply("a", []time.Duration{10 * ms, 10 * ms, time.Second, ms}[i]) })
		require.Empty(t, n.refused(replies...))
		for i, waited := range []time.Duration{0, 10 * ms, 20 * ms, 70 * ms} {
			require.InDelta(t, waited, replies[i].waited, float64(ms), i)
		}
	})
}

func TestOnlyTheRepliesThatTheCoresCannotEncodeAreRefused(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		replies := n.flood(5*ms, 100*time.Second, func(i int) *read { return reply(map[bool]string{true: "modest", false: "greedy"}[i%10 == 0], 10*ms) })
		refused := n.refused(replies...)
		require.InDelta(t, len(replies)/2, len(refused), 200)
		require.False(t, slices.ContainsFunc(refused, func(r *read) bool { return r.Client == "modest" }))
		// For its first 7 s the flood passes for a burst.
		for _, r := range slices.Concat(refused, replies[7*time.Second/(5*ms):]) {
			require.Less(t, r.waited, 2*time.Second)
		}
		for _, r := range replies {
			require.Less(t, r.waited, map[string]time.Duration{"modest": 2 * time.Second, "greedy": 9 * time.Second}[r.Client])
		}
	})
}

func TestABurstThatEndsByItselfIsNotRefused(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		require.Empty(t, n.refused(n.sendMany(700, func(int) *read { return reply("a", 10*ms) })...))
		require.Empty(t, n.refused(n.sendMany(70, func(int) *read { return from("a", 100*ms) })...))
	})
}

func TestRepliesThatPiledUpInAPauseAreNotRefusedForTheirPace(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		n.wakeAfter(40 * time.Second)
		require.Empty(t, n.refused(n.sendMany(700, func(int) *read { return reply("a", 25*ms) })...))
	})
}

// wakeAfter is a pause of a node that has no work, or else no more than its start.
func (n *node) wakeAfter(pause time.Duration) {
	n.noteAwake()
	time.Sleep(pause)
	go n.WatchForPauses(n.t.Context())
}

func TestAPauseIsNoOverloadInAnyQueue(t *testing.T) {
	const pause = 40 * time.Second
	for name, each := range map[string]func(i int) *read{
		"replies that are slow at first": func(i int) *read { return reply("a", map[bool]time.Duration{true: 45 * ms, false: 10 * ms}[i < 100]) },
		"reads that are slow at first":   func(i int) *read { return from("a", map[bool]time.Duration{true: 100 * ms, false: 10 * ms}[i < 30]) },
		"reads that had been waiting": func(i int) *read {
			r := from("a", 10*ms)
			if i < 200 {
				r.Arrived = time.Now().Add(-pause)
			}
			return r
		},
	} {
		onNode(t, func(t *testing.T, n *node) {
			n.wakeAfter(pause)
			require.Zero(t, len(n.refused(n.sendMany(600, each)...)), name)
		})
	}
}

func TestThePileOfAPauseExcusesNoStaleStep(t *testing.T) {
	for since, may := range map[time.Duration]bool{0: false, wakingTime: true} {
		onNode(t, func(t *testing.T, n *node) {
			n.wakeAfter(time.Minute)
			time.Sleep(since)
			n.refused(n.sendMany(200, func(int) *read { return from("a", 40*ms) })...)
			require.True(t, n.PressedWithin(time.Minute))
			require.Equal(t, may, n.MayServeStale(time.Minute))
		})
	}
}

// With no pause, or long after one, the node is itself again 10 s after an excess has ended.
func TestASuddenExcessOfRepliesIsSoonOver(t *testing.T) {
	for pause, since := range map[time.Duration]time.Duration{0: 0, time.Minute: wakingTime} {
		onNode(t, func(t *testing.T, n *node) {
			n.wakeAfter(pause)
			time.Sleep(since)
			began := time.Now()
			require.NotEmpty(t, n.refused(n.sendMany(700, func(int) *read { return reply("a", 25*ms) })...))
			require.Less(t, time.Since(began), 10*time.Second)
		})
	}
}

func TestKnownANodeThatWakesIntoAnOverloadRefusesInTime(t *testing.T) {
	var reads []*read
	onNode(t, func(t *testing.T, n *node) {
		n.wakeAfter(time.Minute)
		for range 200 {
			reads = append(reads, n.send(from("a", 200*ms)))
			time.Sleep(50 * ms)
		}
	})
	known.Bug(t, "K58", func(t known.T) {
		for _, r := range reads {
			require.True(t, r.err == nil || r.waited <= 2*time.Second, "refused after %s", r.waited)
		}
	})
}

func TestANodeThatWasTooBusyToLookHasNotBeenPaused(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		began := time.Now()
		n.processorTime = func() time.Duration { return time.Since(began) }
		n.wakeAfter(2 * shortestPause)
		require.NotEmpty(t, n.refused(n.sendMany(700, func(int) *read { return reply("a", 25*ms) })...))
	})
}

// The node has a quarter of a core, and other processes the rest.
func TestAFloodOnSharedCoresIsNoPause(t *testing.T) {
	var refused int
	onNode(t, func(t *testing.T, n *node) {
		began := time.Now()
		n.processorTime = func() time.Duration { return time.Since(began) / 4 }
		n.wakeAfter(2 * shortestPause)
		refused = len(n.refused(n.sendMany(700, func(int) *read { return reply("a", 25*ms) })...))
	})
	require.NotZero(t, refused)
}

// However little of the cores it gets.
func TestANodeWhoseRequestsGetOnHasNotBeenPaused(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		n.noteAwake()
		n.flood(time.Second, 5*shortestPause, func(int) *read { return reply("a", ms) })
		go n.WatchForPauses(t.Context())
		require.NotEmpty(t, n.refused(n.sendMany(700, func(int) *read { return reply("a", 25*ms) })...))
	})
}

func TestEvenAfterAPauseAQueueIsBounded(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		n.wakeAfter(time.Minute)
		require.NotEmpty(t, n.refused(n.sendMany(2*largestPile, func(int) *read { return reply("a", 10*ms) })...))
	})
}

func TestWhileTheCacheIsColdMoreMayWaitButNoLonger(t *testing.T) {
	for crowd, cold := range map[int64]bool{0: false, 12: true} {
		onNode(t, func(t *testing.T, n *node) {
			n.crowd.Store(crowd)
			oneOffs := n.sendMany(70, func(i int) *read { return from(fmt.Sprint(i), 200*ms) })
			require.Equal(t, cold, len(n.refused(oneOffs...)) == 0)

			time.Sleep(time.Minute)
			slow := n.sendMany(3, func(i int) *read { return from(fmt.Sprint(i), 40*time.Second) })
			require.Equal(t, slow[1:], n.refused(slow...))
			require.Less(t, slow[2].waited, GiveUpAfter+time.Second)
		})
	}
}

func TestNewWorkButNoRuleYieldsWhileRefreshesQueue(t *testing.T) {
	testYielding(t, scatter.Refresh, scatter.Rule)
}

func TestNewWorkButNoRefreshYieldsWhileLightInstantQueriesQueue(t *testing.T) {
	testYielding(t, scatter.Rule, scatter.Refresh)
}

func testYielding(t *testing.T, queues, goesOn scatter.Class) {
	onNode(t, func(t *testing.T, n *node) {
		urgent := make([]func(time.Duration), int(windows[queues].least))
		for i := range urgent {
			_, urgent[i], _ = n.Admit(t.Context(), &Request{}, Everywhere, queues, nil)
		}
		n.send(from("panel", ms).in(queues))
		lastWait := func(class scatter.Class, rule bool) time.Duration {
			reads := n.sendMany(3, func(int) *read { return (&read{Request: &Request{Rule: rule}, cost: ms}).in(class) })
			require.Empty(t, n.refused(reads...))
			return reads[2].waited
		}
		require.Less(t, lastWait(scatter.Heavy, false), 5*ms, "it may be only a burst")

		time.Sleep(standsAfter + reviewEvery)
		for _, class := range []scatter.Class{scatter.Light, scatter.Heavy} {
			require.InDelta(t, 2*trickle, lastWait(class, false), float64(2*reviewEvery), class)
		}
		require.Less(t, lastWait(goesOn, false), 5*ms)
		require.Less(t, lastWait(scatter.Heavier, true), 5*ms)

		for _, done := range urgent {
			done(0)
		}
		time.Sleep(2 * reviewEvery)
		require.Less(t, lastWait(scatter.Heavy, false), 5*ms)
	})
}

func TestRangeQueriesBeginOnlyAsFastAsTheyGetCores(t *testing.T) {
	for turn, share := range map[time.Duration]float64{ms: 0, 160 * ms: 0.5} {
		onNode(t, func(t *testing.T, n *node) {
			n.yield = func() { time.Sleep(turn) }
			const requests = 3000
			var refused atomic.Int64
			for range requests {
				time.Sleep(10 * ms)
				n.reads.Go(func() {
					sent := time.Now()
					if failure.KindOf(n.AwaitStart(t.Context(), Start{Client: "a"})) == failure.Shed && time.Since(sent) < decideWithin {
						refused.Add(1)
					}
				})
			}
			n.reads.Wait()
			require.InDelta(t, share, float64(refused.Load())/requests, share/10)
		})
	}
}
