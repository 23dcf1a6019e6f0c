package sched

import (
	"encoding/binary"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/cluster/scatter"
)

// ErrRefused says that a read's priority is below the store's threshold.
var ErrRefused = errors.New("the store is too busy for a read of this priority")

// A gate is a store's one admission threshold, after DAGOR (Zhou et al., SoCC 2018). It keeps a histogram of the
// demand by priority, and admits from the top as much as the queueing delay allows. DAGOR moves that amount by 5%
// a second, which would take over a minute to meet a fortyfold surge. Here it follows the delay at once.
type gate struct {
	mu        sync.Mutex
	demand    [scatter.Priorities]float64 // reads, which fade over demandMemory
	queued    [scatter.Classes]int
	cost      [scatter.Classes]float64 // the mean of the last reads, in seconds of one core
	threshold scatter.Threshold
	movedAt   time.Time
}

const moveEvery, demandMemory = 10 * time.Millisecond, time.Second

// targets has the delay at which a class, with those before it, is admitted at the store's capacity.
var targets = [scatter.Classes]float64{
	scatter.Rule: 0.5, scatter.Refresh: 1, scatter.Light: 0.3, scatter.LargeRule: 0.3,
	scatter.Heavy: 0.3, scatter.Heavier: 1, scatter.Heaviest: 5,
}

// firstCosts stand in until a class has been priced.
var firstCosts = [scatter.Classes]float64{
	scatter.Rule: 0.002, scatter.Refresh: 0.005, scatter.Light: 0.005, scatter.LargeRule: 0.05,
	scatter.Heavy: 0.05, scatter.Heavier: 0.5, scatter.Heaviest: 3,
}

// enter counts a read, and those that its query node has refused for us. If it is admitted, the caller must call leave.
func (g *gate) enter(t scatter.Ticket, cores int) (_ scatter.Threshold, admitted bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.demand[int(t.Priority)%scatter.Priorities]++
	for b := []byte(t.Refused); len(b) >= 2; b = b[2:] {
		g.demand[int(binary.LittleEndian.Uint16(b))%scatter.Priorities]++
	}
	if now := time.Now(); now.Sub(g.movedAt) >= moveEvery {
		g.move(now, float64(cores))
	}
	if admitted = !g.threshold.Refuses(t.Priority); admitted {
		g.queued[t.Class]++
	}
	return g.threshold, admitted
}

func (g *gate) leave(c scatter.Class, cost time.Duration) scatter.Threshold {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.queued[c]--
	g.cost[c] += (cost.Seconds() - g.cost[c]) / 8
	return g.threshold
}

// move sets the threshold. A class's delay is the work that is queued in it and in those before it, since
// later ones hardly hold it up. A delay that is measured as reads begin would tell of a surge too late.
func (g *gate) move(now time.Time, cores float64) {
	fade := math.Exp(-now.Sub(g.movedAt).Seconds() / demandMemory.Seconds())
	g.threshold, g.movedAt = 0, now
	var delay, load float64
	p := 1
	for _, c := range scatter.ByPriority {
		delay += float64(g.queued[c]) * g.cost[c] / cores
		allowed := cores * math.Pow(targets[c]/delay, 2)
		for range scatter.Bands * scatter.Hashes {
			load += g.demand[p] * g.cost[c] / demandMemory.Seconds()
			if g.threshold == 0 && load > allowed && g.demand[p] > 0.01 {
				g.threshold = scatter.Threshold(scatter.Priorities - p)
			}
			if g.demand[p] *= fade; g.demand[p] < 1e-6 {
				g.demand[p] = 0
			}
			p++
		}
	}
}
