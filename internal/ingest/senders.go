package ingest

import (
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
)

const (
	// mostSenders bounds the HA senders of one request. Each series may have its own, so this is far over the 10,000 of vmagent's batches.
	mostSenders = math.MaxUint16
	// senderBytes is what a request holds for each beside its names, and pulseBytes for each of its samples.
	senderBytes, pulseBytes = 512, 24
)

// A sender is a member of an HA group, as far as one request tells of it.
type sender struct {
	*decode.Sender
	pulses           []int64
	bundle           uint8 // that has those
	samples, leftOut int
	dropped          bool // some of its samples have given way to another sender's: see yields
}

// chargeSender returns the bytes to reserve for the sender of a series, which may be nil.
func (c *count) chargeSender(from *decode.Sender) int64 {
	if c.sender = from; from == nil || c.recall(xxhash.Sum64String(from.ID)) {
		return 0
	}
	return senderBytes + int64(3*len(from.ID)+len(from.GroupName)+len(from.Name))
}

// recall reports whether a hash has been met before. A request that only counts has no memory
// for names, so it has a small table of hashes. What has lost its place there is charged again.
func (c *count) recall(hash uint64) bool {
	const ways = 8
	set := c.charged[hash%uint64(len(c.charged)/ways)*ways:][:ways]
	if slices.Contains(set, hash) {
		return true
	}
	copy(set[1:], set)
	set[0] = hash
	return false
}

// senderOf returns 1 + the index of the last series' sender.
func (r *request) senderOf(from *decode.Sender) (uint16, error) {
	if len(r.series) > 1 { // It is mostly that of the series before.
		if n := r.series[len(r.series)-2].sender; n != 0 && r.senders[n-1].Sender == from {
			return n, nil
		}
	}
	if n, ok := r.senderNumbers[from.ID]; ok {
		return n, nil
	}
	if len(r.senders) == mostSenders {
		return 0, decode.ErrTooLarge
	}
	if r.senderNumbers == nil {
		r.senderNumbers = map[string]uint16{}
	}
	r.senders = append(r.senders, sender{Sender: from})
	r.senderNumbers[from.ID] = uint16(len(r.senders))
	return uint16(len(r.senders)), nil
}

// hasCopies reports whether the request has HA senders whose samples are all stored. It goes by one cluster version, so then all are.
func (r *request) hasCopies() bool { return len(r.senders) > 0 && r.senders[0].HasCopies() }

// copiesBySender returns none for a request without a tenant, which has no rate.
func (r *request) copiesBySender() []Copies {
	if len(r.senders) == 0 || r.tenant.IsZero() {
		return nil
	}
	all := make([]Copies, len(r.senders))
	for i, s := range r.senders {
		all[i] = Copies{Group: uint64(s.Group), Sender: xxhash.Sum64String(s.ID)}
		if !s.HasCopies() {
			all[i].Group = xxhash.Sum64String(s.GroupLabel + "\xff" + s.GroupName)
		}
	}
	for i := range r.samples {
		if n := r.series[r.samples[i].series].sender; n != 0 {
			all[n-1].Samples++
		}
	}
	return all
}

// HALabels returns the labels by which this node knows HA groups.
func (r *Router) HALabels() HALabels { return r.ha }

// learnVersion must succeed before a sender's samples are decoded for storing, since the version decides how they are stored.
func (r *Router) learnVersion() error {
	if r.awaitVersion == nil {
		return nil
	}
	return r.awaitVersion(writeTimeout)
}

// version returns the cluster version that this node goes by.
func (r *Router) version() version.Cluster {
	if r.leaders.Peers == nil {
		return version.Newest
	}
	return r.leaders.Peers.Version().Get()
}
