package replica

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestTheProposalsOfARoundAreCommittedTogetherAndHoldUpNoRead(t *testing.T) {
	withCluster(t, func(t *testing.T, c *cluster) {
		c.write(1)
		g := c.nodes["a"].Group(0)
		c.eventually("a leads", func() bool { return g.Status().Leader })
		for range 2 {
			began := time.Now()
			var callers sync.WaitGroup
			for range 6 {
				line := fmt.Sprint("line ", len(c.want))
				c.want = append(c.want, line)
				place := len(c.want)
				callers.Go(func() {
					_, result, err := g.ProposeInRound(t.Context(), []byte(line))
					require.NoError(t, err)
					require.Equal(t, place, result)
					require.Equal(t, roundWait, time.Since(began))
				})
				time.Sleep(roundWait / 10)
			}
			_, err := g.ReadIndex(t.Context())
			require.NoError(t, err)
			require.Less(t, time.Since(began), roundWait)
			callers.Wait()
		}
		c.requireAllWritten("a", "b", "c")
	})
}

func TestOnlyAnAppendThatContinuesTheLastMessageIsJoinedToIt(t *testing.T) {
	after := func(index, term uint64) *raftpb.Message {
		return &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: &term, Index: &index, Commit: &index, Entries: []*raftpb.Entry{{Index: new(index + 1)}}}
	}
	p := &peer{outbox: []message{{0, after(4, 2)}, {1, after(8, 2)}}}
	require.False(t, p.extendAppend(0, after(4, 2)), "a resend")
	require.False(t, p.extendAppend(0, after(6, 2)), "a gap")
	require.False(t, p.extendAppend(0, after(5, 3)), "another term")
	require.False(t, p.extendAppend(2, after(5, 2)), "another shard")

	require.True(t, p.extendAppend(0, after(5, 2)))
	joined := p.outbox[0]
	require.Equal(t, []uint64{4, 5, 5, 6}, []uint64{joined.GetIndex(), joined.GetCommit(), joined.Entries[0].GetIndex(), joined.Entries[1].GetIndex()})

	p.outbox = append(p.outbox, message{0, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum()}})
	require.False(t, p.extendAppend(0, after(6, 2)), "it would pass the heartbeat")
}
