package replica

import (
	"context"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/replica/replicapb"
	"github.com/fanoutdb/fanout/internal/replica/transfer"
	"github.com/fanoutdb/fanout/internal/replica/wal"
)

// A host is the world around a core. Every function that a core hands to it
// runs on the core's goroutine, except where it says otherwise.
type host interface {
	now() int64            // the wall clock, in Unix ms
	uptime() time.Duration // monotonic
	send(to string, envelope []byte)
	// lossy reports whether the network has lost or held up packets to a peer since the last call.
	lossy(to string) bool
	// broke reports whether the link to a peer has been down since the last call.
	broke(to string) bool
	// ping pings a peer, unless it has just answered. It may be called from any goroutine.
	ping(peer string)
	// muteFor returns how long a peer has owed the answer to a ping, less an allowance for load.
	muteFor(peer string) time.Duration
	// hangUp frees the link to a store until it is next used.
	hangUp(to string)
	open(shard int) (Machine, error)
	// post is the way in from other goroutines. It returns what f passes to done.
	post(ctx context.Context, f func(done func(error))) error
	// postInRound is post, but f waits a moment, and then runs with all that have been posted so meanwhile.
	postInRound(ctx context.Context, f func(done func(error))) error
	// after runs f after a time.
	after(d time.Duration, f func())
	// run calls job on another goroutine, and then what job returns.
	run(job func() func())
	// fetchExcerpt asks a peer's giveExcerpt for what follows an index.
	fetchExcerpt(shard int, from string, after uint64, done func(excerpt, error))
	// fetchSnapshot copies a snapshot from one of the sources, preferably the first,
	// into a folder. What a failed call has copied is kept for the next, until discard.
	fetchSnapshot(shard int, sources []string, atLeast uint64, done func(from, dir string, at base, err error))
	// callRoll has a store call the roll, and passes on what it has found.
	callRoll(caller topology.Node, done func(*replicapb.Roll, error))
	// copyOf describes the snapshot that is being copied, if there is one.
	copyOf(shard int) (transfer.Copy, bool)
	discard(shard int)
	diskSpace() (free, total int64) // in bytes
	// recoveryAsked reports, once, that an operator has run `fanout recover` for the shard.
	recoveryAsked(shard int) bool
	// recoveryAwaited reports whether that command still waits for its answer.
	recoveryAwaited(shard int) bool
	answerRecovery(shard int, refusal error)
	// saveMarks replaces the marks that the next process on this machine will find (marks.go).
	saveMarks(marks []byte)
	// setAside has fill write a copy of a replica to a new place, and names that. If it fails, there is no copy.
	setAside(shard int, fill func(log wal.Disk, machineDir string) error) (path string, err error)
}
