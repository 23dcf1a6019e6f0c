// Package usage measures what processes consume, from outside them where it can.
package usage

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/fanoutdb/fanout/internal/lab/client"
)

// A Probe reads one process's CPU time since it started, and its memory in bytes.
type Probe func(context.Context) (cpu time.Duration, memory int64, err error)

// OfPID reads a process of this machine. Its memory is anonymous resident
// memory, which leaves out the page cache. It needs Linux.
func OfPID(pid int) Probe {
	return func(context.Context) (time.Duration, int64, error) {
		// This is the clock of clock_getcpuclockid(3). /proc counts only hundredths of a second.
		var cpu unix.Timespec
		if err := unix.ClockGettime(int32(^pid<<3|2), &cpu); err != nil {
			return 0, 0, fmt.Errorf("CPU time of process %d: %w", pid, err)
		}
		proc, err := procfs.NewProc(pid)
		if err != nil {
			return 0, 0, err
		}
		status, err := proc.NewStatus()
		return time.Duration(cpu.Nano()), int64(status.RssAnon), err
	}
}

// OfURL reads a process by its /metrics. Its memory is all resident memory,
// mapped files included.
func OfURL(url string) Probe {
	c := client.New(url)
	return func(ctx context.Context) (time.Duration, int64, error) {
		metrics, err := c.Metrics(ctx)
		return time.Duration(metrics["process_cpu_seconds_total"] * 1e9), int64(metrics["process_resident_memory_bytes"]), err
	}
}

// A Role is what the processes of one role used together.
type Role struct {
	Processes  int     `json:"processes"`
	CPUSeconds float64 `json:"cpuSeconds"`
	// PeakBytes is the most that one process held; PeakTotalBytes, all at once.
	PeakBytes      int64 `json:"peakBytes"`
	PeakTotalBytes int64 `json:"peakTotalBytes"`
}

// A Meter follows processes by role. It is safe for concurrent use.
type Meter struct {
	mu        sync.Mutex
	processes []*process
	roles     map[string]Role
}

type process struct {
	role   string
	probe  Probe
	read   bool
	cpu    time.Duration
	memory int64
}

// Add follows one more process, from the next Poll on.
func (m *Meter) Add(role string, probe Probe) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.processes = append(m.processes, &process{role: role, probe: probe})
}

// Poll reads every process, and returns what has been used since the last
// Reset. A process that does not answer, being paused or gone, keeps its last reading.
func (m *Meter) Poll(ctx context.Context) map[string]Role {
	m.mu.Lock()
	defer m.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	spent := make([]time.Duration, len(m.processes))
	var wg sync.WaitGroup
	for i, p := range m.processes {
		wg.Go(func() { spent[i] = p.poll(ctx) })
	}
	wg.Wait()
	now, totals := map[string]Role{}, map[string]int64{}
	for i, p := range m.processes {
		r, ok := now[p.role]
		if !ok {
			r = m.roles[p.role]
			r.Processes = 0
		}
		totals[p.role] += p.memory
		now[p.role] = Role{r.Processes + 1, r.CPUSeconds + spent[i].Seconds(), max(r.PeakBytes, p.memory), max(r.PeakTotalBytes, totals[p.role])}
	}
	m.roles = now
	return maps.Clone(now)
}

func (p *process) poll(ctx context.Context) (spent time.Duration) {
	cpu, memory, err := p.probe(ctx)
	if err != nil {
		return 0
	}
	if p.read {
		spent = max(0, cpu-p.cpu)
	}
	p.read, p.cpu, p.memory = true, cpu, memory
	return spent
}

// Reset starts the count of CPU time and of peaks afresh.
func (m *Meter) Reset(ctx context.Context) {
	m.Poll(ctx)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.roles = nil
}

// DiskBytes returns the size of the files under dir.
func DiskBytes(dir string) (total int64, err error) {
	err = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			total += info.Size()
		}
		return err
	})
	return total, err
}

// Hardware describes this machine in one line.
func Hardware() string {
	parts := []string{strconv.Itoa(runtime.NumCPU()) + " cores"}
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if cpus, err := proc.CPUInfo(); err == nil && len(cpus) > 0 {
			parts[0] += " of " + cpus[0].ModelName
		}
		if memory, err := proc.Meminfo(); err == nil && memory.MemTotalBytes != nil {
			parts = append(parts, fmt.Sprintf("%d GiB", *memory.MemTotalBytes>>30))
		}
	}
	return strings.Join(append(parts, runtime.GOOS+"/"+runtime.GOARCH, runtime.Version()), ", ")
}

// Stolen returns the CPU time for which this virtual machine has waited for its host since it booted.
func Stolen() time.Duration {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, _ := proc.Stat()
	return time.Duration(stat.CPUTotal.Steal * float64(time.Second))
}

// InMemory reports whether dir is on a file system that lives in memory.
func InMemory(dir string) bool {
	const tmpfsMagic = 0x01021994
	var stat unix.Statfs_t
	return unix.Statfs(dir, &stat) == nil && stat.Type == tmpfsMagic
}

// OfSelf reads this process.
func OfSelf() Probe { return OfPID(os.Getpid()) }
