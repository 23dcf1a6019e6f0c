package mapped

import (
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// inMemory returns how many bytes of f are in the page cache.
func inMemory(t *testing.T, f *File) (bytes int) {
	pages := make([]byte, (len(f.all)-1)/os.Getpagesize()+1)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&f.all[0])), uintptr(len(f.all)), uintptr(unsafe.Pointer(&pages[0])))
	require.Zero(t, errno)
	for _, page := range pages {
		bytes += int(page&1) * os.Getpagesize()
	}
	return bytes
}

func evict(t *testing.T, f *File) {
	fd, err := os.Open(f.path)
	require.NoError(t, err)
	defer fd.Close()
	require.NoError(t, unix.Madvise(f.all, unix.MADV_DONTNEED))
	require.NoError(t, unix.Fadvise(int(fd.Fd()), 0, 0, unix.FADV_DONTNEED))
	if inMemory(t, f) > 0 {
		t.Skip("this file system keeps its files in memory")
	}
}

func TestOnlyWhatIsWantedIsRead(t *testing.T) {
	const wanted, leeway = 1 << 20, 256 << 10 // for the checksums, and for large pages
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, Write(path, "test", make([]byte, 16*wanted)))
	f, err := Open(path, "test", 1)
	require.NoError(t, err)
	defer f.Release()
	readAhead := func(evictions int64) int {
		var r ReadAhead
		f.Doubt(evictions)
		r.Want(f, f.Section(0)[5*wanted:][:wanted/2])
		r.Want(f, f.Section(0)[9*wanted:][:wanted/2])
		r.Wait()
		return inMemory(t, f)
	}

	evict(t, f)
	require.InDelta(t, wanted, readAhead(0), leeway)
	require.NoError(t, check(f, f.Section(0)[12*wanted:][:wanted]))
	require.InDelta(t, 2*wanted, inMemory(t, f), leeway)

	evict(t, f)
	require.Zero(t, readAhead(0), "pages that are believed to be in memory cost no call")
	require.InDelta(t, wanted, readAhead(1), leeway)
}

func TestAScanGetsALittleMoreThanItWants(t *testing.T) {
	const scanned, most = 100, 16 // pages
	if os.Getpagesize() > pageSize {
		t.Skip("the kernel's pages are larger than ours")
	}
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, Write(path, "test", make([]byte, 400*pageSize)))
	f, err := Open(path, "test", 1)
	require.NoError(t, err)
	defer f.Release()
	evict(t, f)
	var r ReadAhead
	waits := 0
	read := func(page int) {
		r.Want(f, f.Section(0)[page*pageSize:][:pageSize])
		waits += len(r.wanted)
		r.Wait()
	}

	for page := 200; page < 400; page += 2 {
		read(page)
	}
	require.Equal(t, 100, waits, "pages that lie apart come one by one")
	before := inMemory(t, f)
	waits = 0
	for page := range scanned {
		read(page)
	}
	require.Less(t, waits, scanned/5)
	require.InDelta(t, (scanned+most/2)*pageSize, inMemory(t, f)-before, most/2*pageSize)
}

func TestWantedItemsAndSectorsAreVerifiedWithoutTheDisk(t *testing.T) {
	path, items := filepath.Join(t.TempDir(), "file"), make([]byte, 8<<20)
	w := Create(path, "test")
	w.EndSection(items)
	w.AppendLineSums(items)
	w.EndSection(nil)
	require.NoError(t, w.Finish())
	f, err := Open(path, "test", 2)
	require.NoError(t, err)
	defer f.Release()
	var lease Lease
	defer lease.Close()
	use, sums := lease.Use(f), f.Section(1)
	table, places, data := TableOf[uint32](use, 0, &sums), []int32{0, 1, 700_001, 90_000, 2<<20 - 1}, f.Section(0)[5_000_000:5_040_000]

	evict(t, f)
	var r ReadAhead
	table.Want(&r, append(places, -1))
	r.WantSectors(f, data)
	r.Wait()
	fetched := inMemory(t, f)
	require.Less(t, fetched, len(items)/8)
	for _, place := range places {
		require.Zero(t, table.At(int(place)))
	}
	new(Window).Copy(use, data, 1)
	require.LessOrEqual(t, inMemory(t, f), fetched)
}

func TestWaitsForRequestedPagesSeldomPassForEvictions(t *testing.T) {
	var c faultCount
	require.False(t, c.showEvictions(faultInterval, 1000, 1000))
	require.False(t, c.showEvictions(2*faultInterval, 1000, 500))
	require.True(t, c.showEvictions(3*faultInterval, 1000+faultsToDoubt, 0), "earlier requests explain no later fault")
	require.False(t, c.showEvictions(turnover, 2000, 1000))
	require.True(t, c.showEvictions(2*turnover, 2000, 0))
	require.False(t, c.showEvictions(9*turnover, 2000, 0), "without faults, nothing is doubted")
}
