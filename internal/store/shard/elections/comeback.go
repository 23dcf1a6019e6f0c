package elections

import (
	"maps"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

const (
	// outageAfter is how long, in milliseconds, writes must have stopped for that to count as an outage. After one of 8 s, Prometheus's
	// pauses and batches can already make the elected sender overdue. absentAfter is the same for one sender's writes.
	outageAfter, absentAfter = 7000, 10_000
	// comebackWait is twice Prometheus's longest pause between two tries.
	comebackWait = 10_000
	// comebackEvery keeps a sender whose tries are far apart from having to wait anew at each.
	comebackEvery = 5 * 60_000
	// maxSenders is how many senders a shard follows. Others do not wait after an outage of their own.
	maxSenders = 1 << 14
)

// A comeback gives elected senders time to return after an outage that may have stopped their standbys too.
// Otherwise series would change hands whenever a standby happened to try again first. It only puts
// takeovers off, by a 503, and has no say in which samples are dropped.
type comeback struct {
	outageAt int64 // the stamp of the last entry at which the cluster was in an outage, or just out of one
	senders  map[write.Sender]presence
}

// A presence is the stamps of a sender's last entry, and of the one in which it last came back with a backlog.
type presence struct{ heard, back int64 }

// advance moves from the last entry's stamp to the next one's. Every shard took writes through writable, unless that is 0.
func (c *comeback) advance(last, stamp, writable int64) {
	if last != 0 && last < stamp-outageAfter || writable != 0 && writable < stamp-outageAfter {
		c.outageAt = stamp
	}
}

// hear notes that an entry has samples of a sender, starting at t. It reports whether that sender's takeovers must wait.
func (c *comeback) hear(sender write.Sender, t, stamp int64) (waits bool) {
	p, known := c.senders[sender]
	if known && max(p.heard, t) < stamp-absentAfter && p.back < stamp-comebackEvery {
		p.back = stamp
	}
	if known || len(c.senders) < maxSenders {
		c.senders[sender] = presence{stamp, p.back}
	}
	return stamp < max(p.back, c.outageAt)+comebackWait
}

func (c *comeback) encode(out *wire.Encoder) {
	out.Varint(c.outageAt)
	out.Count(len(c.senders))
	for _, sender := range slices.Sorted(maps.Keys(c.senders)) {
		out.Uvarint(uint64(sender))
		out.Varint(c.senders[sender].heard)
		out.Varint(c.senders[sender].back)
	}
}

func (c *comeback) decode(d *wire.Decoder) {
	c.outageAt = d.Varint()
	for range d.CountUpTo(maxSenders) {
		sender := write.Sender(d.Uvarint())
		c.senders[sender] = presence{d.Varint(), d.Varint()}
	}
}
