package api

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	methodCosts = "costs"

	costPeriod, costPeriods = 10 * time.Minute, 6
	// costEntries is how many queries, and how many clients, the ledger keeps for one period. When it
	// is full, it forgets the cheaper half.
	costEntries = 256
	costsShown  = 20
	costText    = 1024 // bytes of a query
)

// A Cost is what one query's text, or one client, has cost the stores.
type Cost struct {
	Name       string  `json:"name"`
	Requests   int64   `json:"requests"` // of those that reached the stores
	CPUSeconds float64 `json:"cpuSeconds"`
}

// Costs is the data of /api/v1/status/costs: the most expensive queries and clients of about the last hour.
type Costs struct {
	Queries []Cost `json:"queries"`
	Clients []Cost `json:"clients"`
}

type costTable map[string]Cost

func (t costTable) add(costs ...Cost) {
	for _, c := range costs {
		sum, known := t[c.Name]
		if !known {
			sum.Name = strings.Clone(c.Name)
		}
		t[sum.Name] = Cost{sum.Name, sum.Requests + c.Requests, sum.CPUSeconds + c.CPUSeconds}
		if len(t) > costEntries {
			for _, cheap := range t.costliest(len(t))[costEntries/2:] {
				delete(t, cheap.Name)
			}
		}
	}
}

func (t costTable) costliest(n int) []Cost {
	all := slices.AppendSeq([]Cost{}, maps.Values(t))
	slices.SortFunc(all, func(a, b Cost) int { return cmp.Compare(b.CPUSeconds, a.CPUSeconds) })
	return all[:min(len(all), n)]
}

// A costLedger has this node's costs, period by period.
type costLedger struct {
	mu      sync.Mutex
	periods [costPeriods]struct {
		began            time.Time
		queries, clients costTable
	}
}

func (l *costLedger) note(now time.Time, query, client string, cpuSeconds float64) {
	if cpuSeconds == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	began := now.Truncate(costPeriod)
	p := &l.periods[uint64(began.Unix())/uint64(costPeriod.Seconds())%costPeriods]
	if !p.began.Equal(began) {
		p.began, p.queries, p.clients = began, costTable{}, costTable{}
	}
	p.queries.add(Cost{query[:min(len(query), costText)], 1, cpuSeconds})
	p.clients.add(Cost{client, 1, cpuSeconds})
}

func (l *costLedger) lastHour(now time.Time) Costs {
	l.mu.Lock()
	defer l.mu.Unlock()
	queries, clients := costTable{}, costTable{}
	for _, p := range l.periods {
		if now.Sub(p.began) < costPeriods*costPeriod {
			queries.add(p.queries.costliest(costEntries)...)
			clients.add(p.clients.costliest(costEntries)...)
		}
	}
	return Costs{queries.costliest(4 * costsShown), clients.costliest(4 * costsShown)}
}

func (s *server) serveCosts(context.Context, []byte) ([]byte, error) {
	return json.Marshal(s.costs.lastHour(s.Now()))
}

// costStatus adds up the ledgers of all query nodes.
func (s *server) costStatus(c *call) error {
	const longestReply = 1 << 20
	ledgers, warnings, err := gather(s, c, methodCosts, "queries", longestReply, s.costs.lastHour(s.Now()))
	if err != nil {
		return err
	}
	queries, clients := costTable{}, costTable{}
	for _, ledger := range ledgers {
		queries.add(ledger.Queries...)
		clients.add(ledger.Clients...)
	}
	return c.reply(func(e *encoder) { e.marshal(Costs{queries.costliest(costsShown), clients.costliest(costsShown)}) }, warnings, nil)
}
