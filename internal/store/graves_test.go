package store_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// sealAlone shortens the late window of one shard, as if no other had heard of that.
func (c *placed) sealAlone(id int, through int64) {
	s := c.owner(first(id).First).Settings()
	s.Version, s.LateWindow = s.Version+1, time.Minute
	_, err := c.owner(first(id).First).ProposeSettings(c.t.Context(), s)
	require.NoError(c.t, err)
	for range 600 {
		owner := c.owner(first(id).First)
		if owner.Status().Seal >= through {
			return
		}
		owner.HearWrites(feed.Writes{Writable: time.Now().UnixMilli(), TrustedClocks: map[int]int64{id: time.Now().UnixMilli()}})
		time.Sleep(time.Second)
	}
	require.Fail(c.t, "the seal stands still")
}

func TestALateCopyOfDeletedSamplesIsRefusedWhereTheSealTrails(t *testing.T) {
	for _, from := range []int{0, 4} {
		for _, sealedFirst := range []bool{false, true} {
			t.Run(fmt.Sprint("shard ", from, ", sealed first: ", sealedFirst), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					c, key, at := startPlaced(t), pod("a", 1), time.Now().Add(-90*time.Minute).UnixMilli()
					c.moveTo(from)
					require.Empty(t, c.locate(key)(write.Record{T: at}))
					c.moveTo(5)
					if sealedFirst {
						c.sealAlone(from, at+time.Hour.Milliseconds())
					}
					c.deleteOn(from, "a")
					c.sealAlone(from, at+time.Hour.Milliseconds())

					table := c.owner(0).Table()
					c.until("the shard promises to lack the series", func() bool {
						answer := c.ask(first(from).First, table, samples.PlacedOf(key).Hash)
						return !answer.Provisional && !answer.Present[0]
					})
					row, _ := table.Row(apiKey)
					remoteWrite := func(at int64) []write.Refusal {
						var batch write.RecordWriter
						batch.Write(&write.Record{Labels: key, T: at})
						to, p := c.owner(first(5).First), &write.Placement{Epoch: table.Epoch}
						p.Rows = append(p.Rows, row.Proto())
						receipt, err := to.Write(t.Context(), batch.B, write.Origin{After: to.Status().SafeTime, Range: to.Range(), Placement: p})
						require.NoError(t, err)
						require.False(t, receipt.Again)
						return receipt.Refusals
					}
					require.Empty(t, remoteWrite(at+1), "the series may begin again")
					refusals := remoteWrite(at)
					require.Len(t, refusals, 1)
					require.Equal(t, write.Deleted, refusals[0].Reason)
				})
			})
		}
	}
}
