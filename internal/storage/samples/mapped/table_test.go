package mapped

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

// flipByte inverts a byte of an open file.
func flipByte(t *testing.T, f *File, at int) {
	fd, err := os.OpenFile(f.Path(), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer fd.Close()
	_, err = fd.WriteAt([]byte{^f.all[at]}, int64(at))
	require.NoError(t, err)
}

func itemAt(table *Table[uint64], i int) (v uint64, err error) {
	defer Catch(debug.SetPanicOnFault(true), &err)
	return table.At(i), nil
}

func TestATableVerifiesTheLinesThatItReadsAndNoOthers(t *testing.T) {
	const perLine = lineSize / 8
	rng, want := rand.New(rand.NewPCG(1, 2)), make([]uint64, 3*perLine+2) // the last line is short
	for i := range want {
		want[i] = rng.Uint64()
	}
	w := Create(filepath.Join(t.TempDir(), "f"), "test 1")
	w.EndSection(Cast[byte](want))
	w.AppendLineSums(Cast[byte](want))
	w.EndSection(nil)
	require.NoError(t, w.Finish())
	f, err := Open(w.Path(), "test 1", 2)
	require.NoError(t, err)
	defer f.Release()

	size := len(f.Section(0))
	for at := range size + len(f.Section(1)) {
		damaged := at / lineSize
		if at >= size {
			damaged = (at - size) / 4
		}
		flipByte(t, f, at)
		require.False(t, f.HasLineSums(f.Section(0), new(f.Section(1))))
		table := TableOf[uint64](new(Lease).Use(f), 0, new(f.Section(1)))
		for _, i := range append(rng.Perm(len(want)), rng.Perm(len(want))...) {
			if got, err := itemAt(&table, i); i/perLine == damaged {
				require.ErrorAs(t, err, new(*CorruptError), "byte %d, item %d", at, i)
			} else {
				require.NoError(t, err)
				require.Equal(t, want[i], got)
			}
		}
		require.Error(t, table.use.lease.Err())
		flipByte(t, f, at)
	}
	require.True(t, f.HasLineSums(f.Section(0), new(f.Section(1))))
}

func TestCopyLineAgreesWithItsPlainTwin(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for range 100 {
		var src [lineSize]byte
		var got, want line
		_, _ = random.Read(src[:])
		sum := uint32(random.Uint64())
		require.Equal(t, copyLinePlain(&want, &src, sum), copyLine(&got, &src, sum))
		require.Equal(t, want, got)
		require.Equal(t, src[:], Cast[byte](got[:]))
	}
}

// Every byte of a run counts, and so does every checksum for Verify. But a short read pays for 1 KiB at most on each side.
func TestAReadVerifiesAllOfItsBytesAndFewOthers(t *testing.T) {
	const from, to, near = 5000, 5000 + 2*runSize, 1 << 10
	path := filepath.Join(t.TempDir(), "f")
	require.NoError(t, Write(path, "test 1", make([]byte, 4*runSize)))
	f, err := Open(path, "test 1", 1)
	require.NoError(t, err)
	defer f.Release()
	for at := 0; at < 4*runSize; at += 97 {
		flipByte(t, f, at)
		if err := check(f, f.Section(0)[from:to]); from <= at && at < to {
			require.ErrorAs(t, err, new(*CorruptError), "byte %d", at)
		} else if at < from-near || at >= to+near {
			require.NoError(t, err, "byte %d", at)
		}
		flipByte(t, f, at)
	}
	for i := range f.sums {
		at := int(f.offset(f.sums)) + i
		flipByte(t, f, at)
		require.ErrorAs(t, f.Verify(), new(*CorruptError), "byte %d of the checksums", i)
		flipByte(t, f, at)
	}
}

func TestATableBelievesNoLineOfAnotherFile(t *testing.T) {
	dir := t.TempDir()
	for i, name := range []string{"a", "b"} {
		w, table := Create(filepath.Join(dir, name), "test 1"), []byte{byte(i)}
		w.EndSection(table)
		w.AppendLineSums(table)
		w.EndSection(nil)
		require.NoError(t, w.Finish())
	}
	require.NoError(t, os.Rename(filepath.Join(dir, "a"), filepath.Join(dir, "b")))
	f, err := Open(filepath.Join(dir, "b"), "test 1", 2)
	require.NoError(t, err)
	defer f.Release()
	table := TableOf[byte](new(Lease).Use(f), 0, new(f.Section(1)))
	require.Panics(t, func() { table.At(0) })
}
