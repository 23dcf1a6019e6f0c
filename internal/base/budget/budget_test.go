package budget

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/failure"
)

func TestLargeRequestsLeaveRoomForSmallOnes(t *testing.T) {
	pool := NewPool("node", 1024)
	large, medium, other, small := pool.Open(), pool.Open(), pool.Open(), pool.Open()
	require.Equal(t, failure.Execution, failure.KindOf(large.Reserve(897)))
	require.NoError(t, large.Reserve(896))
	require.Equal(t, failure.Busy, failure.KindOf(medium.Reserve(49)))
	require.NoError(t, medium.Reserve(48))
	require.NoError(t, other.Reserve(24))
	require.Equal(t, failure.Busy, failure.KindOf(other.Reserve(1)))
	require.NoError(t, small.Reserve(8))
	large.Close()
	medium.Close()
	other.Close()
	small.Close()
	require.Zero(t, pool.Used())
}

func TestAllowance(t *testing.T) {
	pool := NewPool("node", 1024)
	account := pool.Open()
	allowance := account.WithQuota(100)
	require.NoError(t, allowance.Reserve(100))
	require.ErrorIs(t, allowance.Reserve(1), ErrOversize)
	allowance.Release(30)
	require.EqualValues(t, 70, pool.Used())
	account.Close()
	require.Zero(t, pool.Used())
}

func TestRefusalsNameBudgetNeedAndFlag(t *testing.T) {
	pool := NewPool("node", 1024)
	pool.Limits = Limits{Series: 10, Points: 1000, Transfer: 1024, Result: 1024}
	account := pool.Open()
	require.NoError(t, account.Spend(Work{Series: 10, Points: 600}))
	for want, err := range map[string]error{
		"1,200 points.* budget is 1,000: .* --max-query-points": account.Spend(Work{Series: 10, Points: 600}),
		"11 series.* budget is 10: .* --max-query-series":       pool.Open().Spend(Work{Series: 11}),
		"2.0 KiB .* budget is 1.0 KiB: .* --max-query-transfer": pool.Open().Spend(Work{Transfer: 2048}),
		"2.0 KiB .* budget is 1.0 KiB: .* --max-result-size":    account.CheckResult(2048),
		"2.0 KiB of memory.* 896 B: .* --memory-limit":          account.Fits(2048),
	} {
		require.Regexp(t, want, err.Error())
		require.Equal(t, failure.Execution, failure.KindOf(err))
	}
}

// A queue has stages wait at a gate that one at a time can pass.
type queue struct {
	pool      *Pool
	open      func()
	ran, shed []int64 // by their points
	events    chan func()
}

func newQueue(t *testing.T) *queue {
	q := &queue{pool: NewPool("node", 1024), events: make(chan func(), 2*maxQueue)}
	var err error
	q.open, err = q.pool.Open().Enter(t.Context(), Work{}, Need{Memory: 1024})
	require.NoError(t, err)
	return q
}

func (q *queue) add(ctx context.Context, account *Account, points int64) {
	go func() {
		leave, err := account.Enter(ctx, Work{Points: points}, Need{Memory: 1024})
		if err == nil {
			q.events <- func() { q.ran = append(q.ran, points) }
			leave()
		} else if failure.KindOf(err) == failure.Busy {
			q.events <- func() { q.shed = append(q.shed, points) }
		}
	}()
	synctest.Wait()
}

func (q *queue) drain() {
	q.open()
	for synctest.Wait(); len(q.events) > 0; {
		(<-q.events)()
	}
}

func TestCheapestThenOldestGoesFirst(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		q := newQueue(t)
		gone, cancel := context.WithCancel(t.Context())
		q.add(gone, q.pool.Open(), 1)
		for _, points := range []int64{1e9, 1001, 1e6, 1000} {
			q.add(t.Context(), q.pool.Open(), points)
		}
		cancel()
		synctest.Wait()
		q.drain()
		require.Equal(t, []int64{1001, 1000, 1e6, 1e9}, q.ran)
		require.Zero(t, q.pool.gate.used)
	})
}

func TestWorkThatManyAwaitGoesFirst(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		q, others := newQueue(t), 0
		q.add(t.Context(), q.pool.Open(), 1e8)
		q.add(WithAwaited(t.Context(), func() int { return others }), q.pool.Open(), 1e9)
		q.add(t.Context(), q.pool.Open(), 1e6)
		others = 99 // they come while it waits
		q.drain()
		require.Equal(t, []int64{1e6, 1e9, 1e8}, q.ran)
	})
}

func TestScansShareTheStores(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		pool := NewPool("node", 1024)
		pool.ScanOneAtATime()
		enters := func(points int64) bool {
			_, err := pool.Open().Enter(t.Context(), Work{}, Need{Points: points})
			return err == nil
		}
		require.True(t, enters(100*largeScan))
		require.False(t, enters(largeScan))
		require.True(t, enters(largeScan/2))
		require.False(t, enters(largeScan/2))
	})
}

func TestDearestIsShedFirst(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		q := newQueue(t)
		q.add(t.Context(), q.pool.Open(), 1e9)
		for range maxQueue {
			q.add(t.Context(), q.pool.Open(), 1000)
		}
		q.drain()
		require.Equal(t, []int64{1e9}, q.shed)
		require.Len(t, q.ran, maxQueue)
	})
}

func TestAStageThatWaitsAloneIsShedInTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		q := newQueue(t)
		q.add(t.Context(), q.pool.Open(), 1e9)
		q.add(WithAwaited(t.Context(), func() int { return 1 }), q.pool.Open(), 1e12)
		time.Sleep(maxWait / 2)
		q.add(t.Context(), q.pool.Open(), 1e10)
		time.Sleep(maxWait * 3 / 4)
		q.drain()
		require.Equal(t, []int64{1e9}, q.shed)
		require.Equal(t, []int64{1e10, 1e12}, q.ran)
	})
}

func TestAnAwaitedStageIsShedOnceTheOthersLeave(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		q, left := newQueue(t), time.Now().Add(3*maxWait/2)
		others := func() int { return max(0, left.Compare(time.Now())) }
		q.add(WithAwaited(t.Context(), others), q.pool.Open(), 1e9)
		time.Sleep(5 * maxWait / 2)
		q.drain()
		require.Equal(t, []int64{1e9}, q.shed)
	})
}
