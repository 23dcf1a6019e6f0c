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

// Pulses that would crowd out a part's samples are divided into bundles, by sender. Each bundle has parts of its own, with
// its senders' samples. So a shard still gets a sender's pulses in every entry that has its samples.

const (
	// mostPulseBytes bounds a bundle as it is sent, which leaves half of a part for samples.
	mostPulseBytes = maxPartBytes / 2
	mostBundles    = math.MaxUint8
)

// A bundle has the pulses of some of a request's senders.
type bundle struct {
	pulses []*write.Pulses
	bytes  int
}

var errPulsesLost = errors.New("a shard has been restored or recovered meanwhile, so send these samples again")

// sortPulses fails if one sender's would not fit a bundle, or all of them might not fit the bundles.
func (r *request) sortPulses() error {
	total := 0
	for i := range r.senders {
		c := &r.senders[i]
		slices.Sort(c.pulses)
		c.pulses = slices.Compact(c.pulses)
		size := proto.Size(r.encodePulses(c))
		if total += size; size > mostPulseBytes || total > mostBundles/2*mostPulseBytes {
			return decode.ErrTooLarge
		}
	}
	return nil
}

func (r *request) encodePulses(c *sender) *write.Pulses {
	p := &write.Pulses{Group: uint64(c.Group), Sender: string(c.Source.Sender), Tenant: xxhash.Sum64String(r.tenant.Stored())}
	p.SetTimes(c.pulses)
	return p
}

// addPulses returns the number of the bundle that takes them. The request has no parts yet, and must be cut anew.
func (r *request) addPulses(p *write.Pulses) uint8 {
	size := proto.Size(p)
	if len(r.bundles) == 0 || r.bundles[len(r.bundles)-1].bytes+size > mostPulseBytes {
		r.bundles = append(r.bundles, bundle{})
	}
	last := &r.bundles[len(r.bundles)-1]
	last.pulses, last.bytes = append(last.pulses, p), last.bytes+size
	return uint8(len(r.bundles) - 1)
}

// dealBundles gives each series its sender's bundle.
func (r *request) dealBundles() {
	if len(r.bundles) < 2 {
		return
	}
	for i := range r.series {
		if s := &r.series[i]; s.sender != 0 {
			s.bundle = r.senders[s.sender-1].bundle
		}
	}
	standIns := r.series[len(r.series)-len(r.standsFor):]
	for i, of := range r.standsFor {
		standIns[i].bundle = r.series[of].bundle
	}
	r.cutBy(r.layout)
}

// pulses returns those that the part carries.
func (p *part) pulses() bundle {
	if len(p.request.bundles) == 0 {
		return bundle{}
	}
	return p.request.bundles[p.bundle]
}

// openPartsForPulses sees to it that each shard with any of some hashes has a part of a bundle in the current cut.
func (r *request) openPartsForPulses(bundle uint8, hashes topology.Range) {
	if len(r.bundles) == 0 {
		return
	}
	for shard := range r.layout.All() {
		if own := r.layout.Range(shard); *r.openIn(bundle, shard) == 0 && own.First <= hashes.Last && own.Last >= hashes.First {
			r.openPart(bundle, shard)
		}
	}
}

// openPartsForAllPulses does so for every bundle and shard.
func (r *request) openPartsForAllPulses() {
	for bundle := range r.bundles {
		r.openPartsForPulses(uint8(bundle), topology.Range{Last: math.MaxUint64})
	}
}

// pulsesOf returns those of a batch.
func pulsesOf(parts []*part) (all []*write.Pulses) {
	for i, p := range parts {
		if i == 0 || p.request != parts[i-1].request || p.bundle != parts[i-1].bundle {
			all = append(all, p.pulses().pulses...)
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
	for i := range r.senders {
		c := &r.senders[i]
		id := xxhash.Sum64String(c.ID)
		c.pulses = slices.DeleteFunc(c.pulses, func(t int64) bool {
			_, isNewer := k.newer[knownPulse{id, t}]
			_, isOlder := k.older[knownPulse{id, t}]
			return isNewer || isOlder
		})
		if len(c.pulses) > 0 {
			c.bundle = r.addPulses(r.encodePulses(c))
		}
	}
}

// add takes in a request that has been committed.
func (k *knownPulses) add(r *request, generation uint64) {
	if len(r.bundles) == 0 || slices.ContainsFunc(r.parts, func(p part) bool { return p.receipt.LacksPulses }) {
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
	if samples.dealBundles(); len(samples.bundles) > 0 {
		charged := min(len(samples.series), samples.layout.Span())
		if err := samples.reserve(partBytes * int64(len(samples.open)-charged)); err != nil {
			return err
		}
	}
	if err := r.guessPlaces(samples); err != nil {
		return err
	}
	samples.split()
	samples.openPartsForAllPulses()
	if err := r.commit(samples, writeTimeout); err != nil {
		return err
	}
	if r.leaders.Histories.Generation() != generation {
		return errPulsesLost
	}
	r.knownPulses.add(samples, generation)
	return nil
}
