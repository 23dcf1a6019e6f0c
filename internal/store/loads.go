package store

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/placement/planner"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/table"
	"github.com/fanoutdb/fanout/internal/store/shard"
)

const (
	// loadsWait is how long a decision waits for a survey, if it needs sizes or the last is older than loadsStale.
	loadsWait, loadsStale = 200 * time.Millisecond, time.Second
	// loadsPatience is how long one store is given.
	loadsPatience = 500 * time.Millisecond
	// loadsPause is the least time between two surveys.
	loadsPause = 20 * time.Millisecond
	// loadsIdle is the time without a survey after which its links are closed, or else they would be pinged for ever.
	loadsIdle = time.Minute
	// mostSized bounds the keys of one survey. The planner estimates the sizes of others.
	mostSized = 256
)

// A loadGauge surveys the shards' loads, but only while the planner has decisions to make, or a shard refuses series.
type loadGauge struct {
	wanted chan struct{} // holds a token while the next survey is

	mu         sync.Mutex
	last, next *survey
}

// A survey is not modified once it is done.
type survey struct {
	done    chan struct{}
	sizes   map[placement.ID]int64 // the active series of some keys
	partial bool                   // some shard has not answered
	loads   []planner.Load
	heard   time.Time
}

func newSurvey() *survey { return &survey{done: make(chan struct{}), sizes: map[placement.ID]int64{}} }

func (g *loadGauge) start(ctx context.Context, n *Node, running *sync.WaitGroup) {
	g.wanted, g.last, g.next = make(chan struct{}, 1), new(survey), newSurvey()
	running.Go(func() {
		var idle <-chan time.Time
		for known := map[uint32]planner.Load{}; ; {
			select {
			case <-g.wanted:
				g.survey(ctx, n, known)
				sleep.For(ctx, loadsPause)
				idle = time.After(loadsIdle)
			case <-idle:
				for _, store := range n.topology.Load().Stores() {
					n.config.Peers.Apart(store).HangUp()
				}
			case <-ctx.Done():
				return
			}
		}
	})
}

// survey makes the next one. A shard that is silent keeps the load that is known of it.
func (g *loadGauge) survey(ctx context.Context, n *Node, known map[uint32]planner.Load) {
	g.mu.Lock()
	s := g.next
	g.next = newSurvey()
	g.mu.Unlock()
	var about table.LoadQuestion
	for id := range s.sizes {
		about.Keys = append(about.Keys, id.Proto())
	}
	loads, err := table.Survey(ctx, n.config.Peers, n.topology.Load(), loadsPatience, &about, func(key *table.KeyLoad) {
		s.sizes[placement.IDOf(key.Id)] += key.Series
	})
	s.partial = err != nil
	for _, l := range loads {
		known[l.Shard] = planner.Load{Owned: l.Owned(), Series: l.Series}
	}
	s.loads, s.heard = slices.Collect(maps.Values(known)), time.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.last = s
	close(s.done)
}

// recent returns a survey, with the sizes of some keys if those are found in time.
func (g *loadGauge) recent(ctx context.Context, keys []placement.ID) survey {
	g.mu.Lock()
	last, next := *g.last, g.next
	for _, id := range keys[:min(len(keys), max(mostSized-len(next.sizes), 0))] {
		next.sizes[id] = 0
	}
	g.mu.Unlock()
	age := time.Since(last.heard)
	if age > planner.ReportPeriod || len(keys) > 0 {
		g.want()
	}
	if age > loadsStale || len(keys) > 0 {
		select {
		case <-next.done:
			if last = *next; !last.partial {
				return last
			}
		case <-time.After(loadsWait):
		case <-ctx.Done():
		}
	}
	last.sizes = nil
	return last
}

func (g *loadGauge) want() {
	select {
	case g.wanted <- struct{}{}:
	default:
	}
}

// countJobs is shard.Config.CountJobs.
func (g *loadGauge) countJobs(ctx context.Context, jobs []placement.ID) (all int64, ofJob map[placement.ID]int64, _ error) {
	g.mu.Lock()
	next := g.next
	for _, job := range jobs {
		next.sizes[job] = 0
	}
	g.mu.Unlock()
	g.want()
	select {
	case <-next.done:
	case <-ctx.Done():
		return 0, nil, ctx.Err()
	}
	for _, l := range next.loads {
		all += l.Series
	}
	return all, next.sizes, nil
}

func (n *Node) handleLoads(ctx context.Context, body []byte) ([]byte, error) {
	var question table.LoadQuestion
	if err := wire.Unmarshal(body, &question); err != nil {
		return nil, err
	}
	var answer table.LoadAnswer
	for _, id := range question.Shards {
		if r, err := n.serving(int(id)); err == nil {
			if l, err := loadOf(&r, &question); err == nil { // or else another replica is asked
				answer.Loads = append(answer.Loads, l)
			}
		}
	}
	return n.marshalHeld(ctx, &answer)
}

func loadOf(r *shard.Replica, about *table.LoadQuestion) (*table.Load, error) {
	owned, series := r.Range(), r.ActiveByKey()
	if series == nil {
		return nil, errors.New("its labels are damaged")
	}
	l := &table.Load{Shard: uint32(r.ID), First: uint64(owned.First), Last: uint64(owned.Last)}
	ofJob := map[placement.ID]int64{}
	for key, n := range series {
		l.Series += n
		ofJob[key.WholeJob()] += n
	}
	if !about.AllKeys {
		for _, key := range about.Keys {
			if n := max(series[placement.IDOf(key)], ofJob[placement.IDOf(key)]); n > 0 {
				l.Keys = append(l.Keys, &table.KeyLoad{Id: key, Series: n})
			}
		}
		return l, nil
	}
	samples, err := r.SamplesByKey(series)
	for key, n := range series {
		l.Keys = append(l.Keys, &table.KeyLoad{Id: key.Proto(), Series: n, Samples: samples[key]})
	}
	return l, err
}
