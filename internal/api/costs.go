package api

import (
	"cmp"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/api/response"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/query/running"
)

const (
	methodCosts = "costs"

	costPeriod, costPeriods = 10 * time.Minute, 6
	// costEntries is how many entries each of the ledger's tables keeps for one period. When it
	// is full, it forgets the cheaper half.
	costEntries, costEntriesOfTenants = 256, 1024
	usualCosts, mostCosts             = 20, 200   // in each list of a reply
	costText, costName                = 1024, 100 // bytes of a query, and of a dashboard's or a panel's id or title
)

// A Cost is what one query's text, one client, one dashboard or one panel has cost the stores.
type Cost struct {
	Name       string  `json:"name"`     // for a panel, its dashboard's uid
	Requests   int64   `json:"requests"` // of those that reached the stores
	CPUSeconds float64 `json:"cpuSeconds"`
	Tenant     string  `json:"tenant,omitempty"` // or several, as a|b
	Panel      string  `json:"panel,omitempty"`  // its id

	// These describe the entry, and come from any one of its requests.
	Title      string `json:"title,omitempty"` // the dashboard's
	PanelTitle string `json:"panelTitle,omitempty"`
	Query      string `json:"query,omitempty"` // one of a panel's
}

type costKey struct{ tenant, name, panel string }

func (c Cost) key() costKey { return costKey{c.Tenant, c.Name, c.Panel} }

// costsBy has one T for each way in which costs are added up.
type costsBy[T any] struct {
	Queries    T `json:"queries"`
	Clients    T `json:"clients"`
	Dashboards T `json:"dashboards"`
	Panels     T `json:"panels"`
}

func (c *costsBy[T]) each() [4]*T { return [...]*T{&c.Queries, &c.Clients, &c.Dashboards, &c.Panels} }

// Costs is the data of /api/v1/status/costs: what has cost most in about the last hour.
type Costs = costsBy[[]Cost]

type costTables = costsBy[costTable]

// costliestOf returns up to n entries of each table.
func costliestOf(tables *costTables, n int) (lists Costs) {
	for i, table := range tables.each() {
		*lists.each()[i] = table.costliest(n)
	}
	return lists
}

// A costTable is bounded. Its zero value is empty.
type costTable map[costKey]Cost

func (t *costTable) add(costs ...Cost) {
	if *t == nil {
		*t = costTable{}
	}
	for _, c := range costs {
		sum, known := (*t)[c.key()]
		if known {
			sum.Requests += c.Requests
			sum.CPUSeconds += c.CPUSeconds
		} else {
			sum = c
			for _, text := range []*string{&sum.Tenant, &sum.Name, &sum.Panel, &sum.Title, &sum.PanelTitle, &sum.Query} {
				*text = strings.Clone(*text) // It may be a part of a large request.
			}
		}
		(*t)[sum.key()] = sum
		if c.Tenant == "" && len(*t) > costEntries || len(*t) > costEntriesOfTenants {
			t.halve()
		}
	}
}

// halve keeps each tenant's costliest entry, then each one's second, and so on. So no tenant pushes out the others'.
func (t costTable) halve() {
	ranks, seen := map[costKey]int{}, map[string]int{}
	all := t.costliest(len(t))
	for _, c := range all {
		ranks[c.key()] = seen[c.Tenant]
		seen[c.Tenant]++
	}
	slices.SortStableFunc(all, func(a, b Cost) int { return ranks[a.key()] - ranks[b.key()] })
	for _, cheap := range all[len(all)/2:] {
		delete(t, cheap.key())
	}
}

// addOwn adds those of another table's entries that some tenants may see.
func (t *costTable) addOwn(other costTable, of tenant.Scope) {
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
		began time.Time
		costTables
	}
}

// note adds a cost, which has no names yet, to each table that has a place for it.
func (l *costLedger) note(now time.Time, asker running.Asker, query string, cost Cost) {
	if len(cost.Tenant) > costText {
		return
	}
	query = query[:min(len(query), costText)]
	l.mu.Lock()
	defer l.mu.Unlock()
	began := now.Truncate(costPeriod)
	p := &l.periods[uint64(began.Unix())/uint64(costPeriod.Seconds())%costPeriods]
	if !p.began.Equal(began) {
		p.began, p.costTables = began, costTables{}
	}
	cost.Name = query
	p.Queries.add(cost)
	cost.Name = asker.Client
	p.Clients.add(cost)
	cost.Name, cost.Title = asker.Dashboard, asker.DashboardTitle
	if cost.Name == "" {
		return
	}
	p.Dashboards.add(cost)
	cost.Panel, cost.PanelTitle, cost.Query = asker.Panel, asker.PanelTitle, query
	if cost.Panel != "" {
		p.Panels.add(cost)
	}
}

// forgetQueries drops the text of some tenants' queries, which may have labels that they have deleted.
func (l *costLedger) forgetQueries(of tenant.Scope) {
	l.mu.Lock()
	defer l.mu.Unlock()
	isOwn := func(key costKey, _ Cost) bool {
		return slices.ContainsFunc(strings.Split(key.tenant, "|"), of.Includes)
	}
	for _, p := range l.periods {
		maps.DeleteFunc(p.Queries, isOwn)
		for key, c := range p.Panels {
			if isOwn(key, c) {
				c.Query = ""
				p.Panels[key] = c
			}
		}
	}
}

// nameIn returns the start of a header's value, which may be percent-encoded.
func nameIn(h http.Header, header string) string {
	name := h.Get(header)
	if decoded, err := url.PathUnescape(name); err == nil {
		name = decoded
	}
	return strings.ToValidUTF8(name[:min(len(name), costName)], "")
}

func (l *costLedger) lastHour(now time.Time, of tenant.Scope) Costs {
	var sums costTables
	for _, period := range l.recent(now) {
		for i, table := range period.each() {
			sums.each()[i].addOwn(*table, of)
		}
	}
	return costliestOf(&sums, mostCosts)
}

// recent returns copies of the last hour's tables, so that no query waits while they are sorted.
func (l *costLedger) recent(now time.Time) (copies []costTables) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, p := range l.periods {
		if now.Sub(p.began) < costPeriods*costPeriod {
			for _, table := range p.each() {
				*table = maps.Clone(*table)
			}
			copies = append(copies, p.costTables)
		}
	}
	return copies
}

func (s *server) costsOf(tenants tenant.Scope) Costs { return s.costs.lastHour(s.Now(), tenants) }

// allCosts adds up the ledgers of all query nodes.
func (s *server) allCosts(c *call) (sums costTables, warnings []string, err error) {
	const replyBytes = 1 << 20
	ledgers, warnings, err := gather(s, c, methodCosts, "queries", replyBytes, s.costsOf)
	for _, ledger := range ledgers {
		for i, list := range ledger.each() {
			sums.each()[i].add(*list...)
		}
	}
	return sums, warnings, err
}

func (s *server) costStatus(c *call) error {
	limit := c.limit()
	if limit == math.MaxInt {
		limit = usualCosts
	}
	if c.err != nil {
		return c.err
	}
	sums, warnings, err := s.allCosts(c)
	if err != nil {
		return err
	}
	return c.reply(func(e *response.Encoder) { e.Marshal(costliestOf(&sums, min(limit, mostCosts))) }, warnings, nil)
}
