package chunk

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// Each reader must agree with plain arithmetic at every width and stride, and so must the portable twins of those that use vectors here.
func TestAPatchedListGivesBackItsItems(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for round := range 1300 {
		xs, base, oneIn := make([]int64, 1+rng.IntN(400)), int64(rng.Uint64())>>rng.IntN(64), 1+rng.IntN(300)
		for i := range xs {
			if xs[i] = base + int64(rng.Uint64()&lowBits[round%65]); rng.IntN(oneIn) == 0 {
				xs[i] = int64(rng.Uint64()) >> rng.IntN(64)
			}
		}
		var e patchedEncoder
		data, header := e.append(make([]byte, unsafe.Sizeof(patched{})), 0, slices.Clone(xs), []int64{base, math.MinInt64}[round%2], 48)
		data = append(data, bytes.Repeat([]byte{0xff}, Slack)...)
		p := (*patched)(unsafe.Pointer(&data[0]))
		*p = header
		items := p.items()

		from := rng.IntN(len(xs))
		want := xs[from : from+1+rng.IntN(len(xs)-from)]
		got, twin, totals, total := make([]int64, len(want)), make([]int64, len(want)), make([]int64, len(want)), int64(7)
		for i, x := range want {
			total += x
			totals[i], got[i] = total, p.at(from+i)
		}
		require.Equal(t, want, got)
		require.Equal(t, total-7, p.sum(from, from+len(want)))
		require.Equal(t, items.sumPortable(from, from+len(want)), items.sum(from, from+len(want)))
		p.accumulate(from, 7, got)
		require.Equal(t, totals, got)
		p.unpack(from, got)
		require.Equal(t, want, got)
		items.unpack(from, base, got)
		items.unpackPortable(from, base, twin)
		require.Equal(t, twin, got)
		items.accumulate(from, base, 7, got)
		items.accumulatePortable(from, base, 7, twin)
		require.Equal(t, twin, got)

		every, sign := 1+rng.IntN(1<<rng.IntN(5)), int32(1-2*rng.IntN(2))
		n := (len(want) + every - 1) / every
		sums, added, twinAdded := make([]int32, n+wideLanes), roomy32(nil, n), make([]int32, n)
		for i := range added {
			sums[i], added[i] = sign*int32(want[i*every])+int32(i), int32(i)
		}
		p.addEvery(added, from, every, sign)
		require.Equal(t, sums, added[:n+wideLanes])
		copy(twinAdded, added)
		items.addEvery(added, from, every, 5, sign)
		items.addEveryPortable(twinAdded, from, every, 5, sign)
		require.Equal(t, twinAdded, added)
	}
}
