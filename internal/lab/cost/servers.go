package cost

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
	"github.com/fanoutdb/fanout/internal/lab/progress"
	"github.com/fanoutdb/fanout/internal/lab/usage"
	"github.com/fanoutdb/fanout/internal/lab/writer"
)

// A Starter starts servers on loopback, and gives them a fleet through their
// public interface. So it works with any build, whatever the format of its files.
type Starter struct {
	Fleet   *dataset.Fleet
	Through int64
	// Dir holds a folder for each program and fleet. One that is already filled is used again.
	Dir      string
	Progress io.Writer
}

// A server is a running program, with the processes that it has started.
type server struct {
	*launch.Process
	url   string
	meter *usage.Meter
}

// A recipe says how to run and fill one kind of server.
type recipe struct {
	name, program string
	variant       string // whatever else shapes its folder
	start         func(ctx context.Context, dir string) (*server, error)
	writes        writer.Config
	settle        []string // the paths to ask for once it is filled
}

const stopGrace = 30 * time.Second

// Vectors has the GODEBUG that keeps a build to some vector instructions. With none, it runs the Go
// code that other processors run.
var Vectors = map[string]string{"all": "", "avx2": "cpu.avx512f=off", "none": "cpu.avx512f=off,cpu.avx2=off"}

// Fanout runs `program up` with a key of Vectors, and fills it by backfill.
func (s Starter) Fanout(ctx context.Context, program string, stores int, vectors string) (Subject, error) {
	start := func(ctx context.Context, dir string) (*server, error) {
		dir = filepath.Join(dir, "cluster")
		if err := os.Remove(filepath.Join(dir, "cluster.json")); err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
		process, err := launch.Start(dir+".log", "env", "GODEBUG="+Vectors[vectors], program, "up", "--dir", dir,
			"--stores", strconv.Itoa(stores), "--queries", "1", "--listen", "127.0.0.1:0",
			"--enable-feature", "promql-experimental-functions,promql-binop-fill-modifiers")
		if err != nil {
			return nil, err
		}
		var cluster *launch.Cluster
		if err := await(ctx, process, func() (err error) { cluster, err = launch.ReadCluster(dir); return err }); err != nil {
			return nil, err
		}
		running := &server{process, cluster.Role(topology.Query)[0].URL(), &usage.Meter{}}
		for _, n := range cluster.Nodes {
			running.meter.Add(string(n.Role), usage.OfPID(n.PID))
		}
		return running, nil
	}
	return s.subject(ctx, recipe{name: program, program: program, variant: strconv.Itoa(stores), start: start, writes: writer.Config{BackfillOnly: true}})
}

// VictoriaMetrics runs the single-node server, and fills it by remote write.
// Debian's version has no native histograms.
func (s Starter) VictoriaMetrics(ctx context.Context) (Subject, error) {
	program, err := exec.LookPath("victoria-metrics")
	if err != nil {
		return Subject{}, fmt.Errorf("install Debian's victoria-metrics package, or leave out --peers: %w", err)
	}
	start := func(ctx context.Context, dir string) (*server, error) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		listener.Close()
		process, err := launch.Start(filepath.Join(dir, "log"), program, "-httpListenAddr", listener.Addr().String(),
			"-storageDataPath", filepath.Join(dir, "data"), "-retentionPeriod=12", "-search.maxQueryDuration=10m", "-search.maxSamplesPerQuery=0")
		if err != nil {
			return nil, err
		}
		running := &server{process, "http://" + listener.Addr().String(), &usage.Meter{}}
		running.meter.Add("server", usage.OfPID(process.PID()))
		c := client.New(running.url)
		defer c.Close()
		return running, await(ctx, process, func() error { _, err := c.Get(ctx, "/health"); return err })
	}
	return s.subject(ctx, recipe{
		name: "VictoriaMetrics", program: program, start: start,
		writes: writer.Config{FloatsOnly: true}, settle: []string{"/internal/force_flush", "/internal/force_merge"},
	})
}

// await returns once ready succeeds. If it never does, the process is stopped.
func await(ctx context.Context, process *launch.Process, ready func() error) error {
	for ready() != nil {
		select {
		case <-process.Done():
			return fmt.Errorf("it has ended:\n%s", process.Tail(5))
		case <-ctx.Done():
			process.Stop(stopGrace)
			return ctx.Err()
		case <-time.After(50 * time.Millisecond):
		}
	}
	return nil
}

// subject always starts the server anew after it was filled, so that a folder
// that was kept gives the same figures as a new one.
func (s Starter) subject(ctx context.Context, r recipe) (Subject, error) {
	code, err := os.ReadFile(r.program)
	if err != nil {
		return Subject{}, err
	}
	key := sha256.Sum256(fmt.Append(code, s.Fleet.Spec(), s.Through, r.variant))
	dir := filepath.Join(s.Dir, fmt.Sprintf("%s-%x", filepath.Base(r.program), key[:6]))
	if _, _, err := ledger.Open(dir); err != nil {
		if err := s.fill(ctx, r, dir); err != nil {
			return Subject{}, fmt.Errorf("filling %s: %w", r.name, err)
		}
	}
	running, err := r.start(ctx, dir)
	if err != nil {
		return Subject{}, fmt.Errorf("starting %s: %w", r.name, err)
	}
	subject := Server(r.name, running.meter, running.url)
	subject.Close = func() { running.Stop(stopGrace) }
	running.rest(ctx)
	return subject, nil
}

// fill writes the history into an empty folder, and then the ledger that marks the folder as complete.
func (s Starter) fill(ctx context.Context, r recipe, dir string) error {
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	running, err := r.start(ctx, dir)
	if err != nil {
		return err
	}
	defer running.Stop(stopGrace)
	c := r.writes
	c.Fleet, c.From, c.Until = s.Fleet, ledger.Settled(ledger.Empty(s.Fleet)), s.Through
	c.Client, c.Logger = client.New(running.url), slog.New(slog.NewTextHandler(s.Progress, nil))
	defer c.Client.Close()
	w := writer.New(c)
	writing, stop := context.WithCancel(ctx)
	defer stop()
	go s.follow(writing, "filling "+r.name, w, running.Done(), stop)
	if err := errors.Join(w.Run(writing), writing.Err()); err != nil {
		return fmt.Errorf("%w\n%s", err, running.Tail(5))
	}
	if refused := w.Status().Refused; refused > 0 {
		return fmt.Errorf("%d samples were in requests that it refused", refused)
	}
	for _, path := range r.settle {
		if _, err := c.Client.Get(ctx, path); err != nil {
			return err
		}
		running.rest(ctx)
	}
	if running.rest(ctx); ctx.Err() != nil {
		return ctx.Err()
	}
	return (&ledger.Ledger{Spec: s.Fleet.Spec(), Seeded: ledger.At(s.Through)}).Create(dir)
}

// follow shows the writer's progress, and stops the writer if the server dies.
func (s Starter) follow(ctx context.Context, label string, w *writer.Writer, died <-chan struct{}, stop func()) {
	shown := s.Fleet.Start(dataset.Requests)
	bar := progress.New(s.Progress, label, s.Through-shown)
	defer bar.Close()
	for {
		select {
		case <-died:
			stop()
			return
		case <-ctx.Done():
			return
		case <-time.After(time.Second):
			through := w.Status().Acknowledged.Complete()
			bar.Add(through - shown)
			shown = through
		}
	}
}

// rest waits until the server has done its work in the background, which would keep a core busy.
func (s *server) rest(ctx context.Context) {
	for deadline := time.Now().Add(2 * time.Minute); ctx.Err() == nil && time.Now().Before(deadline); {
		if (Subject{Meter: s.meter}).idleCores(ctx) < 0.2 {
			return
		}
	}
}
