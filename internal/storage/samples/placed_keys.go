package samples

import (
	"strings"
	"unsafe"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

// A KeyPlacer is PlacedOf for one key after another. New series come a target at a time, so
// it hashes only the labels that the key before did not have in the same place. The zero value is ready to use.
type KeyPlacer struct{ last []placedPair }

type placedPair struct {
	encoded, name, value string
	hash                 topology.Hash
}

// Of takes a valid key, which must not change while the KeyPlacer is in use.
func (p *KeyPlacer) Of(key []byte) (placed Placed) {
	for n, rest := 0, unsafe.String(unsafe.SliceData(key), len(key)); rest != ""; n++ {
		if n == len(p.last) {
			p.last = append(p.last, placedPair{})
		}
		pair := &p.last[n]
		if pair.encoded == "" || !strings.HasPrefix(rest, pair.encoded) {
			name, value, after := index.CutPair(rest)
			*pair = placedPair{rest[:len(rest)-len(after)], name, value, topology.HashName(name).With(value)}
		}
		setPlacing(&placed.Key, pair.name, pair.value)
		placed.Hash, rest = placed.Hash+pair.hash, rest[len(pair.encoded):]
	}
	return placed
}
