package ingest

import (
	"errors"
	"slices"
	"strings"
	"unsafe"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
)

const (
	senderBytes = 2*decode.MaxNameBytes + 256
	// scrapeBytes is the most that a sample adds to its piece, with the slack of a growing slice, and its verdict.
	scrapeBytes = int64(2*unsafe.Sizeof(scrape{}) + unsafe.Sizeof(ha.Verdict_KEEP))
)

var errTakeoverWaits = errors.New("another sender of this HA group may be about to deliver the same targets, since one of the two has just started or come back: send these samples again")

// A sender is one member of an HA group, as far as one request tells of it.
type sender struct {
	group, name        string
	id, former, latter write.Sender // see ha.Report
	groupLabel         string
	groupHash          topology.Hash // of that label and the tenant; it picks the deciding shard
	partial            [][]byte      // see ha.Report
	lone               bool          // likewise
	stored, dropped    int           // samples, once the request is tallied
	collidesWith       write.Sender  // see ha.Ruling
}

// chargeHA returns the bytes to reserve for the sender and the piece of an HA series.
func (c *count) chargeHA(s *decode.Series) (bytes int64) {
	c.inGroup = s.Sender != "" && s.Flaw == ""
	if !c.inGroup {
		return 0
	}
	const seriesBytes, pieceBytes, labelBytes = 48, 384, 2 * int64(unsafe.Sizeof(pieceLabel{}))
	if !c.recall(s.SenderHash) {
		bytes += senderBytes
	}
	if !c.recall(s.SenderHash + s.Family) {
		bytes += pieceBytes + labelBytes*int64(s.Len())
	}
	if s.Kind == decode.ColonSeries && !c.recall(s.SenderHash+s.RuleFamily) {
		bytes += pieceBytes + labelBytes*int64(s.Len())
	}
	return bytes + seriesBytes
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

// senderOf returns 1 + the index of a series' sender, or 0 if it is in no HA group.
func (r *request) senderOf(s *decode.Series) int32 {
	if s.Sender == "" || s.Flaw != "" {
		return 0
	}
	if n := len(r.senders); n > 0 && r.senders[n-1].name == s.Sender && r.senders[n-1].groupHash == s.GroupHash {
		return int32(n)
	}
	if n, ok := r.senderNumbers[[3]string{s.GroupLabel, s.Group, s.Sender}]; ok {
		return n
	}
	if r.senderNumbers == nil {
		r.senderNumbers = map[[3]string]int32{}
	}
	label, group, name := strings.Clone(s.GroupLabel), strings.Clone(s.Group), strings.Clone(s.Sender)
	r.senders = append(r.senders, sender{group: group, name: name, id: write.SenderOf(group, name), groupLabel: label, groupHash: s.GroupHash})
	if s.FormerName != "" && s.FormerName != name {
		own := &r.senders[len(r.senders)-1]
		if own.former = write.SenderOf(group, s.FormerName); s.Version < version.V3 { // Older query nodes know only that id.
			own.id, own.former, own.latter = own.former, 0, own.id
		}
	}
	r.senderNumbers[[3]string{label, group, name}] = int32(len(r.senders))
	return int32(len(r.senders))
}

// HALabels returns the labels by which this node knows HA groups.
func (r *Router) HALabels() HALabels { return r.ha }

// learnVersion must succeed before a sender's samples are decoded for storing, since the version decides the sender's name.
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
