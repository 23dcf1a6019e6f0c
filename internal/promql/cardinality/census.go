package cardinality

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"
)

// A Census says which values of one label some series of one shard have. It is words of four bytes, the most significant
// first: the shard, whether the values are too many to list, and otherwise their hashes in order.
type Census string

const (
	censusHead   = 2 // words
	censusValues = 1024
)

// CensusHash is what stands for a value in a Census.
func CensusHash(value string) uint32 { return uint32(xxhash.Sum64String(value)) }

// WellFormed must hold before any other method is called.
func (c Census) WellFormed() bool { return len(c)%4 == 0 && len(c)/4 >= censusHead }

func (c Census) word(i int) uint32 { return binary.BigEndian.Uint32([]byte(c[4*i : 4*i+4])) }

// Shard returns the shard that c is about.
func (c Census) Shard() int { return int(c.word(0)) }

// MayHave is false only if no series has a value with this hash.
func (c Census) MayHave(hash uint32) bool {
	n := len(c)/4 - censusHead
	i := sort.Search(n, func(i int) bool { return c.word(censusHead+i) >= hash })
	return c.word(1) != 0 || i < n && c.word(censusHead+i) == hash
}

// A CensusWriter makes a Census.
type CensusWriter struct{ hashes []uint32 }

// Add reports whether the values are still few enough to list.
func (w *CensusWriter) Add(value string) bool {
	w.hashes = append(w.hashes, CensusHash(value))
	return len(w.hashes) <= censusValues
}

// Record returns the bytes of the Census.
func (w *CensusWriter) Record(shard int) []byte {
	record := binary.BigEndian.AppendUint32(nil, uint32(shard))
	if len(w.hashes) > censusValues {
		return binary.BigEndian.AppendUint32(record, 1)
	}
	record = binary.BigEndian.AppendUint32(record, 0)
	slices.Sort(w.hashes)
	for _, hash := range w.hashes {
		record = binary.BigEndian.AppendUint32(record, hash)
	}
	return record
}
