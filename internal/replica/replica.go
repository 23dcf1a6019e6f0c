// Package replica keeps the copies of each shard equal: one Raft group a
// shard, over a state machine that it knows nothing about.
//
// An entry is acknowledged only once a quorum has synced it, and it is not lost
// while at most one disk of its group is. Raft alone promises less, since it
// takes a disk at its word. Here a replica that starts first repairs its disk
// from those of the other voters, and only then runs Raft, unchanged.
// docs/internals/replication.md gives the invariants, and why they hold.
//
// In this package, "machine" always means the state machine (see Machine), and never a host.
//
// All decisions are made by the type core, on one goroutine, with clock, disk and network passed in.
// Node runs a core in the real world; the tests also run it in a simulated one, from a seed.
//
//	node.go, copy.go      the real world: goroutines and sockets, and the calls of package transfer
//	core.go               one turn of all groups, and their one write to disk
//	peer.go, clock.go     what stores tell each other, and what time it is
//	group.go              one replica; the files below each hold a part of it
//	survey.go             what it knows when it decides whom to wait for, and which history to follow
//	join.go, repair.go    its phases: whom it must hear, and what it must copy, before it runs Raft
//	marks.go              how it proves its log current, and so can join without a silent voter
//	parting.go            how that proof outlasts a reboot, after a clean stop
//	namesake.go           how a machine that was replaced learns of that; acquaintance.go has stores compare whom they have met
//	excerpt.go            how entries are copied outside Raft
//	fork.go               a new history, which only an operator begins
//	witness.go            whom it must ask before it founds or forks
//	rollcall.go           how all stores of a large cluster ask each other at once
//	statelog.go           what it tells the operator of its state
//	split.go, birth.go    how a new shard splits off, and what a fork must keep of that
//	unborn.go             what a child's replicas must show before files from before its split are deleted
//	history.go            which of two histories gives way, if either does
//	aside.go              the copy that it then keeps
//	trace.go              what a peer must show before anything is deleted without a copy
//	recover.go            `fanout recover`; request.go carries the command to the store
//	restore.go            `fanout restore`
//	check.go              what it refuses from a peer
//	rank.go               how well it would lead; health.go, lag.go and disk.go measure that
//	election.go           when it campaigns or steps down; follower.go says whose answers a leader counts
//	handover.go           when it passes the lead on, and to whom
//	damage.go             what it does when its log or its machine cannot be read
//	openlog.go            what the store does when the log cannot be read at its start
//	outbox.go             how its messages are queued for its peers
//	propose.go            writes
//	waiters.go            read indexes for strong reads
//	callers.go            who waits for either, and when they are given up
//	apply.go              feeding and saving its machine; worker.go runs those jobs in turn
//	catchup.go            fetching what the leader's log no longer has; measure.go says how fast
//	archive.go            cutting the log, and keeping what other replicas lack
//	configuration.go      who is in its group
//	reshape.go            demoting a silent voter, and moving to another store
//	removal.go            remembering a dropped store until it has stopped answering
//	log.go, record.go     its log, and that log's bytes
package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/replica/transfer"
)

const (
	// FoundingIndex is the index of a new shard's machine. No log reaches back
	// before it, so whatever the machine was seeded with travels by snapshot.
	FoundingIndex = 1

	// MaxEntryBytes is the most that one proposal may hold.
	MaxEntryBytes = 8 << 20

	// Lease is how long a query node may go on trusting a Status that has changed.
	Lease = 1600 * time.Millisecond
)

// ErrCorrupt, wrapped in an error of a Machine, has it replaced from a peer.
var ErrCorrupt = errors.New("corrupt data")

// ErrDiverged is how a Machine refuses a snapshot or an entry of a log that has parted from its own. The replica then gives way.
var ErrDiverged = errors.New("the shard has gone on without entries that this replica has applied")

// An Entry is a committed proposal or tick.
type Entry struct {
	Index uint64 // rises, with gaps where Raft has entries of its own
	// Lead is the same in the entries that one replica has proposed in one term, and differs in any others, even where two
	// histories share a term. So a log that has an entry of a Lead has all that came before that entry in its leader's log.
	Lead uint64
	// Stamp is the shard's clock in Unix ms (clock.go). It never goes back along the
	// log, and no wall clock makes it jump while any replica keeps running.
	Stamp int64
	// Previous is the Stamp of the entry before. It is given only if this is the first entry since the machine's state was
	// loaded, and is 0 otherwise. Apply must fail with ErrDiverged if that state ends at another stamp.
	Previous int64
	// Wall is the median of the voters' wall clocks at that moment. It may jump either way.
	Wall int64
	// AppliedByAll is an index that every replica which may serve had applied by then. Only leaders of cluster version 1 set it.
	AppliedByAll uint64
	// Recovery is higher than in any earlier entry if this is the first after `fanout
	// recover`. Entries that the group had committed may then be missing from its log.
	Recovery uint64
	Data     []byte // read only
}

// A Machine is one shard's state. Durable, Reuse, Tick, Trace, TraceOf and Shows may be called at any time;
// the other methods are called one at a time.
type Machine interface {
	// Apply must be deterministic. After a start or a Restore, entries begin just
	// after Durable. The result goes to the Propose that made the entry. After an
	// error the entry is tried again, and must end as if it had been applied once.
	Apply(e Entry) (result any, err error)
	// Durable returns the index of the state that a restart would load, or 0 if
	// there is none: then only Reuse, Clear, Restore, Reload, Wipe or Close will follow.
	Durable() uint64
	// Checkpoint asks that Durable reach what is applied now, so that the log can
	// be cut. It may finish in the background, and is asked again until it has.
	Checkpoint() error
	// Snapshot links or writes the files of a durable state into the empty folder
	// dir, and returns that state's index. Except for snapshot.ManifestFile, two files of
	// the same name have the same bytes, whichever replica they are on. With ErrCorrupt, dir has those that are left.
	Snapshot(dir string) (index uint64, err error)
	// Reuse links a file of a peer's snapshot into dir, if the machine has a sound one of that name.
	Reuse(name, dir string) bool
	// Clear deletes the state, to make room for a snapshot.
	Clear() error
	// Restore checks a peer's snapshot in dir, and links it into place. A crash
	// must leave the old state, the new one, or none. If a file in dir is corrupt,
	// Restore deletes it and returns ErrCorrupt.
	Restore(dir string) error
	// Reload goes back to the durable state, or to one that Open found damaged, if every byte of it
	// passes its checks now. Otherwise it changes nothing.
	Reload() error
	// Tick returns the data of the entry that an idle leader proposes.
	Tick() []byte
	// Trace names the entries that have been applied, for another replica's LeadsTo.
	Trace() []byte
	// LeadsTo reports whether a trace shows that its machine has applied every entry that this one has.
	LeadsTo(trace []byte) bool
	// TraceOf returns the Trace of the state in a snapshot, or nil if that is damaged.
	TraceOf(dir string) []byte
	// Shows reports whether a trace shows an entry of a Lead, at an index or beyond.
	Shows(trace []byte, lead, index uint64) bool
	// Unloaded reports whether it has no state, but keeps the files of one that Open found damaged.
	Unloaded() bool
	// Wipe closes the machine and deletes its files: the shard has moved away.
	Wipe() error
	Close() error
}

// A Status is what a replica can do at one moment.
type Status struct {
	Serving    bool   // caught up since it started, with a sound machine and the shard's time
	Leader     bool   // takes proposals; implies Serving
	LeaderName string // a best guess, or empty
	Applied    uint64
	// SafeTime is the stamp of the last entry applied. The machine has every
	// write that was acknowledged before it, give or take MaxSkew.
	SafeTime int64
	Problem  string // for people: why it does not serve, or the shard takes no writes
	Risk     string // for people: why the shard could not spare a store, although this replica is well
	Alone    bool   // it is out of touch with all other holders, so it can commit nothing even if it still leads
	// Voters is 2 while a silent replica has lost its vote, and the shard needs both others.
	Voters int
	// History is the same on replicas that have the same history of the shard (history.go), or 0 if it has none yet.
	History uint64
	Root    uint64 // the History that `fanout init` began, and from which this one descends
	// Ancestors has each History from which this one descends, in 8 bytes, little-endian.
	Ancestors string
	// Holders may answer for the shard, by the last configuration that this replica knows to be committed.
	Holders topology.Committed
	// Removing names a store that the shard is leaving, or has left without its
	// knowing. While there is none, only the three holders can answer for the shard.
	Removing string
	// Unaware is Removing, but only of a store that is no longer among the Holders. While there is none, no other store can
	// answer for the shard without all that this replica has applied.
	Unaware string
	// SyncTime is how long a write to the store's log has lately taken. SlowDisk says that this is
	// long, and that a peer with a much quicker disk is to lead.
	SyncTime time.Duration
	SlowDisk bool
	// CatchUp is zero unless the replica is fetching what the leader's log no longer has.
	CatchUp transfer.Progress
	// ErasedThrough is an Eraser's ErasedAt, once the store's disk has none of the entries up to that.
	ErasedThrough uint64
}

// Explain returns the Problem and the progress of a catch-up, for people.
func (s Status) Explain() string {
	progress := s.CatchUp.String()
	if s.Problem != "" && progress != "" {
		return s.Problem + "; " + progress
	}
	return s.Problem + progress
}

// A NotLeaderError refuses a proposal before anything was appended.
type NotLeaderError struct {
	Shard  int
	Leader string // where to try next, if known
}

func (e *NotLeaderError) Error() string {
	if e.Leader == "" {
		return fmt.Sprintf("shard %d has no leader", e.Shard)
	}
	return fmt.Sprintf("shard %d is led by %s", e.Shard, e.Leader)
}
