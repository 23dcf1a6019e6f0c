package witness

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/lab/client"
)

// row returns the samples of a kind at one time.
func (w *Witness) row(k Kind, t int64) (samples []Sample) {
	for group := range w.groups(k) {
		for digit := range uint8(digits) {
			samples = append(samples, Cell{t, group, k, digit}.sample())
		}
	}
	return samples
}

func (w *Witness) write(node string, samples []Sample, backfill bool, patience time.Duration) *Write {
	var batch client.Batch
	for _, s := range samples {
		if s.Kind == native {
			batch.AddHistogram(s.pairs(w.config.Jobs), s.T, s.histogram())
		} else {
			batch.Add(s.pairs(w.config.Jobs), []int64{s.T}, []float64{s.value()})
		}
	}
	c := w.clients[node]
	if patience < timeout {
		c = w.hasty[node]
	}
	body, send := batch.Take(), c.Write
	if backfill {
		send = c.Backfill
	}
	attempt := &Write{Samples: samples, Backfill: backfill}
	attempt.Exchange = exchange(node, patience, func(ctx context.Context) (*client.Reply, error) { return send(ctx, body) })
	w.mu.Lock()
	defer w.mu.Unlock()
	w.record.Writes = append(w.record.Writes, attempt)
	return attempt
}

// ExpectPairs says that HA senders write from now on, so that the seal which clients are told may be earlier.
func (w *Witness) ExpectPairs() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.record.Paired = cmp.Or(w.record.Paired, Now())
}

// WriteBeside sends a write that is no part of the witness's own traffic. It records only a 503, for which the seal may wait.
func (w *Witness) WriteBeside(ctx context.Context, c *client.Client, body []byte) (*client.Reply, error) {
	sent := Now()
	reply, err := c.Write(ctx, body)
	if err == nil && reply.Status == http.StatusServiceUnavailable {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.record.TurnedAway = append(w.record.TurnedAway, Span{sent, Now()})
	}
	return reply, err
}

// backfill is for a cluster that is whole, or about to be.
func (w *Witness) backfill(ctx context.Context, samples []Sample) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if last := (&sender{Witness: w, kind: backfilled}).deliver(ctx, samples); !last.ok() {
		return fmt.Errorf("a whole cluster took no backfill: %s", &last.Exchange)
	}
	return nil
}

func (w *Witness) backfillHistory(ctx context.Context) error {
	var samples []Sample
	for _, k := range []Kind{onTime, late, once, rival, native} {
		for t := floor(w.record.Began-historyLength, historyStep); t < w.record.Began-minute; t += historyStep {
			samples = append(samples, w.row(k, t)...)
		}
	}
	for t := floor(w.record.Began-w.lag(straggler), slot); t <= w.record.Began; t += slot {
		samples = append(samples, slices.DeleteFunc(w.row(straggler, t), straggles)...)
	}
	return w.backfill(ctx, samples)
}

// A sender writes one kind of series. It keeps to one query node until that fails it.
type sender struct {
	*Witness
	kind   Kind
	node   int
	random *rand.Rand
	aside  *rand.Rand // for probePeerFill and probeLookup

	held map[int64][]Sample // late samples, by the slot in which they leave
	used map[Cell]bool

	sentTo map[int32]int64 // by group of the herd
	holes  []Sample        // what the herd has left out
}

// mostSlots bounds the batch of a sender that is catching up.
const mostSlots = 10

func (s *sender) run(ctx context.Context) {
	s.held, s.used, s.sentTo = map[int64][]Sample{}, map[Cell]bool{}, map[int32]int64{}
	for next := floor(Now(), slot) + slot; sleepMillis(ctx, next-Now()+s.random.Int64N(slot/2)); {
		var samples []Sample
		for n := 0; n < mostSlots && next <= Now(); n, next = n+1, next+slot {
			samples = append(samples, s.due(ctx, next)...)
		}
		if s.kind == onTime && next%(2*second) == 0 {
			s.askRatioBesideWrite(next)
		}
		if len(samples) > 0 {
			s.send(ctx, samples)
		}
	}
}

// due returns what the sender has to send in the slot at t.
func (s *sender) due(ctx context.Context, t int64) (samples []Sample) {
	switch s.kind {
	case herd:
		return s.herdDue(ctx, t)
	case overdue:
		return s.row(overdue, t-s.lag(overdue))
	case straggler:
		return s.stragglersDue(t)
	case late, native:
		for _, sample := range s.row(s.kind, t) {
			leaves := t + floor(s.random.Int64N(20*second), slot)
			for s.lull(leaves) {
				leaves += slot
			}
			s.held[leaves] = append(s.held[leaves], sample)
		}
		samples = s.held[t]
		delete(s.held, t)
		s.random.Shuffle(len(samples), func(i, j int) { samples[i], samples[j] = samples[j], samples[i] })
		return samples
	case edge, backfilled:
		// A backfill empties caches, and would hide their faults.
		resting := s.calm.Load() || s.config.Herd == 0 && (t-s.record.Began)%(12*second) > 3*second
		if s.lull(t) || s.kind == backfilled && resting {
			return nil
		}
		for range 16 {
			c := Cell{floor(s.oddTime(), slot), s.random.Int32N(s.groups(s.kind)), s.kind, uint8(s.random.IntN(digits))}
			if !s.used[c] {
				s.used[c], samples = true, append(samples, c.sample())
			}
		}
		return samples
	}
	return s.row(s.kind, t)
}

func (s *sender) oddTime() int64 {
	switch draw := s.random.IntN(8); {
	case s.kind == edge && draw == 0:
		return Now() + 12*minute
	case s.kind == backfilled && draw < 3:
		return floor(Now()-s.random.Int64N(historyLength), historyStep)
	case s.kind == backfilled && draw < 5:
		return Now() - s.random.Int64N(minute)
	}
	return s.pastPlace(s.random)
}

func (s *sender) send(ctx context.Context, samples []Sample) {
	switch s.kind {
	case once:
		patience := timeout
		if s.node++; s.random.IntN(3) == 0 {
			patience = time.Duration(s.random.Int64N(int64(5 * time.Millisecond)))
		}
		s.write(s.nodes[s.node%len(s.nodes)], samples, false, patience)
	case rival:
		others, other := make([]Sample, len(samples)), &sender{Witness: s.Witness, kind: rival, node: s.node + 1}
		for i := range samples {
			others[i] = Sample{samples[i].Cell, rivalMark}
		}
		var race sync.WaitGroup
		if race.Go(func() { other.deliver(ctx, others) }); s.random.IntN(2) == 0 {
			race.Wait()
		}
		s.deliver(ctx, samples)
		race.Wait()
	case late, edge, backfilled, native:
		s.probeCache(ctx, samples)
	default:
		if s.deliver(ctx, samples); s.random.IntN(8) == 0 {
			s.node++
			s.deliver(ctx, samples)
		}
	}
}

// probeCache has a query node cache the steps that a sample is about to land in. It asks again as soon
// as the sample is due: at once with a strong read or after a backfill, and otherwise in 5 s, and
// in 25 s too if it has that long.
func (s *sender) probeCache(ctx context.Context, samples []Sample) {
	c, node := samples[0].Cell, s.nodes[s.random.IntN(len(s.nodes))]
	about := Question{Query: client.Query{Start: c.T - slot, End: c.T, Step: slot, Stats: true}, Kind: c.Kind, Group: c.Group}
	q := about.apart(fmt.Sprint("x", s.random.IntN(1000)))
	written := make(chan struct{})
	s.running.Go(func() {
		s.read(node, q, false)
		<-written
		for i, wait := range c.andWhenDue(1, 0, 200, freshHealthy) {
			if q.Strong = i == 0; sleepMillis(ctx, wait) {
				s.read(node, q, false)
			}
		}
	})
	if c.Kind == backfilled {
		s.probeSharing(ctx, node, about.apart(fmt.Sprint("z", Now())), written)
	}
	s.probePeerFill(ctx, c, written)
	s.probeLookup(ctx, c, written)
	sleepMillis(ctx, 20)
	s.deliver(ctx, samples)
	close(written)
}

// probeSharing asks just before a backfill, and again just after it, whether or not the first answer
// has come. If that is still being computed, the second client must not be handed it.
func (s *sender) probeSharing(ctx context.Context, node string, q Question, written <-chan struct{}) {
	s.running.Go(func() { s.read(node, q, false) })
	s.running.Go(func() {
		if <-written; sleepMillis(ctx, 1) {
			s.read(node, q, false)
		}
	})
}

// probePeerFill is probeCache for ranges so long that query nodes fill their caches from each other.
// Some nodes are asked before the write, some just after it, and all once the sample is due.
func (s *sender) probePeerFill(ctx context.Context, c Cell, written <-chan struct{}) {
	steps := longSteps + s.aside.Int64N(longSteps)
	q := Question{Query: client.Query{End: c.T + s.aside.Int64N(steps)*slot, Step: slot, Stats: true}, Kind: c.Kind, Group: c.Group}
	q.Start = q.End - (steps-1)*slot
	q = q.apart(fmt.Sprint("y", s.aside.IntN(1000)))
	n := len(s.nodes)
	before, early, after := s.aside.Perm(n)[:1+s.aside.IntN(n)], s.aside.Perm(n)[:s.aside.IntN(n)], s.aside.Perm(n)
	ask := func(nodes []int) {
		for _, i := range nodes {
			s.read(s.nodes[i], q, false)
		}
	}
	wait := freshHealthy + 1
	if c.Kind == backfilled {
		wait = 1
	}
	s.running.Go(func() {
		ask(before)
		<-written
		ask(early)
		for _, wait := range c.andWhenDue(wait) {
			if sleepMillis(ctx, wait) {
				ask(after)
			}
		}
	})
}

// probeLookup is probeCache for series and labels: a strong look-up just after the write, and a plain
// one when it is due.
func (s *sender) probeLookup(ctx context.Context, c Cell, written <-chan struct{}) {
	q, node := Question{Kind: c.Kind, Group: allGroups, Form: listed, Reach: 1}, s.nodes[s.aside.IntN(len(s.nodes))]
	q.Query = client.Query{Lookup: lookups[s.aside.IntN(len(lookups))], Text: q.selector(), Start: c.T, End: c.T}
	s.running.Go(func() {
		<-written
		for i, wait := range c.andWhenDue(1, freshHealthy) {
			if q.Strong = i == 0; sleepMillis(ctx, wait) {
				s.read(node, q, false)
			}
		}
	})
}

// deliver sends samples until they are stored or refused, and returns the last attempt.
func (s *sender) deliver(ctx context.Context, samples []Sample) *Write {
	for ; ; s.node++ {
		attempt := s.write(s.nodes[s.node%len(s.nodes)], samples, s.kind == backfilled, timeout)
		if attempt.ok() || attempt.Status == http.StatusBadRequest || !sleepMillis(ctx, 100) {
			return attempt
		}
	}
}

func sleepMillis(ctx context.Context, ms int64) bool {
	return sleep.For(ctx, time.Duration(ms)*time.Millisecond)
}
