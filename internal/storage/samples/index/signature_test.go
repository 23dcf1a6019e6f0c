package index

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestSkipStopsAtEveryMatchAndAtFewOthers(t *testing.T) {
	const parts, each, jobs = 5, 700, 100
	r := NewRecent(0)
	for id := range ID(parts * each) {
		if id%each == 0 {
			next := NewRecent(id)
			next.After(r)
			r = next
		}
		key := AppendKey(nil, labels.FromStrings("__name__", "m", "instance", fmt.Sprint(id), "job", fmt.Sprint(id%jobs)))
		r.Add(key, DigestOf(key))
	}
	const oldest, end = (parts-1)*each - inheritedSignatures, parts * each
	stops := 0
	for job := range ID(jobs) {
		var wanted Signature
		wanted.Require(labels.MustNewMatcher(labels.MatchEqual, "job", fmt.Sprint(job)))
		wanted.Require(labels.MustNewMatcher(labels.MatchEqual, "absent", ""))
		wanted.Require(labels.MustNewMatcher(labels.MatchNotEqual, "job", "other"))
		require.EqualValues(t, oldest-1, r.Skip(wanted, oldest-1, end), "nothing is known of older series")
		require.EqualValues(t, end, r.Skip(wanted, end, end+1), "nor of newer ones")
		for from := ID(oldest); from < end; stops++ {
			stop := r.Skip(wanted, from, end)
			for ; from < stop; from++ {
				require.False(t, from%jobs == job)
			}
			from++
		}
	}
	require.Less(t, stops, 2*(end-oldest))

	gap := NewRecent(end + 1)
	gap.After(r)
	require.EqualValues(t, end-1, gap.Skip(Signature{1<<64 - 1}, end-1, end))
}
