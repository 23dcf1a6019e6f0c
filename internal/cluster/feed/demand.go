package feed

import (
	"fmt"
	"math"
	"time"

	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

const (
	// maxSkew is how far a query node's clock may be from the stores'.
	maxSkew = 3 * time.Second
	// maxLag is how far a replica's safe time may trail a query's end: the
	// promised 30 s, less what clocks may be off and the age of a report.
	maxLag = MostBehind - 2*maxSkew
	// MostBehind is how long after its last entry a replica answers for any window that is not sealed. It
	// cannot tell dead peers from cut-off ones, which may be taking late writes into that window.
	MostBehind = 30 * time.Second
)

// A Demand is what a replica must have to answer a query.
type Demand struct {
	// These keep the answer fresh. MaxT is the last sample time that the query reads, and
	// End is the query's end. A replica whose seal has reached MaxT is fresh. Any other must have
	// reached SafeTime, must trail the present by at most MostBehind, and either that or End by at most maxLag.
	SafeTime, MaxT, End int64

	// HiddenBefore is where retention begins for this query. Shards expire samples each in their own
	// time, so all of them read by this one bound instead. They can, since they delete only a day later.
	HiddenBefore int64
	// Retention is the same for the series that are not kept longest. It depends on the query's tenants: see View.Retention.
	Retention retention.Demand
}

// MetBy reports whether a replica can vouch for the query.
func (d Demand) MetBy(p Progress) bool {
	// End is by the client's clock, which may side with the wall clocks or with the shard's.
	recent := p.Lag <= maxLag.Milliseconds() || p.Lag <= MostBehind.Milliseconds() && p.SafeTime-p.Ahead+maxLag.Milliseconds() >= d.End
	return p.Serving && (recent && p.SafeTime >= d.SafeTime || p.Final() >= d.MaxT)
}

// Shortfall says why a replica does not meet a demand.
func (p Progress) Shortfall() string {
	if !p.Serving {
		return "it has not caught up with its peers"
	}
	return fmt.Sprintf("it has only the writes until %s", time.UnixMilli(p.SafeTime).UTC().Format(time.RFC3339))
}

func (d Demand) Encode(e *wire.Encoder) {
	e.Varint(d.SafeTime)
	e.Varint(d.MaxT)
	e.Varint(d.End)
	if d.Retention != "" {
		e.Varint(hasRetention)
		e.String(string(d.Retention))
	}
	e.Varint(d.HiddenBefore)
}

// hasRetention is no HiddenBefore. It says that a Retention comes first, which happens only from cluster version 4 on.
const hasRetention = math.MaxInt64

// DecodeDemand reads what Encode wrote.
func DecodeDemand(d *wire.Decoder) Demand {
	demand := Demand{SafeTime: d.Varint(), MaxT: d.Varint(), End: d.Varint(), HiddenBefore: d.Varint()}
	if demand.HiddenBefore == hasRetention {
		demand.Retention, demand.HiddenBefore = retention.Demand(d.String()), d.Varint()
	}
	return demand
}
