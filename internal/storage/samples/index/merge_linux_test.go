package index

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

// flipScratch changes the first bit of a working file in dir, and reports whether there are that many.
func flipScratch(t *testing.T, dir string, nth int) bool {
	maps, err := os.ReadFile("/proc/self/maps")
	require.NoError(t, err)
	for line := range strings.Lines(string(maps)) {
		if !strings.Contains(line, filepath.Join(dir, "scratch")) {
			continue
		}
		if nth--; nth >= 0 {
			continue
		}
		var address uintptr
		_, err := fmt.Sscanf(line, "%x-", &address)
		require.NoError(t, err)
		*(*byte)(unsafe.Add(nil, address)) ^= 1
		return true
	}
	return false
}

func TestAMisreadOfAWorkingFileGetsIntoNoSegment(t *testing.T) {
	const series = 4000
	recent := NewRecent(0)
	for i := range series {
		key := AppendKey(nil, labels.FromStrings("i", fmt.Sprintf("%0520d", i))) // just too much for the heap
		recent.Add(key, DigestOf(key))
	}
	merged := func(nth int) (content []byte, flipped bool) {
		dir, calls := t.TempDir(), 0
		_, err := Merge(filepath.Join(dir, "merged"), nil, []*Recent{recent}, 0, func(ID) bool {
			if calls++; calls == 2*series && nth >= 0 { // as the last row is merged
				flipped = flipScratch(t, dir, nth)
			}
			return true
		})
		if err == nil {
			content, err = os.ReadFile(filepath.Join(dir, "merged"))
			require.NoError(t, err)
		}
		return content, flipped
	}
	want, _ := merged(-1)
	require.NotEmpty(t, want)
	for nth := 0; ; nth++ {
		got, flipped := merged(nth)
		require.True(t, got == nil || string(got) == string(want), "working file %d", nth)
		if !flipped {
			require.NotZero(t, nth)
			return
		}
	}
}
