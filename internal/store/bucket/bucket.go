// Package bucket moves a store's cold days to the cluster's bucket, and deletes the objects that nobody needs.
//
// No local block goes before the shard's log lists an object in its place, and nothing is listed that a second replica has not
// read back and compared. A key is never used twice. So any step may fail or be killed, and leaves at worst an object that is not listed.
//
//	upload.go   a shard's leader makes a period's objects from a checkpoint, and lists them
//	check.go    before that, another replica compares them with its own checkpoint
//	swap.go     each replica then swaps its blocks for the stubs
//	prune.go    the leader of shard 0 deletes the objects that no shard lists or ever will
//	survey.go   what it must know of the shards
//	turn.go     and of the uploads that are under way
//	claims.go   and of other clusters that use the bucket
//	marker.go   nothing is put or deleted in a bucket that may be the wrong one
//	objects.go  their keys, and the requests
//	source.go   the bucket as reads see it
//
// None of this holds up a write or a read, or counts towards a replica's health. Reads go through package mapped's cache.
package bucket

import (
	"context"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/storage/place"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
	"github.com/fanoutdb/fanout/internal/store/shard"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// Options are the operator's.
type Options struct {
	Place      place.Place
	CacheBytes int64
	// DeleteDelay is how long an object stays once no shard lists it. It is for running reads and backups, and for a recovery from an old disk.
	DeleteDelay time.Duration
}

// Config is what Start needs.
type Config struct {
	Options
	Name     string // of the store
	Dir      string // for files on their way. It is on the shards' file system, and is emptied
	Note     string // the file in which the store notes that it has seen the bucket's marker
	Cache    *mapped.Cache
	Replicas func() []*shard.Replica
	Serving  func(id int) (shard.Replica, error)
	Topology func() *topology.Topology
	// Call has another store's Worker answer a request.
	Call       func(ctx context.Context, store string, request []byte) ([]byte, error)
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// A Worker does one store's part.
type Worker struct {
	Config
	ctx      context.Context
	stop     context.CancelFunc
	running  sync.WaitGroup
	checking chan struct{} // holds a token during each check
	turn     turn
	failures *prometheus.CounterVec
	deleted  prometheus.Counter
}

const (
	// lookPeriod is how often a store looks for work.
	lookPeriod = time.Second
	// logWait bounds a wait for a checkpoint or for an entry.
	logWait = time.Minute
	// checksAtOnce is the two leaders that a store follows most.
	checksAtOnce = 2
)

// Start returns a worker that works in the background. Without a bucket it is nil, and only says that nothing fails.
func Start(config Config) *Worker {
	failures := newFailures(config.Registerer)
	if config.Place == nil {
		return nil
	}
	k := &Worker{Config: config, checking: make(chan struct{}, checksAtOnce), failures: failures}
	k.ctx, k.stop = context.WithCancel(context.Background())
	k.registerMetrics()
	_ = os.RemoveAll(k.Dir) // or else it only takes room
	for _, look := range []func(){newUploader(k).look, newSwapper(k).look, (&pruner{Worker: k}).look, (&markerWatch{Worker: k}).look} {
		k.running.Go(func() {
			for sleep.For(k.ctx, lookPeriod) {
				look()
			}
		})
	}
	return k
}

// Close ends the work of a worker, which may be nil.
func (k *Worker) Close() {
	if k != nil {
		k.stop()
		k.running.Wait()
		for range checksAtOnce {
			k.checking <- struct{}{}
		}
	}
}

// Answer takes a shardpb.BucketCall.
func (k *Worker) Answer(ctx context.Context, request []byte) ([]byte, error) {
	var call shardpb.BucketCall
	if err := wire.Unmarshal(request, &call); err != nil {
		return nil, err
	}
	r, err := k.Serving(int(call.Shard))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(k.ctx, cancel)()
	if call.Check == nil {
		upload, keys := k.turn.of(r.ID) // first, since its keys may be listed and forgotten meanwhile
		survey, err := r.SurveyObjects(ctx, call.Fence, upload)
		survey.Keys, survey.Marked = append(survey.Keys, keys...), k.hasSeenMarker()
		return wire.Marshal(survey), err
	}
	if err := k.check(ctx, &r, call.Check); err != nil {
		return nil, failure.New(failure.Unavailable, "%v", err)
	}
	return nil, nil
}

// A workspace is one period of a replica's checkpoint, and a folder for its files.
type workspace struct {
	*Worker
	*samples.Hold
	cold *shardpb.Cold       // of that checkpoint
	old  *shardpb.ColdPeriod // likewise
	dir  string

	blocks map[string]samples.Block // that are open, by key
}

func save(ctx context.Context, r *shard.Replica, index uint64) error {
	ctx, cancel := context.WithTimeout(ctx, logWait)
	defer cancel()
	return r.Save(ctx, index)
}

// open returns a workspace of a checkpoint at some index or beyond. The caller closes it.
func (k *Worker) open(ctx context.Context, r *shard.Replica, period int64, index uint64) (_ *workspace, err error) {
	if err := save(ctx, r, index); err != nil {
		return nil, err
	}
	w := &workspace{Worker: k, Hold: r.Samples().Hold(period), blocks: map[string]samples.Block{}}
	if w.cold, err = shard.ColdIn(w.Checkpoint); err == nil && (w.cold == nil || w.Applied < index) {
		err = samples.ErrChanged // The replica has been replaced.
	}
	if err == nil {
		err = os.MkdirAll(k.Dir, 0o755)
	}
	if err == nil {
		w.dir, err = os.MkdirTemp(k.Dir, "")
	}
	if err != nil {
		w.Hold.Close()
		return nil, err
	}
	w.old = shard.PeriodOf(w.cold, period)
	return w, nil
}

func (w *workspace) close() {
	w.Hold.Close()
	_ = os.RemoveAll(w.dir) // or else the next start does
}

// A pause is the time until something that has failed is tried again.
type pause struct {
	until  time.Time
	length time.Duration
}

// longer returns the pause after one more failure.
func (p pause) longer(longest time.Duration) pause {
	p.length = min(max(2*p.length, 2*time.Second), longest)
	return pause{time.Now().Add(p.length), p.length}
}

func (p pause) isOver() bool { return !time.Now().Before(p.until) }

// fail counts and logs the failure of a step, unless the store is stopping.
func (k *Worker) fail(step, message string, err error, attributes ...any) {
	if k.ctx.Err() == nil {
		k.failures.WithLabelValues(step).Inc()
		k.Logger.Warn(message, append(attributes, "bucket", k.Place.String(), "err", err)...)
	}
}
