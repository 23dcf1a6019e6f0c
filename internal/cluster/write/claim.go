package write

import (
	"github.com/fanoutdb/fanout/internal/base/wire"
)

const (
	// MaxNameBytes limits the name of an HA group, and of each of its senders.
	MaxNameBytes = 200
	// MaxTenures is how many tenures of a group are remembered. Samples from before the oldest are not stored.
	MaxTenures = 8
	// MaxGroups is how many HA groups one shard elects senders for.
	MaxGroups = 4096
	// ClaimBytes bounds a claim and its ruling together.
	ClaimBytes = (MaxTenures + 2) * (MaxNameBytes + 32)
	maxClaims  = 4096 // in one batch
)

// A Claim tells the shard that holds an HA group's election that one of its senders is writing.
type Claim struct {
	Group, Sender string
	Newest        int64 // the latest time among the sender's samples
}

// A Tenure is a stretch of sample time in which one sender's samples are kept, and no other's. It
// never shrinks, so a query node that has heard of it can rely on it for good.
type Tenure struct {
	Sender        string
	From, Through int64
}

// Tenures are those of one group, in order. They do not overlap, and only the last can grow.
type Tenures []Tenure

// Keeps reports whether a sender's samples at t are to be stored.
func (ts Tenures) Keeps(sender string, t int64) bool {
	for i := len(ts) - 1; i >= 0; i-- {
		if ts[i].From <= t {
			return t <= ts[i].Through && ts[i].Sender == sender
		}
	}
	return false
}

// Cover reports whether it is settled whose samples are kept at every time up to t.
func (ts Tenures) Cover(t int64) bool { return len(ts) > 0 && t <= ts[len(ts)-1].Through }

// A Verdict says what a query node is to do with the samples of a claim.
type Verdict uint8

const (
	Decided       Verdict = iota // keep those that lie in a tenure of their sender
	Undecided                    // have the sender try again: it may be about to take over
	ClaimTooNew                  // refuse those after Receipt.Latest, and make a claim for the others
	TooManyGroups                // refuse them all
	verdicts
)

// A Ruling is a shard's answer to a Claim.
type Ruling struct {
	Verdict Verdict
	Tenures Tenures // of the claim's group
}

func encodeClaims(e *wire.Encoder, claims []Claim) {
	e.Count(len(claims))
	for _, c := range claims {
		e.String(c.Group)
		e.String(c.Sender)
		e.Varint(c.Newest)
	}
}

func decodeClaims(d *wire.Decoder) (claims []Claim) {
	for range d.CountUpTo(maxClaims) {
		c := Claim{Group: d.String(), Sender: d.String(), Newest: d.Varint()}
		if max(len(c.Group), len(c.Sender)) > MaxNameBytes {
			d.Fail(wire.ErrMalformed)
		}
		claims = append(claims, c)
	}
	return claims
}

func (ts Tenures) Encode(e *wire.Encoder) {
	e.Count(len(ts))
	for _, t := range ts {
		e.String(t.Sender)
		e.Varint(t.From)
		e.Varint(t.Through)
	}
}

// DecodeTenures reads what Encode wrote.
func DecodeTenures(d *wire.Decoder) (ts Tenures) {
	for range d.CountUpTo(MaxTenures) {
		ts = append(ts, Tenure{Sender: d.String(), From: d.Varint(), Through: d.Varint()})
	}
	return ts
}

func encodeRulings(e *wire.Encoder, rulings []Ruling) {
	e.Count(len(rulings))
	for _, r := range rulings {
		e.Byte(byte(r.Verdict))
		r.Tenures.Encode(e)
	}
}

func decodeRulings(d *wire.Decoder) (rulings []Ruling) {
	for range d.CountUpTo(maxClaims) {
		r := Ruling{Verdict: Verdict(d.Byte()), Tenures: DecodeTenures(d)}
		if r.Verdict >= verdicts {
			d.Fail(wire.ErrMalformed)
		}
		rulings = append(rulings, r)
	}
	return rulings
}
