package index

import (
	"crypto/sha256"
	"encoding/binary"
	"unsafe"
)

// A Digest stands for a key: it is the first 160 bits of the key's SHA-256. Two keys
// are taken to be equal if their digests are. To make any two collide, even two
// of their own choosing, a sender would have to compute about 2^80 hashes.
type Digest [20]byte

// DigestOf returns the digest of a key.
func DigestOf(key []byte) Digest {
	sum := sha256.Sum256(key)
	return Digest(sum[:])
}

// hash is the part of a digest that a segment's hash table goes by.
func (d *Digest) hash() uint64 { return binary.LittleEndian.Uint64(d[:]) }

const (
	lanes     = 16   // keys that are hashed at once
	laneBytes = 1024 // A longer key is hashed by itself, since the others would wait for it.
	// fewLanes are hashed sooner one by one.
	fewLanes = 3
)

// A Digester is DigestOf for many keys. One hash is a chain of steps that wait for each other, so on a processor with
// AVX-512 it runs sixteen side by side. The zero value is ready to use.
type Digester struct {
	keys  [lanes]*byte
	sizes [lanes]uint32
	into  [lanes]*Digest
	used  int
}

// Add has into set to the digest of key by the end of the next Flush. The key must not change until then.
func (d *Digester) Add(key []byte, into *Digest) {
	if !hasLanes || len(key) > laneBytes {
		*into = DigestOf(key)
		return
	}
	d.keys[d.used], d.sizes[d.used], d.into[d.used] = unsafe.SliceData(key), uint32(len(key)), into
	if d.used++; d.used == lanes {
		d.Flush()
	}
}

// Flush sets the digests of the keys that have been added.
func (d *Digester) Flush() {
	if d.used <= fewLanes {
		for i, into := range d.into[:d.used] {
			*into = DigestOf(unsafe.Slice(d.keys[i], d.sizes[i]))
		}
	} else {
		var state [8][lanes]uint32
		for i := d.used; i < lanes; i++ { // The processor is slow to load from nil, even if it is to load nothing.
			d.keys[i] = d.keys[0]
		}
		hashLanes(&state, &d.keys, &d.sizes)
		for i, into := range d.into[:d.used] {
			binary.BigEndian.PutUint64(into[0:], uint64(state[0][i])<<32|uint64(state[1][i]))
			binary.BigEndian.PutUint64(into[8:], uint64(state[2][i])<<32|uint64(state[3][i]))
			binary.BigEndian.PutUint32(into[16:], state[4][i])
		}
	}
	*d = Digester{}
}
