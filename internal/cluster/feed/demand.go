package feed

import (
	"fmt"
	"time"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

const (
	// maxSkew is how far a query node's clock may be from the stores'.
	maxSkew = 3 * time.Second
	// maxLag is how far a replica's safe time may trail a query's end: the
	// promised 30 s, less what clocks may be off and the age of a report.
	maxLag = 30*time.Second - 2*maxSkew
)

// A Demand is what a replica must have to answer a query.
type Demand struct {
	// To be fresh, it has sealed all that is read, which ends at MaxT. Or else it has
	// this safe time, and trails either the present or the query's End by maxLag at most.
	SafeTime, MaxT, End int64
	// To be repeatable, it has every write behind any seal that any client has been
	// told of: it has sealed as far, or has got past the last such write.
	Seal, SealedStamp int64
}

// MetBy reports whether a replica can vouch for the query.
func (d Demand) MetBy(p Progress) bool {
	return p.Serving && d.fresh(p) && (p.Seal >= d.Seal || p.SafeTime > d.SealedStamp)
}

func (d Demand) fresh(p Progress) bool {
	// End is by the client's clock, which may side with the wall clocks or with the shard's.
	recent := p.Lag <= maxLag.Milliseconds() || p.SafeTime-p.Ahead+maxLag.Milliseconds() >= d.End
	return recent && p.SafeTime >= d.SafeTime || p.Seal >= d.MaxT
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
	e.Varint(d.Seal)
	e.Varint(d.SealedStamp)
}

// DecodeDemand reads what Encode wrote.
func DecodeDemand(d *wire.Decoder) Demand {
	return Demand{SafeTime: d.Varint(), MaxT: d.Varint(), End: d.Varint(), Seal: d.Varint(), SealedStamp: d.Varint()}
}
