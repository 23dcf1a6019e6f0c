// Package writer continues a fleet's series by remote write, as a set of
// Prometheus servers would.
//
// Each series is sent in time order, and a request is repeated until it is
// answered for good. So behind the acknowledged frontier there is no hole,
// unless the server refused samples, which are counted.
package writer

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
)

// seriesPerQueue makes a queue send a request of some 6,000 samples a second.
const seriesPerQueue = 100_000

// Config says what a Writer sends, and where.
type Config struct {
	Fleet  *dataset.Fleet
	Client *client.Client
	From   ledger.Progress // the samples not yet acknowledged are sent
	Ledger *ledger.Ledger  // where progress is noted; may be nil
	Share  ledger.Share    // zero: every target
	Until  int64           // stop once this time is written; zero: never

	LongOnly   bool // leave out the short families
	LateRegion bool // run ledger.LateRegion's sender late
	Backfill   bool // send by backfill what remote write refuses
	// BackfillOnly does not try remote write first, for a history that is known to be sealed.
	BackfillOnly bool
	// FloatsOnly leaves out native histograms, for a server that has none.
	FloatsOnly bool
	// Replica, if set, makes it that sender of an HA pair in each of the fleet's clusters. Otherwise it is both senders, if the Ledger has Pairs.
	Replica string
	Logger  *slog.Logger
}

// Status is a Writer's state at one moment.
type Status struct {
	ledger.Progress
	// Lag is how far the slowest queue is behind where it should be.
	Lag time.Duration
	// RegionLags is the same for each region's sender. The late region's own schedule is late too.
	RegionLags [dataset.Regions]time.Duration
	// Samples counts those acknowledged, and Refused those in requests that got a 400.
	Samples, Refused, Retries int64
}

// A Writer sends one share of a fleet over several queues.
type Writer struct {
	Config
	senders []ledger.Sender
	queues  []*queue
	// encoders bounds the queues that hold an uncompressed batch.
	encoders chan *encoder

	mu                        sync.Mutex // also guards the queues' frontiers
	samples, refused, retries int64
	complained                time.Time
	receipts                  []ledger.Receipt
	firstReceipt              int // the number of receipts[0]
}

// New returns a Writer that has sent nothing yet.
func New(c Config) *Writer {
	if c.Share.Of == 0 {
		c.Share = ledger.Whole
	}
	if c.Until == 0 {
		c.Until = math.MaxInt64
	}
	w := &Writer{Config: c, encoders: make(chan *encoder, runtime.GOMAXPROCS(0))}
	if w.senders = []ledger.Sender{{Replica: c.Replica}}; c.Replica == "" && c.Ledger != nil && c.Ledger.Pairs {
		w.senders = ledger.Pair
	}
	for range cap(w.encoders) {
		w.encoders <- &encoder{}
	}
	for region := range dataset.Regions {
		w.addQueues(region)
	}
	return w
}

func (w *Writer) addQueues(region int) {
	var families []dataset.Family
	perTarget := 0
	for _, family := range dataset.Families {
		if (family.Long() || !w.LongOnly) && (family != dataset.RPCs || !w.FloatsOnly) {
			families, perTarget = append(families, family), perTarget+w.Fleet.PerTarget(family)
		}
	}
	var slots []int
	for slot := range w.Fleet.Slots() {
		if dataset.RegionOf(slot) == region && w.Share.Holds(slot) {
			slots = append(slots, slot)
		}
	}
	n := (len(slots)*perTarget + seriesPerQueue - 1) / seriesPerQueue
	for i := range n {
		w.queues = append(w.queues, &queue{
			writer: w, region: region, families: families, slots: slots[i*len(slots)/n : (i+1)*len(slots)/n],
			acknowledged: w.From.Acknowledged, sent: w.From.Sent,
		})
	}
}

// Run catches up and then keeps up, until ctx ends or Config.Until is written.
// It fails only if the server does not take remote write at all.
func (w *Writer) Run(ctx context.Context) error {
	group, groupCtx := errgroup.WithContext(ctx)
	for i, q := range w.queues {
		phase := flushPeriod * time.Duration(i) / time.Duration(len(w.queues))
		group.Go(func() error { return q.run(groupCtx, phase) })
	}
	done := make(chan error, 1)
	go func() { done <- group.Wait() }()
	for {
		select {
		case <-time.After(flushPeriod):
			if err := w.note(); err != nil {
				w.Logger.Warn("cannot note the progress, so the next run will resend some samples", "err", err)
			}
		case err := <-done:
			if ctx.Err() != nil {
				err = nil
			}
			return errors.Join(err, w.note())
		}
	}
}

func (w *Writer) note() error {
	if w.Ledger == nil {
		return nil
	}
	return w.Ledger.Advance(w.Share, w.Status().Progress)
}

// Status may be called at any time.
func (w *Writer) Status() Status {
	w.mu.Lock()
	defer w.mu.Unlock()
	s := Status{Progress: w.From, Samples: w.samples, Refused: w.refused, Retries: w.retries}
	var seen [ledger.Lanes]bool
	for _, q := range w.queues {
		lag := time.Duration(q.due()-q.oldest()) * time.Millisecond
		s.Lag, s.RegionLags[q.region] = max(s.Lag, lag), max(s.RegionLags[q.region], lag)
		for _, family := range q.families {
			lane := ledger.LaneOf(q.region, family)
			if !seen[lane] || q.acknowledged[lane] < s.Acknowledged[lane] {
				s.Acknowledged[lane], seen[lane] = q.acknowledged[lane], true
			}
			s.Sent[lane] = max(s.Sent[lane], q.sent[lane])
		}
	}
	return s
}

// complain counts a setback, and logs a few of them.
func (w *Writer) complain(counter *int64, n int, message string, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	*counter += int64(n)
	if time.Since(w.complained) > 5*time.Second {
		w.complained = time.Now()
		w.Logger.Warn(message, "err", err)
	}
}
