package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/replica"
)

// A record with a sender is in no row, and SomeSender changes nothing else. So a twin that gets such records applies each by itself.
func TestRowsAreAppliedAsTheirRecordsWouldBe(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			limits := testLimits
			limits.MaxSeries = 120
			random, l, twin := rand.New(rand.NewPCG(seed, 0)), newLeader(t, limits), found(t, limits)
			var delayed [][]byte
			for range 300 {
				l.wait(second * random.Int64N(4))
				delayed = append(delayed, l.entry(random.IntN(20) == 0, someScrapes(random, l.now)...))
				if i := len(delayed) - 1; random.IntN(10) > 0 {
					l.commit(delayed[i])
				} else {
					l.commit(delayed[max(0, i-random.IntN(30))])
				}
			}
			again := found(t, limits)
			for _, e := range l.log {
				got, err := again.Apply(e)
				require.NoError(t, err)
				want, err := twin.Apply(withSenders(e))
				require.NoError(t, err)
				require.Equal(t, want, got, "entry %d", e.Index)
				require.Equal(t, twin.shownHash.Load(), again.shownHash.Load())
				require.Equal(t, twin.changes.kept, again.changes.kept)
				require.Equal(t, twin.db.Stats().ActiveSeries, again.db.Stats().ActiveSeries)
			}
			require.Equal(t, contents(t, twin), contents(t, again))
		})
	}
}

// someScrapes returns those of a few targets, at times that are often near some bound.
func someScrapes(random *rand.Rand, now int64) (records []write.Record) {
	for range 1 + random.IntN(8) {
		at, first := now, 40*((now/(2*minute)+random.Int64N(2))%5)
		if random.IntN(4) == 0 {
			at += []int64{-30 * second, -20 * second, -49 * hour, 0, write.MaxAhead.Milliseconds()}[random.IntN(5)] + random.Int64N(3) - 1
		}
		if at > now+second { // which would leave a series no newest sample for long
			first = 200
		}
		for i := first; i < first+40; i += 1 + random.Int64N(2) {
			record := float(fmt.Sprint("m", i), at, float64(random.IntN(2)))
			if random.IntN(100) == 0 {
				record = buckets(fmt.Sprint("m", i), at, 1)
			}
			if records = append(records, record); random.IntN(50) == 0 {
				records = append(records, write.Record{T: at + 1, F: 1})
			}
		}
	}
	return records
}

func withSenders(e replica.Entry) replica.Entry {
	d := wire.NewDecoder(e.Data)
	decodeHeader(d)
	var w write.RecordWriter
	w.B = append(w.B, e.Data[:len(e.Data)-len(d.B)]...)
	reader := write.NewRecordReader(d.B)
	defer reader.Release()
	for records := reader.Next(); len(records) > 0; records = reader.Next() {
		for _, r := range records {
			r.Sender = write.SomeSender
			w.Write(&r)
		}
	}
	e.Data = w.B
	return e
}
