package store

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/placement/planner"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/table"
	"github.com/fanoutdb/fanout/internal/store/shard"
)

const (
	// loadsWait is how long a decision waits for new ones, if the last are older than loadsStale.
	loadsWait, loadsStale = 200 * time.Millisecond, time.Second
	// loadsPatience is how long one store is given.
	loadsPatience = 500 * time.Millisecond
	// loadsIdle is the time without a survey after which its links are closed, or else they would be pinged for ever.
	loadsIdle = time.Minute
)

// A loadGauge surveys the shards' loads, but only while the planner has decisions to make.
type loadGauge struct {
	wanted chan struct{} // holds a token while a survey is

	mu    sync.Mutex
	loads []planner.Load
	heard time.Time
	next  chan struct{} // is closed after the next survey
}

func (g *loadGauge) start(ctx context.Context, n *Node, running *sync.WaitGroup) {
	g.wanted, g.next = make(chan struct{}, 1), make(chan struct{})
	running.Go(func() {
		var idle <-chan time.Time
		for known := map[uint32]*table.Load{}; ; {
			select {
			case <-g.wanted:
				t := n.topology.Load()
				loads, _ := table.Survey(ctx, n.config.Peers, t, loadsPatience, nil) // A shard that is silent keeps its last load.
				for _, l := range loads {
					known[l.Shard] = l
				}
				g.publish(known)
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

func (g *loadGauge) publish(known map[uint32]*table.Load) {
	var loads []planner.Load
	for _, l := range known {
		loads = append(loads, planner.Load{Owned: l.Owned(), Series: l.Series})
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.loads, g.heard = loads, time.Now()
	close(g.next)
	g.next = make(chan struct{})
	select {
	case <-g.wanted:
	default:
	}
}

// recent returns the last loads, and when they were heard.
func (g *loadGauge) recent(ctx context.Context) ([]planner.Load, time.Time) {
	g.mu.Lock()
	age, next := time.Since(g.heard), g.next
	g.mu.Unlock()
	if age > planner.ReportPeriod {
		select {
		case g.wanted <- struct{}{}:
		default:
		}
	}
	if age > loadsStale {
		select {
		case <-next:
		case <-time.After(loadsWait):
		case <-ctx.Done():
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.loads, g.heard
}

func (n *Node) handleLoads(ctx context.Context, body []byte) ([]byte, error) {
	var question table.LoadQuestion
	if err := wire.Unmarshal(body, &question); err != nil {
		return nil, err
	}
	var answer table.LoadAnswer
	for _, id := range question.Shards {
		if r, err := n.serving(int(id)); err == nil {
			if l, err := loadOf(&r, question.ByKey); err == nil { // or else another replica is asked
				answer.Loads = append(answer.Loads, l)
			}
		}
	}
	return n.marshalHeld(ctx, &answer)
}

func loadOf(r *shard.Replica, byKey bool) (*table.Load, error) {
	owned, series := r.Range(), r.ActiveByKey()
	if series == nil {
		return nil, errors.New("its labels are damaged")
	}
	l := &table.Load{Shard: uint32(r.ID), First: uint64(owned.First), Last: uint64(owned.Last)}
	for _, n := range series {
		l.Series += n
	}
	if !byKey {
		return l, nil
	}
	samples, err := r.SamplesByKey(series)
	for key, n := range series {
		l.Keys = append(l.Keys, &table.KeyLoad{Id: key.Proto(), Series: n, Samples: samples[key]})
	}
	return l, err
}
