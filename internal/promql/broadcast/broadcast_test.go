package broadcast

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

var onPod = &parser.VectorMatching{On: true, MatchingLabels: []string{"pod"}, Include: []string{"team"}}

// owner returns a row of 1,000 steps that is 1 from one step up to another.
func owner(pod int, team string, from, to int) []byte {
	row := steps.Row{Labels: labels.FromStrings("pod", fmt.Sprint(pod), "team", team, "node", "unread"), Floats: steps.Blank(1000)}
	copy(row.Floats[from:to], slices.Repeat([]float64{1}, to-from))
	return AppendRow(nil, onPod, row)
}

func signatureOf(pod int) []byte {
	return Signature(nil, onPod, labels.FromStrings("pod", fmt.Sprint(pod), "code", "200"))
}

func matches(s *BuildSide, pod int) (found []string) {
	for row := range s.Match(signatureOf(pod)) {
		b := labels.NewBuilder(labels.EmptyLabels())
		row.Include(onPod, b)
		for run := range row.Runs(math.MaxInt) {
			found = append(found, fmt.Sprint(b.Labels(), " ", run.From, run.To, run.Float))
		}
	}
	return found
}

func unpack(b []byte) (*BuildSide, error) {
	return Decode(wire.NewDecoder(b)).Unpack(func(bytes int) error {
		if bytes > 1<<20 {
			return errors.New("too large")
		}
		return nil
	})
}

func TestASideIsSmallAndFindsEveryRow(t *testing.T) {
	var rows [][]byte
	for pod := range 500 {
		rows = append(rows, owner(pod, "red", 0, 1+pod), owner(pod, "blue", 1+pod, 1000))
	}
	var e wire.Encoder
	New(rows...).Pack().Encode(&e)
	require.Less(t, len(e.B), 15*len(rows))

	side, err := unpack(e.B)
	require.NoError(t, err)
	for pod := range 500 {
		require.ElementsMatch(t, []string{fmt.Sprintf(`{team="red"} 0 %d 1`, 1+pod), fmt.Sprintf(`{team="blue"} %d 1000 1`, 1+pod)}, matches(side, pod))
	}
	require.Empty(t, matches(side, 500))
	require.Nil(t, side.Conflicts(1000))

	narrowed := side.Narrow([]uint32{Hash(signatureOf(7))})
	require.Equal(t, matches(side, 7), matches(narrowed, 7))
	require.Less(t, narrowed.Size(), side.Size()/50)
}

func TestConflictsAreTheStepsThatTwoRowsShare(t *testing.T) {
	side := New(owner(1, "red", 0, 3), owner(2, "red", 0, 5), owner(1, "blue", 2, 4))
	require.Equal(t, []bool{false, false, true, false, false}, side.Conflicts(5))
}

// Short words of few letters are often one another's prefixes, and often equal.
func TestMatchFindsWhatAMapWould(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		word := func() []byte {
			b := make([]byte, r.IntN(1+int(seed%24)))
			for i := range b {
				b[i] = []byte{0, 0, 0, 'a', 0xff}[r.IntN(5)]
			}
			return b
		}
		var rows [][]byte
		want := map[string][]string{}
		for range r.IntN(300) {
			signature, included := word(), fmt.Sprint(r.IntN(5))
			var e wire.Encoder
			e.Bytes(signature)
			e.String(included)
			e.Bytes(nil)
			rows, want[string(signature)] = append(rows, e.B), append(want[string(signature)], included)
		}
		side := New(rows...)
		r.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
		require.Equal(t, side, New(rows...))

		signatures := slices.Collect(maps.Keys(want))
		for range 300 {
			signatures = append(signatures, string(word()))
		}
		for _, signature := range signatures {
			var got []string
			for row := range side.Match([]byte(signature)) {
				got = append(got, string(row.Included))
			}
			require.ElementsMatch(t, want[signature], got, "seed %d, signature %q", seed, signature)
		}
	}
}

func TestUnpackReservesOnceAndBeforeItAllocates(t *testing.T) {
	var rows [][]byte
	for pod := range 5000 {
		rows = append(rows, owner(pod, "red", 0, 1))
	}
	side, reserved := New(rows...), 0
	packed := side.Pack()
	require.Less(t, packed.Size(), int64(len(rows)))
	for range 2 {
		_, err := packed.Unpack(func(bytes int) error { reserved += bytes; return nil })
		require.NoError(t, err)
	}
	require.InDelta(t, side.Size(), reserved, 64)

	_, err := side.Pack().Unpack(func(int) error { return errors.New("no room") })
	require.EqualError(t, err, "no room")

	understated := side.Pack()
	understated.plain /= 2
	_, err = understated.Unpack(func(int) error { return nil })
	require.Error(t, err)
}

func FuzzMatchNeverPanics(f *testing.F) {
	for _, pods := range []int{1, 40, 2000} {
		var rows [][]byte
		for pod := range pods {
			rows = append(rows, owner(pod, "red", 0, 3))
		}
		var e wire.Encoder
		New(rows...).Pack().Encode(&e)
		f.Add(e.B)
	}
	f.Fuzz(func(_ *testing.T, b []byte) {
		if side, err := unpack(b); err == nil {
			matches(side, 1)
		}
	})
}
