package mapped

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSectionsComeBack(t *testing.T) {
	path := filepath.Join(t.TempDir(), "f")
	sections := [][]byte{[]byte("odd"), {}, bytes.Repeat([]byte("0123456"), bufferSize), []byte("end")}
	require.NoError(t, Write(path, "test 1", sections...))
	f, err := Open(path, "test 1", len(sections))
	require.NoError(t, err)
	defer f.Release()
	for i, want := range sections {
		require.NoError(t, new(Audit).Use(f).Check(f.Section(i)))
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
	require.ErrorAs(t, new(Audit).Use(f).Check(f.Section(0)), new(*CorruptError))
	require.ErrorAs(t, f.readTrailer(), new(*CorruptError))
}

func TestCheckIsLazyAndVerifyIsNot(t *testing.T) {
	path := filepath.Join(t.TempDir(), "f")
	require.NoError(t, Write(path, "test 1", make([]byte, 3*pageSize)))
	f, err := Open(path, "test 1", 1)
	require.NoError(t, err)
	defer f.Release()
	data := f.Section(0)
	require.NoError(t, new(Audit).Use(f).Check(data[:pageSize]))

	fd, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer fd.Close()
	for _, at := range []int64{0, 2 * pageSize} {
		_, err = fd.WriteAt([]byte{1}, at)
		require.NoError(t, err)
	}
	require.NoError(t, new(Audit).Use(f).Check(data[pageSize:2*pageSize]))
	require.Error(t, new(Audit).Use(f).Check(data[2*pageSize-1:][:2]))
	require.ErrorContains(t, f.Verify(), "byte 0")
	require.Error(t, new(Audit).Use(f).Check(data[:1]), "no check outlasts its read")
}

func TestAnotherVersionIsNotCorruption(t *testing.T) {
	path := filepath.Join(t.TempDir(), "f")
	require.NoError(t, Write(path, "test 2", nil))
	_, err := Read(path, "test 1")
	require.ErrorContains(t, err, `has format "test 2"`)
	require.NotErrorAs(t, err, new(*CorruptError))
}
