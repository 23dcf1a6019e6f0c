package write

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// comparableOf returns what a record says, with its value as bits.
func comparableOf(r *Record) [6]any {
	return [6]any{string(r.Labels), r.ID, r.Sender, r.T, math.Float64bits(r.F), string(r.Histogram)}
}

// Damaged bytes must read alike too, or replicas of two builds would part ways.
func TestRowsHoldTheSameRecords(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	oneIn := func(n int) bool { return random.IntN(n) == 0 }
	for range 500 {
		var w RecordWriter
		id, at := uint64(1)+random.Uint64N(2)*(math.MaxUint32-500), int64(1000)
		for range random.IntN(3 * RecordsAtOnce) {
			reach := uint64(1) << random.IntN(1+random.IntN(20))
			if id += 1 + random.Uint64N(reach) - min(id-1, reach/2); oneIn(15) {
				at += random.Int64N(100) - 50
			}
			r := Record{ID: id, T: at, F: float64(random.Uint64() >> random.IntN(64))}
			switch random.IntN(60) {
			case 0:
				r.ID, r.Labels = 0, []byte("labels")
			case 1:
				r.ID = 0
			case 2:
				r.Histogram = []byte("buckets")
			case 3:
				r.Sender = SomeSender
			case 4, 5, 6, 7:
				r.F = math.Float64frombits(random.Uint64())
			}
			w.Write(&r)
		}
		for len(w.B) > 0 && oneIn(2) {
			w.B[random.IntN(len(w.B))] = byte(random.Uint32())
		}

		var want, got [][6]any
		plain, reader := NewRecordReader(w.B), NewRecordReader(w.B)
		for records := plain.Next(); len(records) > 0; records = plain.Next() {
			for i := range records {
				want = append(want, comparableOf(&records[i]))
			}
		}
		for rows := reader.NextRows(); rows != nil; rows = reader.NextRows() {
			for _, row := range rows.List {
				if row.Record != nil {
					got = append(got, comparableOf(row.Record))
				}
				for i, id := range row.IDs {
					got = append(got, comparableOf(&Record{ID: uint64(id) + 1, T: row.T, F: row.Values[i]}))
				}
			}
		}
		require.True(t, slices.Equal(want, got))
		require.Equal(t, plain.Err(), reader.Err())
	}
}
