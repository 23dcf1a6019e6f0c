package wal_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/replica/wal"
	"github.com/fanoutdb/fanout/internal/replica/wal/waltest"
)

func open(t *testing.T, disk wal.Disk) (*wal.Log, []string) {
	records := []string{}
	var positions []wal.Position
	l, err := wal.Open(disk, 100, func(p wal.Position, record []byte) error {
		records, positions = append(records, string(record)), append(positions, p)
		return nil
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, l.Close()) })
	for i, p := range positions {
		record, err := l.Read(p)
		require.NoError(t, err)
		require.Equal(t, records[i], string(record))
	}
	return l, records
}

// fill appends ten batches of two records, over several segments.
func fill(t *testing.T, disk wal.Disk) (l *wal.Log, records []string, positions []wal.Position) {
	l, _ = open(t, disk)
	for i := range 10 {
		a, b := fmt.Sprint("first ", i), fmt.Sprint("second ", i)
		p, err := l.Append([][]byte{[]byte(a), []byte(b)})
		require.NoError(t, err)
		records, positions = append(records, a, b), append(positions, p...)
	}
	require.Greater(t, l.Segments(), 2)
	return l, records, positions
}

func TestDroppingASegmentKeepsTheRest(t *testing.T) {
	disk := wal.Dir(filepath.Join(t.TempDir(), "not", "yet"))
	l, records, positions := fill(t, disk)
	require.NoError(t, l.DropOldest())
	for positions[0].Segment < l.Oldest() {
		records, positions = records[1:], positions[1:]
	}
	l, replayed := open(t, disk)
	require.NoError(t, l.Damage())
	require.Equal(t, records, replayed)
}

func TestEveryFlippedByteLeavesAPrefix(t *testing.T) {
	const lastBatchBytes = 12 + 1 + len("first 9") + 1 + len("second 9")
	sound := &waltest.Disk{}
	_, records, _ := fill(t, sound)
	names, _ := sound.List()
	for _, name := range names {
		for i := range sound.Bytes(name) {
			disk := sound.Clone()
			disk.Bytes(name)[i] ^= 1 << (i % 8)
			l, replayed := open(t, disk)
			require.Less(t, len(replayed), len(records))
			require.Equal(t, records[:len(replayed)], replayed)
			require.Zero(t, len(replayed)%2, "half a batch")
			inLastBatch := name == names[len(names)-1] && i >= len(sound.Bytes(name))-lastBatchBytes
			require.Equal(t, !inLastBatch, l.Damage() != nil, "%s, byte %d", name, i)

			_, err := l.Append([][]byte{[]byte("more")})
			require.NoError(t, err)
			l, again := open(t, disk)
			require.NoError(t, l.Damage())
			require.Equal(t, append(replayed, "more"), again)
		}
	}
}

func TestAShortenedSegmentIsDamage(t *testing.T) {
	sound := &waltest.Disk{}
	_, records, _ := fill(t, sound)
	names, _ := sound.List()
	for size := range sound.Bytes(names[1]) {
		disk := sound.Clone()
		f, _, _ := disk.Open(names[1])
		require.NoError(t, f.Truncate(int64(size)))
		l, replayed := open(t, disk)
		require.Error(t, l.Damage())
		require.Equal(t, records[:len(replayed)], replayed)
	}
}

func TestReadChecksTheRecord(t *testing.T) {
	disk := &waltest.Disk{}
	l, _, positions := fill(t, disk)
	names, _ := disk.List()
	last := disk.Bytes(names[len(names)-1])
	last[len(last)-1]++
	_, err := l.Read(positions[len(positions)-1])
	require.ErrorContains(t, err, "damaged")
}

func TestFailedWritesAndPowerCutsLoseNothing(t *testing.T) {
	for seed := range uint64(200) {
		r, disk := rand.New(rand.NewPCG(seed, 0)), &waltest.Disk{}
		l, want := open(t, disk)
		for i := range 60 {
			disk.Full, disk.FailSync = r.IntN(5) == 0, r.IntN(5) == 0
			record := fmt.Sprintf("%0*d", 1+r.IntN(40), i)
			_, err := l.Append([][]byte{[]byte(record)})
			require.Equal(t, disk.Full || disk.FailSync, err != nil)
			if err == nil {
				want = append(want, record)
			}
			if r.IntN(4) > 0 {
				continue
			}
			disk.Full, disk.FailSync = false, false
			disk.PowerCut(r)
			var got []string
			l, got = open(t, disk)
			require.NoError(t, l.Damage(), "seed %d", seed)
			require.Equal(t, want, got[:min(len(want), len(got))], "seed %d", seed)
			require.LessOrEqual(t, len(got), len(want)+1, "at most one failed batch survives")
			want = got
		}
	}
}

func TestASegmentThatHasGoneMissingCanBeDropped(t *testing.T) {
	dir := wal.Dir(t.TempDir())
	l, _, _ := fill(t, dir)
	names, err := dir.List()
	require.NoError(t, err)
	require.NoError(t, dir.Remove(slices.Min(names)))
	require.NoError(t, l.DropOldest())
}

// A forgetfulDisk is as Linux is: the bytes of a failed sync can be read for as long as they
// are cached, but no later sync writes them.
type forgetfulDisk struct {
	*waltest.Disk
	lost map[string][2]int // by file: from one byte up to another
}

type forgetfulFile struct {
	wal.File
	disk   forgetfulDisk
	name   string
	synced int
}

func (d forgetfulDisk) Open(name string) (wal.File, int64, error) {
	f, size, err := d.Disk.Open(name)
	return &forgetfulFile{f, d, name, int(size)}, size, err
}

func (d forgetfulDisk) evict(name string) {
	clear(d.Bytes(name)[d.lost[name][0]:d.lost[name][1]])
	delete(d.lost, name)
}

func (f *forgetfulFile) Uncache() { f.disk.evict(f.name) }

func (f *forgetfulFile) Sync() error {
	size, err := len(f.disk.Bytes(f.name)), f.File.Sync()
	if err != nil {
		f.disk.lost[f.name] = [2]int{f.synced, size}
		panic("killed")
	}
	f.synced = size
	return nil
}

// The process is killed in the sync, as it may be because that hangs.
func TestARestartBuildsOnNoBatchWhoseSyncFailed(t *testing.T) {
	for batches := range 12 { // so that it is also the sync of a new segment
		disk := forgetfulDisk{&waltest.Disk{}, map[string][2]int{}}
		l, want := open(t, disk)
		for range batches {
			_, err := l.Append([][]byte{[]byte("before")})
			require.NoError(t, err)
			want = append(want, "before")
		}
		disk.FailSync = true
		require.Panics(t, func() { _, _ = l.Append([][]byte{[]byte("failed")}) })
		disk.FailSync = false

		l, _ = open(t, disk)
		_, err := l.Append([][]byte{[]byte("after")})
		require.NoError(t, err)
		for name := range disk.lost {
			disk.evict(name)
		}
		l, got := open(t, disk)
		require.NoError(t, l.Damage())
		require.Equal(t, append(want, "after"), got)
	}
}

func TestAFailedSyncLeavesNothingToRead(t *testing.T) {
	disk := &waltest.Disk{}
	l, want, _ := fill(t, disk)
	for _, fail := range []bool{false, true} { // the first may begin a segment
		disk.FailSync = fail
		_, err := l.Append([][]byte{[]byte(fmt.Sprint(fail))})
		require.Equal(t, fail, err != nil)
	}
	disk.FailSync = false
	_, got := open(t, disk)
	require.Equal(t, append(want, "false"), got)
}

func TestATornLastBatchOnAFullDiskStopsOnlyWrites(t *testing.T) {
	dir, aside, full := filepath.Join(t.TempDir(), "log"), t.TempDir(), true
	disk := wal.KeptDir{Dir: wal.Dir(dir), SetAside: func(fill func(wal.Dir) error) error {
		if full {
			return syscall.ENOSPC
		}
		return fill(wal.Dir(aside))
	}}
	_, written, _ := fill(t, disk)
	names, err := disk.List()
	require.NoError(t, err)
	lastIn := func(dir string) []byte {
		data, err := os.ReadFile(filepath.Join(dir, slices.Max(names)))
		require.NoError(t, err)
		return data
	}
	torn := lastIn(dir)
	torn[len(torn)-1] ^= 1
	require.NoError(t, os.WriteFile(filepath.Join(dir, slices.Max(names)), torn, 0o644))

	l, sound := open(t, disk)
	require.Equal(t, written[:len(written)-2], sound)
	require.Error(t, l.Doubt())
	_, err = l.Append([][]byte{[]byte("refused")})
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Equal(t, torn, lastIn(dir))

	full = false
	_, err = l.Append([][]byte{[]byte("taken")})
	require.NoError(t, err)
	require.Equal(t, torn, lastIn(aside))
	l, records := open(t, disk)
	require.Equal(t, append(sound, "taken"), records)
	require.NoError(t, l.Doubt())
}

// A purge waits for this.
func TestASegmentOfAnySizeEndsWhenAsked(t *testing.T) {
	for _, segmentBytes := range []int{1 << 20, 256 << 20} {
		l, err := wal.Open(wal.Dir(t.TempDir()), segmentBytes, func(wal.Position, []byte) error { return nil })
		require.NoError(t, err)
		for range 2 {
			_, err = l.Append([][]byte{[]byte("a record")})
			require.NoError(t, err)
			l.EndSegment()
		}
		require.Equal(t, 2, l.Segments())
		require.NoError(t, l.Close())
	}
}
