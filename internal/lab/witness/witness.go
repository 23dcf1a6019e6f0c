package witness

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanoutdb/fanout/internal/lab/client"
)

const (
	sealHeader = "Fanout-Sealed-Through"
	// timeout is when a client gives up. It bounds the requests in flight too.
	timeout = 10 * time.Second
)

// Config describes the traffic.
type Config struct {
	URLs       map[string]string // of the query nodes, by name
	Tenant     string            // that it names, if the cluster has tenants
	LateWindow time.Duration     // the stores'
	Seed       uint64
	Series     int     // in the crowd, each with two samples a second
	Herd       int     // series in the herd, if there is to be one
	Rate       float64 // queries a second
	Strict     bool    // a sample may not come and go between replies, even before it is due
	Jobs       bool    // series have jobs, and so windows. A question about one group names its job
}

// A Witness makes the traffic of one run, on a cluster that has seen no other's.
type Witness struct {
	config  Config
	nodes   []string
	clients map[string]*client.Client
	// hasty has the clients for writes that are given up within moments. If that happens just as the reply
	// arrives, net/http closes a connection that it has already lent to the next request, and fails that one.
	hasty map[string]*client.Client
	seal  atomic.Int64 // about the newest that a reply has told of
	calm  atomic.Bool  // nobody may backfill

	stop    context.CancelFunc
	running sync.WaitGroup

	mu     sync.Mutex
	record Record
}

// Start backfills some days of history, and then writes and reads until Finish or Close.
func Start(ctx context.Context, config Config) (*Witness, error) {
	w := &Witness{config: config, nodes: slices.Sorted(maps.Keys(config.URLs)), clients: map[string]*client.Client{}, hasty: map[string]*client.Client{}}
	for name, url := range config.URLs {
		w.clients[name], w.hasty[name] = client.New(url).As(config.Tenant), client.New(url).As(config.Tenant)
	}
	w.record = Record{Began: Now(), LateWindow: config.LateWindow.Milliseconds(), Strict: config.Strict, Jobs: config.Jobs}
	w.seal.Store(w.record.Began - w.record.LateWindow)
	if err := w.backfillHistory(ctx); err != nil {
		return nil, err
	}
	if err := w.backfillHerd(ctx); err != nil {
		return nil, err
	}
	ctx, w.stop = context.WithCancel(ctx)
	stream := func(k Kind, use uint64) *rand.Rand { return rand.New(rand.NewPCG(config.Seed, use<<8|uint64(k))) }
	for k := range kinds {
		s := &sender{Witness: w, kind: k, node: int(k), random: stream(k, 0), aside: stream(k, 1)}
		w.running.Go(func() { s.run(ctx) })
	}
	w.running.Go(func() { w.readAll(ctx, stream(floatKinds, 0), config.Rate, w.question) })
	w.running.Go(func() { w.readAll(ctx, stream(floatKinds, 2), config.Rate/4, w.rareQuestion) })
	w.running.Go(func() { w.readAll(ctx, stream(floatKinds, 5), config.Rate/8, w.ratioQuestion) })
	w.running.Go(func() { w.refreshDashboards(ctx) })
	if config.Herd > 0 {
		w.running.Go(func() { w.readAll(ctx, stream(herd, 2), config.Rate/8, panel) })
		w.running.Go(func() { w.repeatShortQuestions(ctx, stream(herd, 3), config.Rate/2) })
	}
	return w, nil
}

func (w *Witness) groups(k Kind) int32 {
	switch k {
	case crowd:
		return int32(max(1, w.config.Series/digits))
	case herd:
		return int32(w.config.Herd / digits)
	}
	return 3
}

// readAll asks at a fixed rate, however long the answers take. Most of its
// questions are old ones, asked again in another way or a step further on.
func (w *Witness) readAll(ctx context.Context, random *rand.Rand, rate float64, draw func(*rand.Rand) Question) {
	var kept [32]Question
	for i := range kept {
		kept[i] = draw(random)
	}
	ticker := time.NewTicker(time.Duration(float64(time.Second) / rate))
	defer ticker.Stop()
	for ; ctx.Err() == nil; <-ticker.C {
		old := &kept[random.IntN(len(kept))]
		q := *old
		switch random.IntN(6) {
		case 0, 1:
			if q = draw(random); random.IntN(10) == 0 {
				*old = q
			}
		case 2:
			old.Start, old.End = old.Start+old.Step, old.End+old.Step
		}
		q.NoStore, q.Strong, q.Stats = random.IntN(3) == 0, random.IntN(6) == 0, true
		node := w.nodes[random.IntN(len(w.nodes))]
		w.running.Go(func() { w.read(node, q, false) })
	}
}

func (w *Witness) read(node string, q Question, last bool) *Read {
	if w.config.Jobs && q.Group != allGroups { // so that shards are skipped
		group := fmt.Sprintf(`group="%d"`, q.Group)
		q.Text = strings.ReplaceAll(q.Text, group, fmt.Sprintf("%s,job=%q", group, jobOf(q.Group)))
	}
	r := &Read{Question: q, Last: last}
	r.Exchange = exchange(node, timeout, func(ctx context.Context) (*client.Reply, error) { return w.clients[node].Query(ctx, q.Query) })
	if seal, ok := r.seal(); ok && seal > w.seal.Load() {
		w.seal.Store(seal)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.record.Reads = append(w.record.Reads, r)
	return r
}

// ReadBeside asks about a tenant's series that are not the witness's own. Judge goes only by the reply's status.
func (w *Witness) ReadBeside(node, tenant string, q Question) *Read {
	r := &Read{Question: q}
	r.Exchange = exchange(node, timeout, func(ctx context.Context) (*client.Reply, error) {
		return w.clients[node].As(tenant).Query(ctx, q.Query)
	})
	w.mu.Lock()
	defer w.mu.Unlock()
	w.record.Beside = append(w.record.Beside, r)
	return r
}

func (r *Read) seal() (int64, bool) {
	seal, err := strconv.ParseInt(r.Header.Get(sealHeader), 10, 64)
	return seal, err == nil && r.ok()
}

func exchange(node string, patience time.Duration, send func(context.Context) (*client.Reply, error)) Exchange {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	e := Exchange{Node: node, Sent: Now()}
	reply, err := send(ctx)
	if e.Done = Now(); err != nil {
		reply = &client.Reply{Raw: []byte(err.Error())}
	}
	e.Reply = *reply
	return e
}

// AwaitSeal waits until clients have been told of the seal that the shards had at some time.
// It gives up after a minute, and the time by which HA senders hold the reported seal back.
func (w *Witness) AwaitSeal(ctx context.Context, at time.Time) {
	wanted, deadline := at.UnixMilli()-w.record.LateWindow, Now()+minute+w.record.hindsight(Now())
	for w.seal.Load() < wanted && Now() < deadline && sleepMillis(ctx, slot) {
	}
}

// Finish stops the traffic, brings all replicas level by a backfill, which needs
// every one of them, and reads what they hold.
func (w *Witness) Finish(ctx context.Context) error {
	w.Close()
	if err := w.backfill(ctx, w.row(crowd, floor(w.record.Began-historyLength, slot))); err != nil {
		return err
	}
	for k := range kinds {
		q := everything(k, Now())
		q.Strong = true
		if r := w.read(w.nodes[0], q, true); !r.ok() {
			return fmt.Errorf("the last read failed: %s", r)
		}
	}
	return nil
}

// Audit reads everything again, after Finish. With only one replica of each
// shard awake, it shows what that replica holds.
func (w *Witness) Audit() error {
	for k := range kinds {
		if r := w.read(w.nodes[int(k)%len(w.nodes)], everything(k, w.record.Ended-hour+5*second), true); !r.ok() {
			return fmt.Errorf("%s", r)
		}
	}
	return nil
}

// Close stops the traffic, and waits for the replies that are due.
func (w *Witness) Close() {
	w.stop()
	w.running.Wait()
	if w.record.Ended == 0 {
		w.record.Ended = Now()
	}
	for name, c := range w.clients {
		w.hasty[name].Close()
		c.Close()
	}
}

// Record stops the traffic and returns what happened, less the wounds.
func (w *Witness) Record() *Record {
	w.Close()
	return &w.record
}
