package samples

import (
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/storage/samples/index"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// Names reads the labels of series for the writer. Unlike a View it holds no head's memory, so it may stay open
// across Creates and Appends, though not across a Cut. Its methods panic on damage, so they are called under DB.Catch.
type Names struct {
	held  layout // only segments and recent
	lease mapped.Lease
	parts index.Index
}

// Names returns a reader, which the caller closes.
func (db *DB) Names() *Names {
	v := db.View()
	defer v.Close()
	n := &Names{held: layout{segments: v.segments, recent: v.recent}}
	n.held.each(resource.Retain)
	return n
}

func (n *Names) index() index.Index {
	if n.parts == nil {
		for _, s := range readSegments(n.held.segments, &n.lease) {
			n.parts = append(n.parts, s)
		}
		for _, r := range n.held.recent {
			n.parts = append(n.parts, r)
		}
	}
	return n.parts
}

// Label is View.Label.
func (n *Names) Label(name string) func(ID) string { return n.index().Label(name) }

// AppendKey appends a series' labels as they are stored.
func (n *Names) AppendKey(dst []byte, id ID) []byte { return n.index().AppendKey(dst, id) }

// Sums is index.Index.Sums.
func (n *Names) Sums(of func(name, value string) index.Sum) func(ID) index.Sum {
	return n.index().Sums(of)
}

// Shared returns the labels that all of some series have, with the same values.
func (n *Names) Shared(ids []ID) labels.Labels { return index.KeyLabels(n.index().SharedKey(ids)) }

func (n *Names) Close() {
	_ = n.lease.Close() // a read that failed has panicked with that error
	n.held.each(resource.Release)
}
