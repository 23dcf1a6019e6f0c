package mapped

import (
	"math"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/fanoutdb/fanout/internal/base/failure"
)

// A process may have only so many mappings, and Go's runtime dies if it can get none. A store can have more
// blocks than that. So a file that is idle may be unmapped, and is mapped again by its path when it is next used.

var (
	mappings     sync.Map // the set of each *File that is mapped
	mappingCount atomic.Int64
	idleFiles    atomic.Int64 // of those
	// Idle files are unmapped from half of mostMappings on, and none is mapped again from three quarters on.
	mostMappings atomic.Int64
	makingRoom   sync.Mutex
)

func init() {
	mostMappings.Store(65530) // Linux's default
	if text, err := os.ReadFile("/proc/sys/vm/max_map_count"); err == nil {
		if n, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
			mostMappings.Store(n)
		}
	}
}

// Idle ends a use of the file's bytes: the one that Open began, or a Keep. Whatever Section returned is then void.
func (f *File) Idle() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.users--; f.users == 0 && f.all != nil {
		idleFiles.Add(1)
	}
}

// Keep maps the file, if need be, and begins a use of it. Without an Idle it stays mapped until it is
// released, and so can be deleted meanwhile.
func (f *File) Keep() error { return f.keep(math.MaxInt64) }

// keepForRead is Keep, but leaves mappings for everything else that the process does.
func (f *File) keepForRead() error { return f.keep(mostMappings.Load() * 3 / 4) }

func (f *File) keep(limit int64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.all == nil {
		if makeRoom(); mappingCount.Load() >= limit {
			return failure.New(failure.Unavailable, "running reads have %d files mapped, which is near the kernel's limit: ask for a shorter range, or raise vm.max_map_count", mappingCount.Load())
		}
		if err := f.load(); err != nil {
			return err
		}
	}
	if f.users++; f.users == 1 {
		idleFiles.Add(-1)
	}
	return nil
}

// load maps the file and finds its sections. The caller holds f.mu.
func (f *File) load() (err error) {
	if f.all, err = mapFile(f.path); err != nil {
		return err
	}
	mappingCount.Add(1)
	idleFiles.Add(1)
	mappings.Store(f, f.all)
	if f.size == 0 {
		f.size, f.ready = int64(len(f.all)), make(pageBits, len(f.all)/pageSize/64+1)
	}
	if err = f.readTrailer(); err == nil && f.size != int64(len(f.all)) {
		err = &CorruptError{f.path, "its size has changed"}
	}
	if err != nil {
		f.unload()
	}
	return err
}

// unload is called with f.mu held.
func (f *File) unload() {
	if f.all != nil {
		mappings.Delete(f)
		mappingCount.Add(-1)
		if f.users == 0 {
			idleFiles.Add(-1)
		}
		unmap(f.all)
		f.all = nil
	}
}

// makeRoom unmaps idle files, in no order, if many are mapped.
func makeRoom() {
	enough := mostMappings.Load() / 2
	if mappingCount.Load() < enough {
		return
	}
	makingRoom.Lock()
	defer makingRoom.Unlock()
	if idleFiles.Load() == 0 {
		return
	}
	for key := range mappings.Range {
		if mappingCount.Load() < enough-enough/16 {
			return
		}
		if f := key.(*File); f.mu.TryLock() {
			if f.users == 0 {
				f.unload()
			}
			f.mu.Unlock()
		}
	}
}

// fileAt returns the file that is mapped at an address, or nil.
func fileAt(address uintptr) *File {
	for f, bytes := range mappings.Range {
		if all := bytes.([]byte); address-addressOf(all) < uintptr(len(all)) {
			return f.(*File)
		}
	}
	return nil
}

// LimitMappings stands in for vm.max_map_count, in tests. It returns the limit before.
func LimitMappings(n int64) int64 { return mostMappings.Swap(n) }

// Mappings returns how many files are mapped.
func Mappings() int64 { return mappingCount.Load() }
