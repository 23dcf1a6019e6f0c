package faults

import (
	"context"
	"debug/buildinfo"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/internal/lab/usage"
)

const (
	defaultMemory = 512 << 20
	sampleEvery   = 20 * time.Millisecond
)

// A memoryWatch holds every process of a trial to promise 6, by sampling its
// anonymous memory. It can also put each in a cgroup, where the kernel ends one
// that passes its limit between two samples.
type memoryWatch struct {
	limit  int64
	exempt bool   // the program has the race detector, whose own memory is several times its own
	cgroup string // the folder of the processes' cgroups, or ""

	sampling sync.WaitGroup
	mu       sync.Mutex
	peaks    map[topology.Role]int64
}

func newMemoryWatch(program string, limit int64) *memoryWatch {
	return &memoryWatch{limit: limit, exempt: detectsRaces(program), peaks: map[topology.Role]int64{}}
}

// detectsRaces reports whether a program was built with the race detector.
func detectsRaces(program string) bool {
	build, err := buildinfo.ReadFile(program)
	return err == nil && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

var ownCgroup = regexp.MustCompile(`(?m)^\d+:memory:(.*)$`)

// useCgroups makes a cgroup below this process's own, or says why it cannot.
func (w *memoryWatch) useCgroups(dataDir string) (err error) {
	cgroups, _ := os.ReadFile("/proc/self/cgroup")
	own := ownCgroup.FindSubmatch(cgroups)
	switch {
	case w.exempt:
		return errors.New("the program has the race detector")
	case own == nil:
		return errors.New("there is no memory controller of version 1")
	case usage.InMemory(dataDir):
		return errors.New("the data folders are in memory, and would count")
	}
	w.cgroup, err = os.MkdirTemp(filepath.Join("/sys/fs/cgroup/memory", string(own[1])), "fanout-")
	return err
}

// add watches a process until it ends.
func (w *memoryWatch) add(role topology.Role, p *launch.Process) error {
	probe := usage.OfPID(p.PID())
	w.sampling.Go(func() {
		for {
			_, bytes, _ := probe(context.Background()) // It may have just ended, or this not be Linux.
			select {
			case <-p.Done():
				return
			case <-time.After(sampleEvery):
			}
			w.mu.Lock()
			w.peaks[role] = max(w.peaks[role], bytes)
			w.mu.Unlock()
		}
	})
	if w.cgroup == "" {
		return nil
	}
	// A cgroup counts the page cache too. It gets a quarter more, for the program's own text and files.
	pid := strconv.Itoa(p.PID())
	dir := filepath.Join(w.cgroup, pid)
	return errors.Join(
		os.Mkdir(dir, 0o755),
		os.WriteFile(filepath.Join(dir, "memory.limit_in_bytes"), fmt.Append(nil, w.limit/4*5), 0),
		os.WriteFile(filepath.Join(dir, "cgroup.procs"), []byte(pid), 0),
	)
}

// close comes after every process has ended. It describes the peaks, and fails if one is over the limit.
func (w *memoryWatch) close() (summary string, err error) {
	w.sampling.Wait()
	if w.cgroup != "" {
		groups, _ := filepath.Glob(filepath.Join(w.cgroup, "[0-9]*"))
		for _, dir := range append(groups, w.cgroup) {
			err = errors.Join(err, os.Remove(dir))
		}
	}
	size := func(n int64) string { return humanize.IBytes(uint64(n)) }
	store, query := w.peaks[topology.Store], w.peaks[topology.Query]
	summary = fmt.Sprintf("anonymous memory reached %s on a store and %s on a query node, of %s", size(store), size(query), size(w.limit))
	if max(store, query) > w.limit && !w.exempt {
		err = errors.Join(err, errors.New(summary))
	}
	return summary, err
}
