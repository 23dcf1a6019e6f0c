package index

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

func TestSharedKeyAgreesWithComparingLabels(t *testing.T) {
	r := rand.New(rand.NewPCG(5, 6))
	const perPart = 200
	var all []labels.Labels
	next := func() []byte {
		b := labels.NewBuilder(labels.FromStrings("unique", fmt.Sprint(len(all))))
		for _, odds := range []int{3, 10, 100} {
			b.Set(fmt.Sprint("mostly", odds), []string{"", "rare", "usual"}[min(r.IntN(odds), 2)])
		}
		all = append(all, b.Labels())
		return AppendKey(nil, b.Labels())
	}
	var x Index
	for range 2 {
		var b Builder
		for range perPart {
			id := ID(len(all))
			b.Add(id, next())
		}
		path := filepath.Join(t.TempDir(), "index")
		require.NoError(t, b.Write(path))
		f, err := OpenSegment(path)
		require.NoError(t, err)
		t.Cleanup(f.Release)
		x = append(x, f.Read(new(mapped.Lease)))
	}
	recent := NewRecent(ID(len(all)))
	for range perPart {
		key := next()
		recent.Add(key, DigestOf(key))
	}
	x = append(x, recent)

	for range 2000 {
		ids := make([]ID, 1+r.IntN(1<<r.IntN(7)))
		for i := range ids {
			ids[i] = ID(r.IntN(len(all)))
		}
		want := all[ids[0]].Map()
		for _, id := range ids {
			maps.DeleteFunc(want, func(name, value string) bool { return all[id].Get(name) != value })
		}
		require.Equal(t, want, KeyLabels(x.SharedKey(ids)).Map(), "series %v", ids)
	}
}
