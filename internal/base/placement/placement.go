// Package placement says where on the ring of hashes a job's series may be.
//
// Series with the same key and hash are kin. Kin live on one shard for life, splits aside: on the candidate that has any
// of them, or else on the newest.
package placement

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// NamespaceLabel is the label that a Key has beside the tenant and the job.
const NamespaceLabel = "namespace"

// A Key names the series that share a row. Series without a job have none, and are placed by their plain hash.
type Key struct{ Tenant, Job, Namespace string }

// An ID stands for a key wherever rows are kept, so that no label outlives the deletion of its series.
// Keys with the same ID share a row, which does no harm. It decides where samples are stored, so it can never change.
type ID struct{ Tenant, Job, Namespace uint64 }

func (k Key) ID() ID {
	return ID{xxhash.Sum64String(k.Tenant), xxhash.Sum64String(k.Job), xxhash.Sum64String(k.Namespace)}
}

// WholeJob returns an ID that no key has, and that stands for the keys of all the job's namespaces.
func (id ID) WholeJob() ID { return ID{Tenant: id.Tenant, Job: id.Job} }

// Compare orders IDs by tenant, then namespace, then job.
func (id ID) Compare(other ID) int {
	return cmp.Or(cmp.Compare(id.Tenant, other.Tenant), cmp.Compare(id.Namespace, other.Namespace), cmp.Compare(id.Job, other.Job))
}

// MostGenerations bounds a row. The planner gives the last one the whole ring.
const MostGenerations = 32

// A Row has the windows that a key has had, which are its generations, oldest first. A later version of a row only adds
// to them. A series' candidates are the shards that own its place in each. A Row is never modified.
type Row struct {
	ID      ID
	Windows []Window // at least one
	// Quota is how many active series the key may have before its writers ask for more room: see QuotaIn.
	// It only rises until the next generation. 0 is no quota.
	Quota int64
	// Day is when the planner chose the newest window, in days since 1970. It is 0 if a review may replace it at once.
	Day int32
}

// Generations is 0 for nil, which stands for a key without a row.
func (r *Row) Generations() int {
	if r == nil {
		return 0
	}
	return len(r.Windows)
}

// Newest returns the window of new series, which is the whole ring for nil.
func (r *Row) Newest() Window {
	if r == nil {
		return nil
	}
	return r.Windows[len(r.Windows)-1]
}

// Narrow reports whether new series go to less than the whole ring. A shard that has no room for them then refuses none, and
// has their writer ask for another window.
func (r *Row) Narrow() bool { return len(r.Newest()) > 0 }

// Follows reports whether r is a later version than other. Either may be nil.
func (r *Row) Follows(other *Row) bool {
	return r.Generations() > other.Generations() || r != nil && len(r.Windows) == other.Generations() && r.Quota > other.Quota
}

// Extends reports whether r begins with all the windows of other, as each of its later versions does.
func (r *Row) Extends(other *Row) bool {
	return other == nil || r.Generations() >= len(other.Windows) && slices.EqualFunc(r.Windows[:len(other.Windows)], other.Windows, slices.Equal)
}

// QuotaIn returns the part of the quota that falls to a shard with some hashes. It counts the series of all generations.
func (r *Row) QuotaIn(owned topology.Range) int64 {
	if !r.Narrow() || r.Quota == 0 {
		return math.MaxInt64
	}
	return int64(math.Ceil(float64(r.Quota) * r.Newest().PartIn(owned)))
}

// A Window is a part of the ring: ascending ranges that do not overlap. The empty window is the whole ring.
type Window []topology.Range

// Place spreads hashes evenly over the window. It decides where samples are stored, so it can never change.
func (w Window) Place(h topology.Hash) topology.Hash {
	var width uint64
	for _, r := range w {
		width += uint64(r.Last-r.First) + 1
	}
	if width == 0 { // which stands for 2^64
		return h
	}
	offset, _ := bits.Mul64(uint64(h), width)
	for offset > uint64(w[0].Last-w[0].First) {
		offset, w = offset-uint64(w[0].Last-w[0].First)-1, w[1:]
	}
	return w[0].First + topology.Hash(offset)
}

// Share returns the window's part of the ring.
func (w Window) Share() (share float64) {
	if len(w) == 0 {
		return 1
	}
	for _, r := range w {
		share += r.Share()
	}
	return share
}

// PartIn returns the part of the window that lies in a range.
func (w Window) PartIn(owned topology.Range) float64 {
	if len(w) == 0 {
		return owned.Share()
	}
	var share float64
	for _, r := range w {
		if both := (topology.Range{First: max(r.First, owned.First), Last: min(r.Last, owned.Last)}); both.First <= both.Last {
			share += both.Share()
		}
	}
	return share / w.Share()
}
