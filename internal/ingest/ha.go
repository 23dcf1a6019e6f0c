package ingest

import (
	"errors"
	"math/bits"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// HALabels name the labels by which the senders of an HA group are known. Every query node must have the same.
// A series that lacks either label is in no group.
type HALabels struct {
	Replica string // names the sender, and is dropped; if it is empty, there are no HA groups
	Cluster string // names the group
}

const (
	// maxNameBytes limits the name of an HA group, and of each of its senders.
	maxNameBytes = 200
	senderBytes  = 2*maxNameBytes + 256
)

var errTakeoverWaits = errors.New("the elected sender of this HA group is silent, and may have been cut off as this one was: send these samples again")

var errNoMemory = errors.New("a store has no memory for more series of HA groups, so send these samples again: if this lasts, raise its --memory-limit")

// A sender is one member of an HA group, as far as one request tells of it.
type sender struct {
	group, name     string
	id              write.Sender
	groupID         uint64
	stored, dropped int // samples, once the request is tallied
}

// chargeSender returns the bytes to reserve for a series' sender. A request that only counts has no memory
// for names, so senders are told apart by a small table of hashes. One that has lost its place is charged again.
func (c *count) chargeSender(s *series) int64 {
	if s.sender == "" || s.flaw != "" {
		return 0
	}
	hash := xxhash.Sum64String(s.group) ^ bits.RotateLeft64(xxhash.Sum64String(s.sender), 1)
	const ways = 8
	set := c.senders[hash%uint64(len(c.senders)/ways)*ways:][:ways]
	if slices.Contains(set, hash) {
		return 0
	}
	copy(set[1:], set)
	set[0] = hash
	return senderBytes
}

// senderOf returns 1 + the index of a series' sender, or 0 if it is in no HA group.
func (r *request) senderOf(s *series) int32 {
	if s.sender == "" || s.flaw != "" {
		return 0
	}
	if n, ok := r.senderNumbers[[2]string{s.group, s.sender}]; ok {
		return n
	}
	if r.senderNumbers == nil {
		r.senderNumbers = map[[2]string]int32{}
	}
	group, name := strings.Clone(s.group), strings.Clone(s.sender)
	r.senders = append(r.senders, sender{group: group, name: name, id: write.SenderOf(group, name), groupID: xxhash.Sum64String(group)})
	r.senderNumbers[[2]string{group, name}] = int32(len(r.senders))
	return int32(len(r.senders))
}
