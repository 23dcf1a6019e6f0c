package mapped

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// check reads a part of a section.
func check(f *File, b []byte) (err error) {
	defer Catch(debug.SetPanicOnFault(true), &err)
	new(Window).Copy(new(Lease).Use(f), b, 0)
	return nil
}

// With one set of copies, nearly every read evicts a sector that an earlier one has given out.
func TestCopiesAgreeWithTheFile(t *testing.T) {
	defer LimitCopies(LimitCopies(0))
	rng, want := rand.New(rand.NewPCG(1, 2)), make([][3]uint32, 5000) // which straddle sectors
	for i := range want {
		want[i] = [3]uint32{rng.Uint32(), rng.Uint32(), rng.Uint32()}
	}
	path := filepath.Join(t.TempDir(), "f")
	require.NoError(t, Write(path, "test 1", []byte("odd"), Cast[byte](want)))
	f, err := Open(path, "test 1", 2)
	require.NoError(t, err)
	defer f.Release()
	u := new(Lease).Use(f)
	a := ArrayOf[[3]uint32](u, 1)
	var w Window
	var from int
	for turn := range uint64(3000) {
		var checks []func()
		for range 1 + rng.IntN(4) {
			if from = (from + rng.IntN(20)) % len(want); rng.IntN(8) == 0 {
				from = rng.IntN(len(want))
			}
			part := want[from:min(from+1+rng.IntN(1<<rng.IntN(11)), len(want))]
			slice, run, copied := a.Slice(from, from+len(part)), a.Run(from, from+len(part)), w.Copy(u, f.Section(1)[12*from:][:12*len(part)], turn)
			require.Equal(t, part[0], a.At(from))
			require.GreaterOrEqual(t, cap(copied)-len(copied), windowSlack)
			checks = append(checks, func() {
				require.True(t, slices.Equal(part, slice) && len(run) > 0 && slices.Equal(part[:len(run)], run) && bytes.Equal(Cast[byte](part), copied))
			})
			from = min(from+len(part), len(want)-1)
		}
		for _, check := range checks {
			check()
		}
	}
	require.Less(t, w.Size(), 128<<10, "it holds only what one turn needs")
}

func TestSectionsComeBack(t *testing.T) {
	path := filepath.Join(t.TempDir(), "f")
	sections := [][]byte{[]byte("odd"), {}, bytes.Repeat([]byte("0123456"), bufferSize), []byte("end")}
	require.NoError(t, Write(path, "test 1", sections...))
	f, err := Open(path, "test 1", len(sections))
	require.NoError(t, err)
	defer f.Release()
	for i, want := range sections {
		require.NoError(t, check(f, f.Section(i)))
		require.Equal(t, want, f.Section(i))
	}
}

func TestEveryFlipAndTruncationIsCaught(t *testing.T) {
	path := filepath.Join(t.TempDir(), "f")
	require.NoError(t, Write(path, "test 1", []byte("some bytes")))
	good, err := os.ReadFile(path)
	require.NoError(t, err)
	for i := range good {
		flipped := slices.Clone(good)
		flipped[i] ^= 1 << (i % 8)
		for _, bad := range [][]byte{flipped, good[:i]} {
			require.NoError(t, os.WriteFile(path, bad, 0o644))
			_, err := Read(path, "test 1")
			require.ErrorAs(t, err, new(*CorruptError), "byte %d", i)
		}
	}
}

// A page past the end of a mapped file faults as one on a bad sector does.
func TestAnUnreadablePageIsCorruption(t *testing.T) {
	path := filepath.Join(t.TempDir(), "f")
	require.NoError(t, Write(path, "test 1", make([]byte, 3*pageSize)))
	f, err := Open(path, "test 1", 1)
	require.NoError(t, err)
	defer f.Release()
	require.NoError(t, os.Truncate(path, 0))
	require.ErrorAs(t, check(f, f.Section(0)), new(*CorruptError))
	require.ErrorAs(t, f.readTrailer(), new(*CorruptError))
}

func TestCheckIsLazyAndVerifyIsNot(t *testing.T) {
	path := filepath.Join(t.TempDir(), "f")
	require.NoError(t, Write(path, "test 1", make([]byte, 3*pageSize)))
	f, err := Open(path, "test 1", 1)
	require.NoError(t, err)
	defer f.Release()
	data := f.Section(0)
	require.NoError(t, check(f, data[:pageSize]))

	fd, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer fd.Close()
	for _, at := range []int64{0, 2 * pageSize} {
		_, err = fd.WriteAt([]byte{1}, at)
		require.NoError(t, err)
	}
	require.NoError(t, check(f, data[pageSize:2*pageSize]))
	require.Error(t, check(f, data[2*pageSize-1:][:2]))
	require.ErrorContains(t, f.Verify(), "byte 0")
	require.Error(t, check(f, data[:1]), "no check outlasts its read")
}

func TestAnotherVersionIsNotCorruption(t *testing.T) {
	path := filepath.Join(t.TempDir(), "f")
	require.NoError(t, Write(path, "test 2", nil))
	_, err := Read(path, "test 1")
	require.ErrorContains(t, err, `has format "test 2"`)
	require.NotErrorAs(t, err, new(*CorruptError))
}

func TestACheckerPassesOnlyWhatWasWritten(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for _, size := range []int{0, 1, sectorSize - slack, 3000, 300_000} {
		path := filepath.Join(t.TempDir(), "f")
		require.NoError(t, Write(path, "test 1", bytes.Repeat([]byte{7}, size)))
		whole, err := os.ReadFile(path)
		require.NoError(t, err)
		pass := func(b []byte) (err error) {
			c := NewChecker("f", int64(len(b)))
			for piece := range slices.Chunk(b, 1+rng.IntN(len(b))) {
				require.NoError(t, err, "only the last piece tells")
				_, err = c.Write(piece)
			}
			return err
		}
		for back := 1; back <= len(whole); back += 1 + back/100 {
			require.NoError(t, pass(whole))
			at, bit := len(whole)-back, byte(1)<<rng.IntN(8)
			whole[at] ^= bit
			require.ErrorAs(t, pass(whole), new(*CorruptError), "a flip in byte %d of %d", at, len(whole))
			whole[at] ^= bit
			require.Error(t, pass(whole[:max(at, 1)]), "cut short")
		}
	}
}
