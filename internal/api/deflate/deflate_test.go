package deflate

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Go's decoder takes some incomplete codes that zlib does not.
func TestTheCodesAreComplete(t *testing.T) {
	for _, lengths := range [][]int{literalLengths, distanceLengths} {
		space := 0
		for _, length := range lengths {
			space += 1 << 15 >> length
		}
		require.Equal(t, 1<<15, space)
	}
}

func gunzip(t *testing.T, stream io.Reader) []byte {
	r, err := gzip.NewReader(stream)
	require.NoError(t, err)
	text, err := io.ReadAll(r)
	require.NoError(t, err)
	return text
}

// appendAny appends n bytes: a copy of earlier ones, narrow ones, or any.
func appendAny(r *rand.Rand, text []byte, n int) []byte {
	kind, distance := r.IntN(3), min(len(text), []int{1 + r.IntN(300), 1 + r.IntN(window), window, window + 1}[r.IntN(4)])
	for range n {
		switch {
		case kind == 0 && distance > 0:
			text = append(text, text[len(text)-distance])
		case kind == 1 && r.IntN(50) > 0:
			text = append(text, narrow[r.IntN(len(narrow))])
		default:
			text = append(text, byte(r.Uint32()))
		}
	}
	return text
}

func TestAnyTextAndRecordsComeBack(t *testing.T) {
	z := new(Writer)
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 0))
		var stream bytes.Buffer
		var want []byte
		z.Reset(&stream)
		for range r.IntN(4) {
			var piece []byte
			for range r.IntN(20) {
				piece = appendAny(r, piece, r.IntN(1<<r.IntN(17)))
				bounds, before := []int32{int32(len(piece))}, []byte(nil)
				for range r.IntN(1 << r.IntN(11)) {
					from, length := len(piece), 1+r.IntN(longestRecord)
					piece = append(piece, before[:min(r.IntN(20), length, len(before))]...)
					piece = appendAny(r, piece, from+length-len(piece))
					bounds, before = append(bounds, int32(len(piece))), piece[from:]
				}
				piece = slices.Grow(piece, Overread)
				z.Records(piece, bounds)
			}
			_, err := z.Write(piece)
			require.NoError(t, err)
			want = append(want, piece...)
		}
		require.NoError(t, z.Close())
		require.True(t, bytes.Equal(want, gunzip(t, &stream)), "seed %d", seed)
	}
}

func TestAStreamThatHasFailedLeavesNothingToTheNext(t *testing.T) {
	z, full := new(Writer), errors.New("full")
	r, w := io.Pipe()
	r.CloseWithError(full)
	z.Reset(w)
	noise := make([]byte, 4*bufferBytes)
	rand.NewChaCha8([32]byte{}).Read(noise)
	_, err := z.Write(noise)
	require.ErrorIs(t, err, full)
	z.Records(noise, []int32{100, 110, 120})

	var stream bytes.Buffer
	z.Reset(&stream)
	z.Write(noise)
	require.NoError(t, z.Close())
	require.True(t, bytes.Equal(noise, gunzip(t, &stream)))
}
