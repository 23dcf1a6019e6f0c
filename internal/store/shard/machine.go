// Package shard is the state machine that each shard's Raft group replicates:
// it decides which samples are stored, and where the seal stands.
//
// Applying an entry reads nothing but the entry and the state: no clock, no
// flag. So every replica stores the same samples under the same series ids, and
// once one has shown a seal, none stores a remote write at or before it.
package shard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/ha/server"
	"github.com/fanoutdb/fanout/internal/cluster/rulestore"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/storage/exemplars"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
	"github.com/fanoutdb/fanout/internal/store/shard/changes"
	"github.com/fanoutdb/fanout/internal/store/shard/elections"
	"github.com/fanoutdb/fanout/internal/store/shard/seal"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// Config is what Open needs.
type Config struct {
	Owner
	Dir        string
	FirstRange topology.Range // the shard's range before any split, if it is one of the cluster's first
	// Settings returns those to offer in a new entry. A shard adopts the settings in
	// its first entry, and afterwards only those with a higher version than its own.
	Settings   func() settings.Settings
	OnSettings func(settings.Settings)     // the shard has adopted or loaded these
	OnVersion  func(version.Cluster) error // the shard is about to go by this version, unless that fails
	// OnMustCatchUp may be nil. It follows each entry while Replica.MustCatchUp holds, and must not block.
	OnMustCatchUp func()
	HeadBytes     func() int64  // see samples.Options
	Memory        *budget.Share // see samples.Options
	Purges        chan struct{} // see samples.Options
	Cache         *mapped.Cache // see samples.Options
	HA            *budget.Share // the memory for the state of HA groups
	// Extras is charged for the exemplars, which are limited to an eighth of HeadBytes, and for the holds on relabelled series.
	Extras *budget.Share
	// IndexCache may be nil. It returns the cache for the tables by which a leader finds kin.
	IndexCache func() *index.Cache
	Logger     *slog.Logger
	Metrics    *Metrics
	OnCorrupt  func(error) // a read met a bad checksum
	// CountJobs may be nil. It returns the series of all shards that answer, as ActiveByKey counts them, and those of some whole jobs.
	CountJobs func(context.Context, []placement.ID) (all int64, ofJob map[placement.ID]int64, _ error)
	// SetAside moves a folder to where it is kept until an operator deletes it, and returns that place.
	SetAside func(folder string) (string, error)
	// DroppedDir is for the samples of entries that will never be applied (keep.go).
	DroppedDir string
}

// A Machine is one replica's copy of a shard. It implements replica.Machine.
type Machine struct {
	config Config
	db     *samples.DB

	stretcher stretcher

	// Changed only by the goroutine that applies entries.
	applied   uint64
	stamp     int64             // of that entry
	settings  settings.Settings // zero before the first entry
	reached   version.Cluster   // the highest of any entry or settings so far
	owned     Hashes
	expiry    expiry
	shorter   shorter
	seal      seal.Seal
	settling  seal.Settling
	backlog   backlog
	period    period
	limiter   limiter
	fence     fence
	counts    keyCounts
	limitedAt int64  // the stamp of the last entry that met a limit on series
	lapsed    int64  // the value of limitedAt when room was last made; a batch that is no newer may have been refused
	recovery  uint64 // that of the last replica.Entry
	timeline  timeline
	leads     leads
	changes   changes.Log
	written   atomic.Uint64 // see Replica.Written
	groups    haGroups
	reachBack atomic.Pointer[changes.Reach] // follows groups
	ruling    server.State                  // of cluster versions 2 and 3
	elections elections.State               // of cluster version 1
	lineage   lineage
	hashes    [keptHashes]applyHash // of the last entries, each at its index modulo the length

	sweepsUntil int64 // the stamp after which no sweep can come, so that ruling need not follow samples

	shown       atomic.Pointer[shownEntry] // follows each entry once its samples are visible
	shownPolicy atomic.Pointer[Policy]     // follows settings and expiry in the same way
	shownIDs    atomic.Pointer[numbering]  // and this follows lineage
	wallOffset  atomic.Int64               // how far the wall clocks were ahead of the last entry's stamp
	news        seal.Heard                 // an input to the next entry, and no part of the state
	room        atomic.Pointer[room]       // likewise
	proposer    atomic.Uint64              // likewise; see timeline
	reserved    int64                      // of config.HA

	shownSettings atomic.Pointer[settings.Settings] // follows settings
	shownVersion  atomic.Uint32                     // follows reached
	upgradedAt    atomic.Uint64                     // a checkpoint at or after this index has the shard's version
	shownHash     atomic.Pointer[applyHash]         // the newest of hashes

	summarizer summarizer

	holds      holdTable
	untold     untold
	exemplars  exemplars.Ring
	extraBytes int64 // reserved of config.Extras

	ruleGroups   atomic.Pointer[rulestore.State] // nil but in the deciding shard
	table        atomic.Pointer[placement.Table]
	lastDeletion atomic.Pointer[lastDeletion]

	cold        atomic.Pointer[shardpb.Cold]
	saveForCold atomic.Uint64 // see Replica.Save

	tombstones      tombstones // only the goroutine that applies entries uses them
	recentDeletions recentDeletions
	recentRefusals  recentRefusals

	// bucketFails says that the leader's last attempt to hand series over could not read their cold days.
	bucketFails atomic.Bool
	// A replica is confirmed once it, or a leader that it follows, has found that the shard has not gone back unawares.
	// With rows it answers no read until then, unless it was serving when they began. These are no part of the state: see catchup.go.
	confirmed, servedWithoutRows atomic.Bool
	ending                       sync.Mutex // see mayEndSeries
	heardConfirmed               bool       // by the last entry

	uptime atomic.Pointer[feed.Uptime] // follows the seal's clock, and is no part of the state

	flushing  atomic.Bool
	unflushed atomic.Bool           // a checkpoint is cut, and not yet on disk
	flushErr  atomic.Pointer[error] // why it is not, if that has been tried
	flusher   sync.WaitGroup

	// These prepare a split.
	saveThrough uint64                        // a checkpoint is wanted at this index or beyond
	hashing     atomic.Bool                   // flusher is at work on upper
	upper       atomic.Pointer[samples.Upper] // the child's series, as far as they are known
}

func (m *Machine) Wipe() error { return errors.Join(m.Close(), Delete(m.config.Dir)) }

// Delete removes all the files of a shard that is not open.
func Delete(dir string) error { return errors.Join(os.RemoveAll(dir), os.RemoveAll(damagedDir(dir))) }

func (m *Machine) Close() error {
	m.awaitFlush()
	m.config.HA.Release(m.reserved)
	m.reserved = 0
	m.config.Extras.Release(m.extraBytes)
	m.extraBytes = 0
	return m.db.Close()
}

func isCorrupt(err error) bool {
	_, corrupt := errors.AsType[*samples.CorruptError](err)
	return corrupt
}

// markCorrupt wraps in replica.ErrCorrupt the errors that a copy from a peer would cure.
func markCorrupt(err error) error {
	if isCorrupt(err) {
		return fmt.Errorf("%w: %w", replica.ErrCorrupt, err)
	}
	return err
}
