package budget

import (
	"cmp"
	"math"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/fanoutdb/fanout/internal/base/failure"
)

// unlimited leaves room to add to it.
const unlimited = math.MaxInt64 / 16

// Limits bound one query. A zero sets no bound.
type Limits struct {
	Series   int64         // that one stage selects
	CPU      time.Duration // the price of all stages on all stores
	Transfer int64         // bytes between nodes
	Result   int64         // bytes of JSON

	// TaskBytes is the bytes of state that one task of a large stage should have.
	// By default it follows from the pool's size.
	TaskBytes int64

	Thresholds
}

// Thresholds say when work is done another way. They refuse nothing and change no
// answer. Tests lower them, so that small data takes the paths of large data.
// A zero gives the default.
type Thresholds struct {
	// BatchPoints bounds series times steps in one batch of a store's scan, so that its rows stay in the processor's cache.
	BatchPoints int
	// KernelSamples bounds the samples of one series that are evaluated between looks at a query's context.
	KernelSamples int
	// NarrowBytes is the size from which a join's build side is filtered before it is sent.
	NarrowBytes int64
	// BracketWidth is how far, in standard errors, a quantile's brackets reach.
	BracketWidth float64
}

// Limits returns the account's limits, none of them zero.
func (a *Account) Limits() Limits {
	l := Limits{TaskBytes: 16 << 20}
	if a != nil && a.pool != nil {
		if l = a.pool.Limits; a.limits.Load() != nil {
			l = *a.limits.Load()
		}
		l.TaskBytes = cmp.Or(l.TaskBytes, min(a.pool.size/32, 16<<20)+1)
	}
	for _, limit := range []*int64{&l.Series, (*int64)(&l.CPU), &l.Transfer, &l.Result} {
		*limit = cmp.Or(*limit, unlimited)
	}
	l.Thresholds = Thresholds{
		BatchPoints:   cmp.Or(l.BatchPoints, 1<<10),
		KernelSamples: cmp.Or(l.KernelSamples, 1<<22), // under half a second of the slowest function
		NarrowBytes:   cmp.Or(l.NarrowBytes, 8<<10),
		BracketWidth:  cmp.Or(l.BracketWidth, 5), // about one quantile in a million lies outside
	}
	return l
}

// SetLimits gives the account its tenants' limits in place of its pool's.
func (a *Account) SetLimits(l Limits) {
	if a != nil && a.pool != nil && l != a.pool.Limits {
		a.limits.Store(new(l))
	}
}

// Work is what one stage of a query costs.
type Work struct {
	Series   int64   `json:"series"`
	Samples  int64   `json:"samples"`
	CPU      float64 `json:"cpuSeconds"` // of the stores, by their price
	Transfer int64   `json:"networkBytes"`
}

// Plus returns the work of two stages. Series are limited for each stage, and so do not add up.
func (w Work) Plus(other Work) Work {
	return Work{Series: max(w.Series, other.Series), Samples: w.Samples + other.Samples, CPU: w.CPU + other.CPU, Transfer: w.Transfer + other.Transfer}
}

type spent struct{ cpuMicros, transfer atomic.Int64 }

// Spend counts a stage against the limits.
func (a *Account) Spend(w Work) error {
	if a == nil {
		return nil
	}
	cpuMicros := a.spent.cpuMicros.Add(Bound(w.CPU * 1e6))
	w.Transfer = a.spent.transfer.Add(w.Transfer)
	switch l := a.Limits(); {
	case w.Series > l.Series:
		return a.over("selects", humanize.Comma, w.Series, l.Series, " series", "series", "--max-query-series")
	case cpuMicros > l.CPU.Microseconds():
		return a.over("takes", seconds, cpuMicros, l.CPU.Microseconds(), " of the stores' CPU", "CPU", "--max-query-cpu")
	case w.Transfer > l.Transfer:
		return a.over("moves", bytes, w.Transfer, l.Transfer, " between nodes", "transfer", "--max-query-transfer")
	}
	return nil
}

// ForgetWork takes back all calls of Spend, for a request that begins again.
func (a *Account) ForgetWork() {
	if a != nil {
		a.spent.cpuMicros.Store(0)
		a.spent.transfer.Store(0)
	}
}

// CheckResult refuses a result of so many bytes or more, if that is over the limit.
func (a *Account) CheckResult(size int64) error {
	if limit := a.Limits().Result; size > limit {
		return a.over("returns", bytes, size, limit, " or more", "result", "--max-result-size")
	}
	return nil
}

func seconds(micros int64) string { return humanize.Commaf(math.Round(float64(micros)/1e3)/1e3) + " s" }

func (a *Account) over(verb string, format func(int64) string, need, limit int64, unit, name, flag string) error {
	if a != nil && a.limits.Load() != nil {
		flag = "the tenant's budget in --runtime-config.file, or without one " + flag
	}
	return failure.New(failure.Execution, "query %s about %s%s, but the %s budget is %s: ask for fewer series, groups or steps, or raise %s",
		verb, format(need), unit, name, format(limit), flag)
}

// Bound turns an estimate into an amount that can be added to without overflow.
func Bound(estimate float64) int64 { return int64(math.Min(estimate, 1<<55)) }
