package write

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/storage/samples"
)

func randomPlain(random *rand.Rand, before Record) Record {
	r := Record{T: before.T, F: float64(random.Uint64() >> random.IntN(64))}
	if random.IntN(4) == 0 {
		r.F = []float64{random.NormFloat64(), math.Copysign(0, -1), math.NaN(), math.Inf(1), -1}[random.IntN(5)]
	}
	if random.IntN(3) == 0 {
		r.T += int64(random.Uint64()) >> random.IntN(64)
	}
	if random.IntN(4) > 0 {
		r.Digest = new(samples.Digest)
		binary.LittleEndian.PutUint64(r.Digest[6:], random.Uint64N(1<<32)>>(4*random.IntN(8)))
	}
	return r
}

func TestARunHasTheBytesOfItsRecords(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var got, want RecordWriter
	for range 500 {
		other := Record{Labels: []byte("key"), T: random.Int64N(3), Sender: Sender(random.IntN(2))}
		got.Write(&other)
		want.Write(&other)
		count, last := 1+random.IntN(20), other
		run := Run{B: make([]byte, 0, count*MostPlainBytes)}
		for i := range count {
			if last = randomPlain(random, last); i == 0 {
				last.Digest = &samples.Digest{1}
			}
			run.Add(last.Digest, last.T, last.F)
			want.Write(&last)
		}
		got.WriteRun(&run)
	}
	require.Equal(t, want.B, got.B)
}

// withIDs rewrites a batch as a leader does, and returns the numbers of the records that had digests, and what the result reads as.
func withIDs(batch []byte, quickly *int) (named []int, records []Record, err error) {
	idOf := func(d *samples.Digest) uint64 { return 1 + uint64(binary.LittleEndian.Uint32(d[6:])) }
	var w RecordWriter
	r := NewRecordReader(batch)
	for number := 0; len(r.in.B) > 0 && r.Err() == nil; {
		if digests := r.PeekPlain(); len(digests) > 0 && quickly != nil {
			var ids []uint64
			for i, d := range digests {
				ids, named = append(ids, idOf(d)), append(named, number+r.NumberOf(i))
			}
			number, *quickly = number+w.WriteWithIDs(r, ids), *quickly+len(ids)
		} else if record := new(Record); r.read(record) {
			if record.Digest != nil {
				record.ID, record.Digest, named = idOf(record.Digest), nil, append(named, number)
			}
			w.Write(record)
			number++
		}
	}
	again := NewRecordReader(w.B)
	for some := again.Next(); len(some) > 0; some = again.Next() {
		for _, record := range some {
			record.Labels, record.F = binary.LittleEndian.AppendUint64([]byte(string(record.Labels)), math.Float64bits(record.F)), 0 // so that NaNs compare
			records = append(records, record)
		}
	}
	return named, records, r.Err()
}

func TestPlainRecordsGetTheirIDsAsAnyOthersDo(t *testing.T) {
	random, quickly := rand.New(rand.NewPCG(5, 6)), 0
	for round := range 300 {
		var w RecordWriter
		var last Record
		for range 1 + random.IntN(600) {
			switch last = randomPlain(random, last); random.IntN(1 + round*5) {
			case 0:
				last.Sender = 7
			case 1:
				last.Histogram = []byte("buckets")
			case 2:
				last.Labels = []byte("key")
			}
			w.Write(&last)
		}
		for range round % 3 { // and so must they on bytes that no writer made
			w.B[random.IntN(len(w.B))] = byte(random.Uint32())
		}
		wantNamed, want, wantErr := withIDs(w.B, nil)
		named, got, err := withIDs(w.B, &quickly)
		require.Equal(t, wantErr, err)
		require.Equal(t, wantNamed, named)
		require.Equal(t, want, got)
	}
	require.Greater(t, quickly, 20_000)
}
