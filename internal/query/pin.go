package query

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
)

// A query reads one pin from start to end. If no replica in reach can serve that, the query begins again at another.
// That takes the loss of two replicas of a shard, or more writes into the query's window than the stores can keep track of.
// It also happens if a shard splits, and the child leaves its stores, while the query runs.

// mostPins bounds the pins that one query tries, beside those that splits and floods cost it.
const mostPins = 4

// A pin that is forgotten after outlastedAfter was lost to a flood of writes. The next may well last, so only the query's timeout bounds those.
const outlastedAfter = time.Second

// A pinning says how a read chooses its pin. The zero value is for a first try.
type pinning struct {
	tried   int       // how many pins have failed it
	lowest  bool      // some replica had not reached the last one
	arrived time.Time // when the first try began
}

// pollsFirst reports whether the stores' last reports have proved to be no guide.
func (p pinning) pollsFirst() bool { return p.tried > 1 || p.tried == 1 && !p.lowest }

// evaluate evaluates a plan, and begins again for as long as another pin might mend its error.
func (n *Node) evaluate(ctx context.Context, r Request, p *plan.Plan, account *budget.Account) (*Result, error) {
	how := pinning{arrived: time.Now()}
	for splits, outlasted := 0, 0; ; {
		began := time.Now()
		result, err := n.evaluateOnce(ctx, r, p, how, account)
		missed, ok := errors.AsType[scatter.PinMissed](err)
		if missed.Miss == scatter.OtherRange && splits < dispatch.MostSplits {
			splits++
			if n.AwaitLayout(ctx, feed.Demand{MaxT: math.MinInt64, End: math.MinInt64}) != nil {
				return result, err
			}
		}
		if missed.Miss == scatter.Forgotten && time.Since(began) >= outlastedAfter {
			outlasted++
		}
		how.tried, how.lowest = how.tried+1, missed.Miss == scatter.NotReached
		if !ok || how.tried-splits-outlasted == mostPins || r.Strong && how.lowest { // A strong read cannot take a lower pin.
			return result, err
		}
		n.repinned.Inc()
		account.ForgetWork()
	}
}
