package topology

import (
	"iter"
	"math/bits"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/tenant"
)

// Hashed reports whether a label goes into the hash that picks its series' shard. The labels that
// PromQL's matching ignores do not, and neither does a bucket's bound. So the two sides of a / b, and
// all buckets of a histogram, meet on one shard.
func Hashed(name string) bool {
	switch name {
	case "__name__", "__type__", "__unit__", "le":
		return false
	}
	return true
}

// A Hash sums a series' labels, in any order. Its zero value is ready to use.
// It decides where samples are stored, so it can never change.
type Hash uint64

// Add takes in one label. An empty value is the same as no label.
func (h *Hash) Add(name, value string) { *h += HashName(name).With(value) }

// HashOfPairs returns the Hash of some labels' names and values.
func HashOfPairs(pairs iter.Seq2[string, string]) (h Hash) {
	for name, value := range pairs {
		h.Add(name, value)
	}
	return h
}

// CopyLabel names the HA sender of a stored series: see package pairs. Like the tenant, it adds nothing to the hash,
// so all senders' copies of a series are in the shard that has that series without a sender.
const CopyLabel = "__fanout_copy__"

// A NameHash is a label name's part in a Hash. It is 0 for a name that is not Hashed, for CopyLabel, and for a series' tenant:
// stores rely on a series that shows no hashed label being in the first shard.
type NameHash uint64

// HashName lets a caller that meets a name with many values hash it once.
func HashName(name string) NameHash {
	if !Hashed(name) || name == tenant.StoredLabel || name == CopyLabel {
		return 0
	}
	return NameHash(xxhash.Sum64String(name) | 1)
}

// With returns the Hash of the one label with that name and a value.
func (n NameHash) With(value string) Hash {
	if n == 0 || value == "" {
		return 0
	}
	hi, lo := bits.Mul64(uint64(n), xxhash.Sum64String(value))
	return Hash(hi ^ lo)
}

// Shard returns the series' shard, in [0, shards).
func (h Hash) Shard(shards int) int {
	shard, _ := bits.Mul64(uint64(h), uint64(shards))
	return int(shard)
}

// ShardOf returns the shard of a series, in [0, shards). The write path computes the same faster, by
// hashing only the labels that differ from the series before, and tests compare it with this.
func ShardOf(series labels.Labels, shards int) int {
	var h Hash
	series.Range(func(l labels.Label) { h.Add(l.Name, l.Value) })
	return h.Shard(shards)
}
