package witness

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/lab/client"
)

// A sample must show so long after its acknowledgement: on any cluster; on a healthy one; and
// there, if it was older than timely by then.
const (
	freshAlways  = 30 * second
	freshHealthy = 5 * second
	freshLate    = 25 * second
	timely       = minute
)

// showsWithin returns how long a healthy cluster has to show a sample.
func showsWithin(t, acked int64) int64 {
	if acked-t > timely {
		return freshLate
	}
	return freshHealthy
}

// andWhenDue takes a probe's waits, which end when a timely sample is due. It adds one if a sample that
// has just been written into the cell is due later than that.
func (c Cell) andWhenDue(waits ...int64) []int64 {
	if more := showsWithin(c.T, Now()) - freshHealthy; more > 0 && c.Kind != backfilled {
		return append(waits, more)
	}
	return waits
}

func lagOfOverdue(lateWindow int64) int64 { return floor(min(5*minute, lateWindow/2), second) }

// lag returns how far behind the clock a kind's sender is.
func (w *Witness) lag(k Kind) int64 {
	switch k {
	case overdue:
		return lagOfOverdue(w.record.LateWindow)
	case straggler:
		return floor(lagOfOverdue(w.record.LateWindow)/2, second)
	}
	return 0
}

// straggles reports whether a sample of the kind straggler is sent late. All those of one digit are, so a sum
// can be made of that digit's series and a cached partial of the others. Now and then another's is, which spoils that partial.
func straggles(s Sample) bool { return s.Digit == 0 || s.Digit == 5 && s.T%(45*second) == 0 }

func (w *Witness) stragglersDue(t int64) []Sample {
	behind := slices.DeleteFunc(w.row(straggler, t-w.lag(straggler)), func(s Sample) bool { return !straggles(s) })
	return append(behind, slices.DeleteFunc(w.row(straggler, t), straggles)...)
}

// refreshDashboards asks every query node, every second, for the same aligned panels about timely and
// late samples. A cache that serves steps for too long is then asked while it does.
func (w *Witness) refreshDashboards(ctx context.Context) {
	const before, fixedFor = 30 * second, 2 * minute
	for sleepMillis(ctx, second) {
		now := Now()
		fixed := now - (now-w.record.Began)%fixedFor
		for _, k := range []Kind{onTime, overdue, straggler} {
			lag := w.lag(k)
			// Two panels stand still while the sender passes through them, so that they never lack a step.
			// One is long enough for query nodes to share it, and one is not. The third slides with the clock.
			for i, p := range []struct{ from, to, step int64 }{
				{fixed - lag, fixed - lag + fixedFor, second},
				{fixed - lag, fixed - lag + fixedFor, 3 * second},
				{now - lag, now, second},
			} {
				query := client.Query{Start: floor(p.from-before, p.step), End: floor(p.to, p.step), Step: p.step, Stats: true}
				q := Question{Query: query, Kind: k, Group: allGroups}.apart(fmt.Sprint("panel", i))
				for _, node := range w.nodes {
					w.running.Go(func() { w.read(node, q, false) })
				}
			}
		}
	}
}

// Calm sends no backfill for a while. A backfill empties caches, so only without one can their steps
// grow as old as the promise allows. The cluster must be healthy meanwhile.
func (w *Witness) Calm(ctx context.Context, length time.Duration) {
	w.calm.Store(true)
	from := Now()
	sleepMillis(ctx, length.Milliseconds())
	w.record.Calm = Span{from, Now()}
	w.calm.Store(false)
}

// countJustDue counts a sample that a cache could have lacked until a second before the read, with no
// backfill to empty it.
func (j *judge) countJustDue(r *Read, f *fact) {
	within := showsWithin(f.T, f.acked)
	switch {
	case r.NoStore || f.acked < j.Calm.From || r.Done > j.Calm.To || r.Sent-f.acked > within+second:
	case within == freshLate:
		j.Seen[seenJustLate]++
	default:
		j.Seen[seenJustTimely]++
	}
}
