package index

import (
	"crypto/sha256"
	"encoding/binary"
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
	laneBytes = 1024 // the most of one key, with SHA-256's padding
	// fewLanes are hashed sooner one by one.
	fewLanes = 3
	// leastPadding is the byte 0x80, and the key's length.
	leastPadding = 1 + 8
)

// A Digester is DigestOf for many keys. One hash is a chain of steps that wait for each other, so on a processor with
// AVX-512 it runs sixteen side by side. The zero value is ready to use. It is large, so it should be reused.
type Digester struct {
	padded [lanes][laneBytes]byte
	blocks [lanes]uint32 // of 64 bytes, in each of padded
	sizes  [lanes]int    // of the keys
	into   [lanes]*Digest
	used   int
}

// Add has into set to the digest of key by the end of the next Flush. It does not keep key.
func (d *Digester) Add(key []byte, into *Digest) {
	if !hasLanes || len(key)+leastPadding > laneBytes {
		*into = DigestOf(key)
		return
	}
	blocks := (len(key) + leastPadding + sha256.BlockSize - 1) / sha256.BlockSize
	padded := d.padded[d.used][:blocks*sha256.BlockSize]
	clear(padded[copy(padded, key):])
	padded[len(key)] = 0x80
	binary.BigEndian.PutUint64(padded[len(padded)-8:], 8*uint64(len(key)))
	d.blocks[d.used], d.sizes[d.used], d.into[d.used] = uint32(blocks), len(key), into
	if d.used++; d.used == lanes {
		d.Flush()
	}
}

// Flush sets the digests of the keys that have been added.
func (d *Digester) Flush() {
	if d.used <= fewLanes {
		for i, into := range d.into[:d.used] {
			*into = DigestOf(d.padded[i][:d.sizes[i]])
		}
	} else {
		var state [8][lanes]uint32
		clear(d.blocks[d.used:])
		hashLanes(&state, &d.padded, &d.blocks)
		for i, into := range d.into[:d.used] {
			for word := range len(into) / 4 {
				binary.BigEndian.PutUint32(into[4*word:], state[word][i])
			}
		}
	}
	d.into, d.used = [lanes]*Digest{}, 0
}
