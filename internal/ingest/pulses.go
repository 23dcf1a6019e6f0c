package ingest

import (
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
)

// Every shard derives an HA group's turns by itself, so every shard needs the pulses of all its senders: the seconds in which
// they have samples. Each part of a request carries them, and a shard that gets no samples gets an empty part. The request
// succeeds only once all have committed, so a sender's resend repairs any failure. What a node knows all shards to have is left out.

// mostPulseBytes bounds a request's pulses as they are sent, which leaves half of a part for samples.
const mostPulseBytes = maxPartBytes / 2

var errPulsesLost = errors.New("a shard has been restored or recovered meanwhile, so send these samples again")

// sortPulses fails if the pulses would not fit a part.
func (r *request) sortPulses() error {
	for i := range r.senders {
		c := &r.senders[i]
		slices.Sort(c.pulses)
		c.pulses = slices.Compact(c.pulses)
	}
	if _, size := r.encodePulses(func(_ *sender, pulses []int64) []int64 { return pulses }); size > mostPulseBytes {
		return decode.ErrTooLarge
	}
	return nil
}

// encodePulses returns some of each sender's pulses, and their size.
func (r *request) encodePulses(pick func(*sender, []int64) []int64) (all []*write.Pulses, size int) {
	owner := xxhash.Sum64String(r.tenant.Stored())
	for i := range r.senders {
		c := &r.senders[i]
		if times := pick(c, c.pulses); len(times) > 0 {
			p := &write.Pulses{Group: uint64(c.Group), Sender: string(c.Source.Sender), Tenant: owner}
			p.SetTimes(times)
			all, size = append(all, p), size+proto.Size(p)
		}
	}
	return all, size
}

// openPartsForPulses sees to it that each shard with any of some hashes has a part in the current cut.
func (r *request) openPartsForPulses(hashes topology.Range) {
	if len(r.pulses) == 0 {
		return
	}
	for shard := range r.layout.All() {
		if own := r.layout.Range(shard); r.open[shard] == 0 && own.First <= hashes.Last && own.Last >= hashes.First {
			r.openPart(shard)
		}
	}
}

// pulsesOf returns those of a batch.
func pulsesOf(parts []*part) (all []*write.Pulses) {
	for i, p := range parts {
		if i == 0 || p.request != parts[i-1].request {
			all = append(all, p.request.pulses...)
		}
	}
	return all
}

// knownPulses are the latest that this node has had committed by every shard. A child of a split inherits them.
type knownPulses struct {
	mu           sync.Mutex
	generation   uint64 // see leader.Histories
	newer, older map[knownPulse]struct{}
}

type knownPulse struct {
	sender uint64 // a hash
	t      int64
}

// mostKnownPulses is several seconds of some thousand senders.
const mostKnownPulses = 16 << 10

// leaveOut gives a request the pulses that it must carry.
func (k *knownPulses) leaveOut(r *request, generation uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if generation > k.generation {
		k.generation, k.newer, k.older = generation, nil, nil
	}
	r.pulses, r.pulseBytes = r.encodePulses(func(c *sender, pulses []int64) []int64 {
		id := xxhash.Sum64String(c.ID)
		c.pulses = slices.DeleteFunc(pulses, func(t int64) bool {
			_, isNewer := k.newer[knownPulse{id, t}]
			_, isOlder := k.older[knownPulse{id, t}]
			return isNewer || isOlder
		})
		return c.pulses
	})
}

// add takes in a request that has been committed.
func (k *knownPulses) add(r *request, generation uint64) {
	if len(r.pulses) == 0 || slices.ContainsFunc(r.parts, func(p part) bool { return p.receipt.LacksPulses }) {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if generation != k.generation {
		return
	}
	for _, c := range r.senders {
		id := xxhash.Sum64String(c.ID)
		for _, t := range c.pulses {
			if k.newer == nil || len(k.newer) >= mostKnownPulses {
				k.newer, k.older = map[knownPulse]struct{}{}, k.newer
			}
			k.newer[knownPulse{id, t}] = struct{}{}
		}
	}
}

// writeCopies is write for a request that has HA senders.
func (r *Router) writeCopies(samples *request) error {
	generation := r.leaders.Histories.Generation()
	r.knownPulses.leaveOut(samples, generation)
	if len(samples.pulses) > 0 {
		if err := samples.reserve(partBytes * int64(max(len(samples.open)-len(samples.series), 0))); err != nil {
			return err
		}
	}
	if err := r.guessPlaces(samples); err != nil {
		return err
	}
	samples.split()
	samples.openPartsForPulses(topology.Range{Last: math.MaxUint64})
	if err := r.commit(samples, writeTimeout); err != nil {
		return err
	}
	if r.leaders.Histories.Generation() != generation {
		return errPulsesLost
	}
	r.knownPulses.add(samples, generation)
	return nil
}
