package api

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/tenant"
)

const (
	methodCosts = "costs"

	costPeriod, costPeriods = 10 * time.Minute, 6
	// costEntries is how many queries, and how many clients, the ledger keeps for one period. When it
	// is full, it forgets the cheaper half.
	costEntries, costEntriesOfTenants = 256, 1024
	costsShown                        = 20
	costText                          = 1024 // bytes of a query
)

// A Cost is what one query's text, or one client, has cost the stores.
type Cost struct {
	Name       string  `json:"name"`
	Requests   int64   `json:"requests"` // of those that reached the stores
	CPUSeconds float64 `json:"cpuSeconds"`
	Tenant     string  `json:"tenant,omitempty"` // or several, as a|b
}

// Costs is the data of /api/v1/status/costs: the most expensive queries and clients of about the last hour.
type Costs struct {
	Queries []Cost `json:"queries"`
	Clients []Cost `json:"clients"`
}

// A costTable is by tenant and name.
type costTable map[[2]string]Cost

func (t costTable) add(costs ...Cost) {
	for _, c := range costs {
		sum, known := t[[2]string{c.Tenant, c.Name}]
		if !known {
			sum.Tenant, sum.Name = strings.Clone(c.Tenant), strings.Clone(c.Name)
		}
		t[[2]string{sum.Tenant, sum.Name}] = Cost{sum.Name, sum.Requests + c.Requests, sum.CPUSeconds + c.CPUSeconds, sum.Tenant}
		if c.Tenant == "" && len(t) > costEntries || len(t) > costEntriesOfTenants {
			t.halve()
		}
	}
}

// halve keeps each tenant's costliest entry, then each one's second, and so on. So no tenant pushes out the others'.
func (t costTable) halve() {
	ranks, seen := map[Cost]int{}, map[string]int{}
	all := t.costliest(len(t))
	for _, c := range all {
		ranks[c] = seen[c.Tenant]
		seen[c.Tenant]++
	}
	slices.SortStableFunc(all, func(a, b Cost) int { return ranks[a] - ranks[b] })
	for _, cheap := range all[len(all)/2:] {
		delete(t, [2]string{cheap.Tenant, cheap.Name})
	}
}

// addOwn adds those of another table's entries that some tenants may see.
func (t costTable) addOwn(other costTable, of tenant.Scope) {
	for _, c := range other.costliest(len(other)) {
		if of.Includes(c.Tenant) {
			t.add(c)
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

func (l *costLedger) note(now time.Time, tenants, query, client string, cpuSeconds float64) {
	if cpuSeconds == 0 || len(tenants) > costText {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	began := now.Truncate(costPeriod)
	p := &l.periods[uint64(began.Unix())/uint64(costPeriod.Seconds())%costPeriods]
	if !p.began.Equal(began) {
		p.began, p.queries, p.clients = began, costTable{}, costTable{}
	}
	p.queries.add(Cost{query[:min(len(query), costText)], 1, cpuSeconds, tenants})
	p.clients.add(Cost{client, 1, cpuSeconds, tenants})
}

func (l *costLedger) lastHour(now time.Time, of tenant.Scope) Costs {
	l.mu.Lock()
	defer l.mu.Unlock()
	queries, clients := costTable{}, costTable{}
	for _, p := range l.periods {
		if now.Sub(p.began) < costPeriods*costPeriod {
			queries.addOwn(p.queries, of)
			clients.addOwn(p.clients, of)
		}
	}
	return Costs{queries.costliest(4 * costsShown), clients.costliest(4 * costsShown)}
}

func (s *server) costsOf(tenants tenant.Scope) Costs { return s.costs.lastHour(s.Now(), tenants) }

// costStatus adds up the ledgers of all query nodes.
func (s *server) costStatus(c *call) error {
	const longestReply = 1 << 20
	ledgers, warnings, err := gather(s, c, methodCosts, "queries", longestReply, s.costsOf)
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
