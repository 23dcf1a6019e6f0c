package ingest

import (
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// HALabels name the labels by which the senders of an HA group are known. Every query node must have the same.
type HALabels struct {
	Replica string // names the sender, and is dropped; if it is empty, there are no HA groups
	Cluster string // names the group
}

// tenureCacheBytes holds the tenures of tens of thousands of groups.
const tenureCacheBytes = 4 << 20

var errUndecided = errors.New("the elected sender of this HA group is silent, and may have been cut off as this one was: send these samples again")

// A sender is one member of an HA group, as far as one request tells of it.
type sender struct {
	write.Claim
	latest int64        // later samples are too new
	ruling write.Ruling // what the request goes by
	asked  bool         // the ruling is the answer to this request's claim
}

// senderOf returns 1 + the index of a series' sender, or 0 if it has no replica label.
func (r *request) senderOf(s *series) (int32, error) {
	if s.sender == "" || s.flaw != "" {
		return 0, nil
	}
	if n, ok := r.senderNumbers[[2]string{s.group, s.sender}]; ok {
		return n, nil
	}
	if err := r.reserve(write.ClaimBytes); err != nil {
		return 0, err
	}
	if r.senderNumbers == nil {
		r.senderNumbers = map[[2]string]int32{}
	}
	c := write.Claim{Group: strings.Clone(s.group), Sender: strings.Clone(s.sender), Newest: math.MinInt64}
	r.senders = append(r.senders, sender{Claim: c, latest: math.MaxInt64})
	r.senderNumbers[[2]string{c.Group, c.Sender}] = int32(len(r.senders))
	return int32(len(r.senders)), nil
}

// findNewest sets the time in each sender's claim.
func (r *request) findNewest() {
	for i := range r.senders {
		r.senders[i].Newest = math.MinInt64
	}
	for i := range r.samples {
		if n, t := r.series[r.samples[i].series].sender, r.samples[i].t; n != 0 && t <= r.senders[n-1].latest {
			r.senders[n-1].Newest = max(r.senders[n-1].Newest, t)
		}
	}
}

// addClaim gives the request a part that carries a sender's claim to the shard that holds its group's election.
func (r *request) addClaim(s *sender) {
	shard := topology.ShardOf(labels.FromStrings("group", s.Group), len(r.open))
	r.parts = append(r.parts, part{request: r, shard: shard, claimant: s, bytes: write.ClaimBytes})
}

// elect gives each of a request's senders a ruling. It waits for a shard only if the tenures that this
// node knows do not cover a sender's samples. Otherwise the claim travels together with the samples.
func (r *Router) elect(samples *request) error {
	for len(samples.senders) > 0 {
		samples.findNewest()
		for i := range samples.senders {
			if s := &samples.senders[i]; !s.asked && s.Newest != math.MinInt64 {
				if s.ruling.Tenures, _ = r.tenures.Get(s.Group); !s.ruling.Tenures.Cover(s.Newest) {
					samples.addClaim(s)
				}
			}
		}
		if len(samples.parts) == 0 {
			break
		}
		if err := r.commit(samples, r.writeQueues, writeTimeout); err != nil {
			return err
		}
		for _, p := range samples.parts {
			switch s, ruling := p.claimant, p.receipt.Rulings[0]; {
			case ruling.Verdict == write.Undecided:
				return errUndecided
			case ruling.Verdict == write.ClaimTooNew:
				s.latest = min(p.receipt.Latest, s.Newest-1)
			default:
				s.ruling, s.asked = ruling, true
			}
		}
		samples.parts = samples.parts[:0]
	}
	for i := range samples.senders {
		if s := &samples.senders[i]; !s.asked && s.Newest != math.MinInt64 {
			samples.addClaim(s)
		}
	}
	return nil
}

// learnTenures keeps what a shard has said in answer to a claim.
func (r *Router) learnTenures(group string, tenures write.Tenures) {
	size := 128 + len(group)
	for _, t := range tenures {
		size += 32 + len(t.Sender)
	}
	if len(tenures) > 0 {
		r.tenures.Put(group, tenures, int64(size))
	}
}

// keeps reports whether a sample from an HA group is to be stored. If not, it counts the sample.
func (r *request) keeps(s *sample) bool {
	series := &r.series[s.series]
	switch from := &r.senders[series.sender-1]; {
	case s.t > from.latest:
		r.refuse(write.TooNew, func() string { return r.describe(s, tooNew) })
	case from.ruling.Verdict == write.TooManyGroups:
		r.refuse(invalid, func() string {
			return r.describe(s, fmt.Sprintf("would add an HA group to a shard that has %d: --ha-cluster-label must name a label with few values", write.MaxGroups))
		})
	case from.ruling.Tenures.Keeps(from.Sender, s.t):
		return true
	case s.histogram != span{}:
		r.standby.histograms++
	default:
		r.standby.floats++
	}
	return false
}
