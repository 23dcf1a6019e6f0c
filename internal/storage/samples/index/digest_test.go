package index

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDigesterAgreesWithDigestOf(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	r := rand.New(source)
	var d Digester
	for range 4 {
		sizes := r.Perm(laneBytes + 100)
		want, got := make([]Digest, len(sizes)), make([]Digest, len(sizes))
		for i, size := range sizes {
			key := make([]byte, size+64)
			_, _ = source.Read(key)
			key = key[:size] // What follows it must not count.
			want[i] = DigestOf(key)
			d.Add(key, &got[i])
			if r.IntN(lanes) == 0 {
				d.Flush()
			}
		}
		d.Flush()
		require.Equal(t, want, got)
	}
}

func BenchmarkDigest(b *testing.B) {
	key, digest := make([]byte, 200), new(Digest)
	b.Run("alone", func(b *testing.B) {
		for b.Loop() {
			*digest = DigestOf(key)
		}
	})
	b.Run("together", func(b *testing.B) {
		var d Digester
		for b.Loop() {
			d.Add(key, digest)
		}
	})
}
