package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/alecthomas/kingpin/v2"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/store"
	"github.com/fanoutdb/fanout/test/harness"
)

// A scale is a cluster in this process, which weighs one request at a time: the live heap against the peaks of the nodes'
// pools, and the processor time that the request takes once its client has left. No bound is on the wall clock, and the
// collector stops the world, so that it counts no garbage. A busy machine can thus hide a short peak, but fail nothing.
type scale struct {
	openQuery queryOpener
	harness.Client
	t          *testing.T
	pools      []*budget.Pool // the stores', and then the query node's
	heldBefore int64          // by those, when the last request was sent
	serving    atomic.Int32
	onRead     atomic.Pointer[func(n int)] // is told of each piece of a body that the query node reads
}

const (
	stores    = 3
	heapSlack = 8 << 20 // for the buffers of links, and the like
	stopsIn   = time.Second
	// largestEntry is what the cache keeps of one expression, at the nodes' memory limit.
	largestEntry = 4 << 20
)

var (
	errUnreserved = errors.New("memory was not reserved")
	errRunsOn     = errors.New("the work ran on without its client")
)

// onScale runs the calling test in a process of its own, since the collector's mode cannot be changed later.
func onScale(t *testing.T, test func(*scale)) { onScaleWith(t, (*queryFlags).open, test) }

type queryOpener func(*queryFlags, *node, map[string]string) (*service, error)

func onScaleWith(t *testing.T, open queryOpener, test func(*scale)) {
	if harness.Race() {
		t.Skip("the race detector has memory and processor time of its own")
	}
	const exact = "gcstoptheworld=1"
	if os.Getenv("GODEBUG") == exact {
		test(newScale(t, open))
		return
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], append(os.Args[1:], "-test.run=^"+t.Name()+"$", "-test.count=1", "-test.testlogfile=")...)
	cmd.Env = append(os.Environ(), "GODEBUG="+exact, "GOMAXPROCS=2")
	cmd.Stdout = t.Output()
	cmd.Stderr = cmd.Stdout
	require.NoError(t, cmd.Run())
}

func newScale(t *testing.T, open queryOpener) *scale {
	s := &scale{t: t, openQuery: open}
	layout, err := topology.New(stores, 1)
	require.NoError(t, err)
	for i := range layout.Nodes {
		layout.Nodes[i].HTTP, layout.Nodes[i].RPC = harness.FreeAddress(t), harness.FreeAddress(t)
	}
	dir := t.TempDir()
	path := filepath.Join(dir, "topology.yaml")
	require.NoError(t, layout.Save(path))
	for _, n := range layout.Nodes {
		data := filepath.Join(dir, n.Name)
		if n.Role == topology.Store {
			require.NoError(t, store.Init(data, layout, n.Name))
		} else {
			s.Client = harness.NewClient(t, "http://"+n.HTTP)
		}
		s.start(n.Role, "--name", n.Name, "--topology", path, "--data", data, "--memory-limit", "256MiB", "--log-level", "error")
	}
	debug.SetMemoryLimit(math.MaxInt64) // Each node has set it as if it were alone.
	harness.Eventually(t, func() error { return s.Get("/-/ready").Err() })
	return s
}

func (s *scale) start(role topology.Role, args ...string) {
	app := kingpin.New("fanout", "")
	cmd := app.Command("node", "")
	var base nodeFlags
	var asStore storeFlags
	var asQuery queryFlags
	base.add(cmd)
	asStore.add(cmd)
	asQuery.add(cmd)
	_, err := app.Parse(append([]string{"node", "--enable-feature", "promql-experimental-functions"}, args...))
	require.NoError(s.t, errors.Join(err, asQuery.check()))
	asQuery.backfill = true
	pool := make(chan *budget.Pool)
	open := func(n *node) (*service, error) {
		pool <- n.pool
		if role == topology.Store {
			return asStore.open(n, nil)
		}
		service, err := s.openQuery(&asQuery, n, nil)
		if err == nil {
			watched := s.watch(service.mux)
			service.mux = http.NewServeMux()
			service.mux.Handle("/", watched)
		}
		return service, err
	}
	var running sync.WaitGroup
	running.Go(func() {
		if err := base.run(s.t.Context(), role, open); err != nil {
			panic(err)
		}
	})
	s.t.Cleanup(running.Wait)
	s.pools = append(s.pools, <-pool)
}

// watch counts the requests that a node is serving, and adds two paths that each have a flaw.
func (s *scale) watch(node http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.serving.Add(1)
		defer s.serving.Add(-1)
		r = r.WithContext(r.Context()) // a copy, since the server looks at its own request's body
		if onRead := s.onRead.Load(); onRead != nil && r.Body != http.NoBody {
			r.Body = watchedBody{r.Body, *onRead}
		}
		switch r.URL.Path {
		case "/unreserved":
			planted := make([]byte, 2*heapSlack)
			for r.Context().Err() == nil {
				runtime.KeepAlive(planted)
			}
		case "/deaf":
			_, _ = io.Copy(io.Discard, r.Body) // Only then does the server watch the client.
			<-r.Context().Done()
			for left := processorTime(); processorTime()-left < stopsIn*5/4; {
				runtime.Gosched()
			}
		default:
			node.ServeHTTP(w, r)
		}
	})
}

type watchedBody struct {
	io.ReadCloser
	onRead func(n int)
}

func (b watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.onRead(n)
	return n, err
}

// A request is made before it is weighed, and can be sent again.
type request struct {
	name, path string
	header     http.Header
	body       []byte
	patience   time.Duration // the processor time after which its client leaves; 0 if it stays
	leavesAt   int           // likewise, the bytes of its body that the node has read
	write      bool
	// kept says that each store gets a copy of the write, for its log and its newest samples. Those have
	// limits of their own beside the pool, so a store is allowed as much as the query node has reserved.
	kept bool
	// cached says that an entry of the cache, of this request or an earlier one, may be on its way to disk.
	cached bool
}

// allowance is by how much the heap may grow.
func (r request) allowance(reserved int64) int64 {
	if r.kept {
		reserved *= 1 + stores
	}
	if r.cached {
		reserved += largestEntry * 3 / 2 // for a buffer that grows
	}
	return 2*reserved + heapSlack
}

// weigh returns what a request did wrong. It may be answered, or refused for good.
func (s *scale) weigh(r request) (flaw error) {
	harness.Eventually(s.t, func() error { // On a busy machine a store can be silent for too long.
		var status int
		if status, flaw = s.weighOnce(r); flaw == nil && (status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests) {
			return fmt.Errorf("%s got %d", r.name, status)
		}
		require.NotEqual(s.t, http.StatusInternalServerError, status, r.name)
		return nil
	})
	return flaw
}

func (s *scale) weighOnce(r request) (status int, flaw error) {
	harness.Eventually(s.t, func() error { return s.idle(r) })
	runtime.GC() // It takes two to empty a sync.Pool.
	before := liveHeap()
	s.heldBefore = 0
	for _, pool := range s.pools {
		pool.ResetPeak()
		s.heldBefore += pool.Peak()
	}
	ctx, leave := context.WithCancel(s.t.Context())
	defer leave()
	read := 0
	s.onRead.Store(new(func(n int) {
		if read += n; r.leavesAt > 0 && read >= r.leavesAt {
			leave()
		}
	}))
	var said []byte
	replied := make(chan struct{})
	go func() {
		defer close(replied)
		status, said = s.send(ctx, r)
	}()

	var over, grown, reserved int64 // when the heap was furthest over its bound
	began, weighing := processorTime(), time.Duration(0)
	for !isClosed(replied) && (r.patience == 0 || processorTime()-began-weighing < r.patience) {
		if time.Sleep(200 * time.Microsecond); heapMetric("/memory/classes/heap/objects:bytes")-before <= r.allowance(s.reserved())+over {
			continue // even with its garbage
		}
		from := processorTime()
		growth := liveHeap() - before
		if peaks := s.reserved(); growth-r.allowance(peaks) > over {
			over, grown, reserved = growth-r.allowance(peaks), growth, peaks
		}
		weighing += processorTime() - from
	}
	leave()
	left := processorTime()
	<-replied
	for s.idle(r) != nil && processorTime()-left <= stopsIn {
		time.Sleep(5 * time.Millisecond)
	}
	ranOn := processorTime() - left
	s.t.Logf("%s: status %d, %d MiB reserved, ran for %s and on for %s %s", r.name, status, s.reserved()>>20, (left - began).Round(time.Millisecond), ranOn.Round(time.Millisecond), said)
	if ranOn > stopsIn {
		return status, fmt.Errorf("%s: %w", r.name, errRunsOn)
	}
	if over > 0 {
		return status, fmt.Errorf("%s: %w: the heap grew by %d MiB, and the pools by %d", r.name, errUnreserved, grown>>20, reserved>>20)
	}
	return status, nil
}

// send returns a status, or 0 if there was none, and the beginning of a refusal. It keeps nothing else of the reply.
func (s *scale) send(ctx context.Context, r request) (status int, refusal []byte) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, s.URL+r.path, bytes.NewReader(r.body))
	if err != nil {
		panic(err)
	}
	maps.Copy(req.Header, r.header)
	reply, err := http.DefaultClient.Do(req)
	if err != nil { // A refusal, too, can close the connection while the body is being sent.
		return 0, nil
	}
	defer reply.Body.Close()
	if reply.StatusCode >= http.StatusBadRequest {
		refusal, _ = io.ReadAll(io.LimitReader(reply.Body, 160))
	}
	_, _ = io.Copy(io.Discard, reply.Body) // It ends early if the client leaves.
	return reply.StatusCode, bytes.TrimSpace(refusal)
}

// idle fails while any work goes on: all that outlives its handler holds memory.
func (s *scale) idle(r request) error {
	if s.serving.Load() > 0 {
		return errors.New("a request is being served")
	}
	for i, pool := range s.pools {
		if lent := r.write && i < stores; !lent && pool.Used() > pool.Lasting().Held() { // A store's pool lends to its newest samples.
			return errors.New("a pool is not empty")
		}
	}
	return nil
}

func (s *scale) reserved() (peaks int64) {
	for _, pool := range s.pools {
		peaks += pool.Peak()
	}
	return peaks - s.heldBefore
}

func isClosed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func liveHeap() int64 {
	runtime.GC()
	return heapMetric("/gc/heap/live:bytes")
}

func heapMetric(name string) int64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}

// processorTime leaves out the kernel's, which grows with the machine's other work.
func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Only bad arguments fail.
	return time.Duration(usage.Utime.Nano())
}

func TestTheScaleFindsPlantedFlaws(t *testing.T) {
	onScale(t, func(s *scale) {
		require.ErrorIs(t, s.weigh(request{name: "unreserved", path: "/unreserved", patience: stopsIn}), errUnreserved)
		require.ErrorIs(t, s.weigh(request{name: "deaf", path: "/deaf", patience: stopsIn / 10}), errRunsOn)
		require.ErrorIs(t, s.weigh(request{name: "deaf to a sender", path: "/deaf", body: []byte("x"), leavesAt: 1, write: true}), errRunsOn)
	})
}
