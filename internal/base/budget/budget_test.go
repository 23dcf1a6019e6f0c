package budget

import (
	"sync"
	"testing"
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
	quota := account.WithQuota(100)
	require.NoError(t, quota.Reserve(100))
	require.ErrorIs(t, quota.Reserve(1), ErrOverQuota)
	quota.Release(30)
	require.EqualValues(t, 70, pool.Used())
	account.Close()
	require.Zero(t, pool.Used())
}

func TestRefusalsNameBudgetNeedAndFlag(t *testing.T) {
	pool := NewPool("node", 1024)
	pool.Limits = Limits{Series: 10, CPU: 1000 * time.Second, Transfer: 1024, Result: 1024}
	account := pool.Open()
	require.NoError(t, account.Spend(Work{Series: 10, CPU: 600}))
	for want, err := range map[string]error{
		"1,200 s .* budget is 1,000 s: .* --max-query-cpu":      account.Spend(Work{Series: 10, CPU: 600}),
		"11 series.* budget is 10: .* --max-query-series":       pool.Open().Spend(Work{Series: 11}),
		"2.0 KiB .* budget is 1.0 KiB: .* --max-query-transfer": pool.Open().Spend(Work{Transfer: 2048}),
		"2.0 KiB .* budget is 1.0 KiB: .* --max-result-size":    account.CheckResult(2048),
		"2.0 KiB of memory.* 896 B: .* --memory-limit":          account.Fits(2048),
	} {
		require.Regexp(t, want, err.Error())
		require.Equal(t, failure.Execution, failure.KindOf(err))
	}
}

func TestSmallReadsLeaveRoomForHigherClasses(t *testing.T) {
	pool := NewPool("node", 64<<10)
	for _, class := range []Class{Bulk, Instant, Vital} {
		taken := 0
		for pool.OpenAs(class).Reserve(64) == nil {
			taken += 64
		}
		require.GreaterOrEqual(t, taken, 1<<10, "class %d", class)
	}
	require.Equal(t, pool.Size(), pool.Used())
}

func TestReadsGiveWayToALargeWrite(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const size = 1 << 20
		pool := NewPool("node", size)
		var reads []*Account
		flood := func() { // Each read ends, and as many take its place as can.
			for _, read := range reads {
				read.Close()
			}
			for reads = nil; ; {
				read := pool.OpenAs(Instant)
				if read.Scope().Reserve(size/200) != nil {
					return
				}
				reads = append(reads, read)
			}
		}
		flood()
		require.Equal(t, failure.Busy, failure.KindOf(pool.OpenBesideLasting().Reserve(size/4)))
		flood()
		write := pool.OpenBesideLasting()
		require.NoError(t, write.Reserve(size/4))
		require.NoError(t, pool.OpenAs(Instant).Reserve(size/512), "the smallest reads go on")
		write.Close()

		time.Sleep(giveWayFor)
		flood()
		require.Greater(t, pool.Used(), int64(size/8*7))
	})
}

func TestARefusalFailsNobodyElse(t *testing.T) {
	pool := NewPool("node", 1024)
	require.NoError(t, pool.Open().Reserve(512))
	var others sync.WaitGroup
	defer others.Wait()
	others.Go(func() {
		for large, i := pool.Open(), 0; i < 50_000; i++ {
			_ = large.Reserve(800)
		}
	})
	for small, i := pool.Open(), 0; i < 500_000; i++ {
		if err := small.Reserve(1); err != nil {
			t.Fatal(err)
		}
		small.Release(1)
	}
}
