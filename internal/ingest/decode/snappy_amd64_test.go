package decode

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/snappy"
	"github.com/stretchr/testify/require"
)

// decompressesAlike reports whether the loop takes a body. If so, the library must make the same of it.
func decompressesAlike(t *testing.T, body []byte) bool {
	size, n := binary.Uvarint(body)
	if !hasAVX512 {
		t.Skip("this processor leaves all to the library")
	} else if n <= 0 || size > 1<<20 {
		return false
	}
	const stale = 0xa5 // as another request might have left
	room := bytes.Repeat([]byte{stale}, 2*snappySlack+int(size)+snappySlack)
	message := room[snappySlack:][:size]
	took := decompressAVX512(message, append(bytes.Clone(body), room[:snappySlack]...)[n:len(body)], &elements)
	require.Equal(t, 2*snappySlack, bytes.Count(room[:snappySlack], []byte{stale})+bytes.Count(room[len(room)-snappySlack:], []byte{stale}))
	if took {
		want, err := s2.Decode(nil, append(binary.AppendUvarint(nil, size), body[n:]...))
		require.NoError(t, err)
		require.True(t, bytes.Equal(want, message))
	}
	return took
}

func someBody(random *rand.Rand) []byte {
	text := []byte{1}
	for range random.IntN(200) {
		from := len(text) - 1 - random.IntN(min(len(text), pick(random, 3, 70, 3000, 60_000)))
		isCopy := random.IntN(2) == 0
		for i := range random.IntN(pick(random, 8, 70, 400)) {
			if isCopy {
				text = append(text, text[from+i])
			} else {
				text = append(text, byte(random.Uint32()))
			}
		}
	}
	return snappy.Encode(nil, text)
}

func TestTheLoopDecompressesAsTheLibraryDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 863))
	for range 300 {
		body := someBody(random)
		require.True(t, decompressesAlike(t, body))
		require.False(t, decompressesAlike(t, body[:len(body)-1]))
		for range 10 {
			damaged := bytes.Clone(body)
			damaged[random.IntN(len(body))] = pick(random, 0, 0xff, byte(random.Uint32()))
			decompressesAlike(t, damaged)
		}
	}
	require.True(t, decompressesAlike(t, []byte{4, 0, 'a', 2<<2 | 3, 1, 0, 0, 0}), "an offset of four bytes")
	require.False(t, decompressesAlike(t, []byte{4, 0, 'a', 2<<2 | 3, 1, 0, 0, 1}))
	require.False(t, decompressesAlike(t, []byte{5, 0, 'a', 1, 0}), "a copy from offset 0")
	require.False(t, decompressesAlike(t, []byte{5, 0, 'a', 1, 2}), "a copy from before the message")
}

func FuzzDecompress(f *testing.F) {
	f.Add(snappy.Encode(nil, bytes.Repeat([]byte("a label, and then another label of the same series, which is longer"), 3)))
	f.Fuzz(func(t *testing.T, body []byte) { decompressesAlike(t, body) })
}
