package broadcast

import (
	"fmt"
	"math"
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

func TestASideIsSmallAndFindsEveryRow(t *testing.T) {
	var rows [][]byte
	for pod := range 500 {
		rows = append(rows, owner(pod, "red", 0, 1+pod), owner(pod, "blue", 1+pod, 1000))
	}
	var e wire.Encoder
	New(rows...).Encode(&e)
	require.Less(t, len(e.B), 25*len(rows))

	side := Decode(wire.NewDecoder(e.B))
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

func FuzzMatchNeverPanics(f *testing.F) {
	var e wire.Encoder
	New(owner(1, "red", 0, 3)).Encode(&e)
	f.Add(e.B)
	f.Fuzz(func(_ *testing.T, b []byte) {
		d := wire.NewDecoder(b)
		if side := Decode(d); d.Err() == nil {
			matches(side, 1)
		}
	})
}
