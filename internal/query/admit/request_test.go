package admit

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
	"github.com/fanoutdb/fanout/test/known"
)

func TestARequestThatWaitsOnlyForItselfIsNeitherRefusedNorAnOverload(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		first := n.send(from("alone", time.Minute))
		time.Sleep(100 * ms)
		others := n.sendMany(scatter.LargestPass*pressedGroups, func(int) *read { return &read{Request: first.Request} })
		time.Sleep(50 * time.Second)
		require.False(t, n.Overloaded(first.Arrived))
		require.Empty(t, n.refused(others...))
	})
}

func TestOneReadThatWaitsMakesNoPanelStaleButExplainsItsOwnTimeout(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		n.send(from("a", 10*time.Second))
		second := n.send(from("b", time.Minute))
		time.Sleep(300 * ms)
		require.True(t, n.Overloaded(second.Arrived))
		time.Sleep(40 * time.Second)
		require.False(t, n.PressedWithin(time.Hour))
		require.False(t, n.Overloaded(second.Arrived), "it has had the stores for most of its time")
	})
}

func TestAReadThatFollowsAGroupBringsNoOthersPastTheQueue(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		first, follower := from("a", 200*ms), from("b", 200*ms)
		first.rows, follower.rows = "x", "x"
		n.send(first)
		n.send(follower)
		sibling := n.send(&read{Request: follower.Request, rows: "y"})
		require.Empty(t, n.refused(first, follower, sibling))
		require.Equal(t, first.ticket, follower.ticket)
		require.Positive(t, sibling.waited)
	})
}

func TestUnwantedReadsGoLastUntilSomebodyFollowsThem(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		n.send(from("first", 40*time.Second))
		gone := n.sendMany(mostUnwanted+3, func(i int) *read { return from(fmt.Sprint(i), ms) })
		for _, r := range gone {
			r.Gone.Store(true)
		}
		time.Sleep(2 * reviewEvery)
		for _, r := range gone[mostUnwanted:] {
			<-r.done
			require.ErrorIs(t, r.err, errDropped)
			require.Equal(t, failure.Internal, failure.KindOf(r.err), "or else a reader that has just followed it gets 429")
		}

		wanted := n.send(from("wanted", ms))
		time.Sleep(GiveUpAfter + 5*time.Second)
		require.Len(t, n.refused(wanted), 1, "behind the first, which has kept the window")
		defer gone[9].Follow()()
		require.Empty(t, n.refused(gone[:mostUnwanted]...))
		require.Equal(t, []int{1, 2, 3}, n.places(gone[9], gone[0], gone[1]))
		require.Greater(t, gone[1].ticket.Admitted, time.Now().UnixNano(), "the stores run it last")
		require.Less(t, gone[9].ticket.Admitted, time.Now().UnixNano())
	})
}

func TestNobodyIsRefusedForAnothersDeadline(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		n.send(from("first", 5*time.Second))
		waiting := n.send(from("waiting", ms))
		left := from("left", ms)
		left.Deadline = time.Now().Add(100 * ms)
		n.send(left)
		time.Sleep(100 * ms)
		left.Gone.Store(true)
		time.Sleep(2 * time.Second)

		defer left.Follow()()
		hasty, patient, alone := from("hasty", ms), from("patient", ms), from("alone", ms)
		hasty.Deadline, alone.Deadline = time.Now().Add(100*ms), time.Now().Add(100*ms)
		hasty.rows, patient.rows = "x", "x"
		n.send(hasty)
		n.send(patient)
		n.send(alone)
		require.Empty(t, n.refused(waiting, left, patient))
		require.Len(t, n.refused(alone), 1)
	})
}

// AV4.
func TestWhatAnotherNodeHasRefusedTakesFreeRoomButDoesNotQueue(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		admit := func() error {
			r := &Request{Arrived: time.Now()}
			r.Refused.Store(true)
			_, done, err := n.Admit(t.Context(), r, Everywhere, scatter.Heavy, nil)
			if err == nil {
				time.AfterFunc(time.Second, func() { done(0) })
			}
			require.Less(t, time.Since(r.Arrived), 300*ms)
			return err
		}
		require.NoError(t, admit())
		require.True(t, n.HasRoom())
		require.Equal(t, failure.Shed, failure.KindOf(admit()))
		require.False(t, n.HasRoom())
		time.Sleep(time.Second)
		require.False(t, n.PressedWithin(time.Hour))
	})
}

func TestKnownTheHeaviestReadThatAnotherNodeHasRefusedTakesFreeRoom(t *testing.T) {
	var err error
	onNode(t, func(t *testing.T, n *node) {
		r := from("a", time.Second).in(scatter.Heaviest)
		r.Refused.Store(true)
		n.refused(n.send(r))
		err = r.err
	})
	known.Bug(t, "AV4", func(t known.T) { require.NoError(t, err) })
}
