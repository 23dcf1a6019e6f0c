// Package shard is the state machine that each shard's Raft group replicates:
// it decides which samples are stored, and where the seal stands.
//
// Applying an entry reads nothing but the entry and the state: no clock, no
// flag. So every replica stores the same samples under the same series ids, and
// once one has shown a seal, none stores a remote write at or before it.
package shard

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/fsync"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/cluster/rulestore"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard/elections"
)

// flushRetry is the pause after a checkpoint could not be written.
const flushRetry = time.Second

// Founding is the checkpoint of a shard that has applied nothing yet.
var Founding = samples.Checkpoint{Applied: replica.FoundingIndex}

// Found gives a shard of a new cluster its first state, with no samples.
func Found(dir string) error {
	db, err := samples.Open(dir, samples.Options{})
	if err != nil {
		return err
	}
	if db.Checkpoint().Applied != 0 {
		return errors.Join(fmt.Errorf("%s already holds a shard: choose an empty folder", dir), db.Close())
	}
	db.Cut(Founding)
	return errors.Join(db.Flush(), db.Close())
}

// NoteRestored checks the files that a backup has put in dir. It drops the shard's
// timeline, since caches may hold what came after the backup. The backup may be another cluster's.
func NoteRestored(dir string, owner Owner) error {
	db, err := samples.Open(dir, samples.Options{})
	if err != nil {
		return err
	}
	m := &Machine{config: Config{Owner: owner, Dir: dir, OnSettings: func(settings.Settings) {}, Logger: slog.New(slog.DiscardHandler)}, db: db, limiter: limiter{db: db}}
	meta := db.Checkpoint().Meta
	found, _ := ownerOf(meta) // load reports a state that cannot be decoded
	owner.Cluster = found.Cluster
	if err = cmp.Or(owner.check(dir, meta), m.load()); err == nil {
		m.timeline.reset(0, nil)
		db.Cut(samples.Checkpoint{Applied: m.applied, Meta: m.encodeState()})
		err = db.Flush()
	}
	return errors.Join(err, db.Close())
}

// An Owner says whose a checkpoint is.
type Owner struct {
	Cluster string
	Shard   int
}

// ownerOf reads whose a checkpoint's state is.
func ownerOf(meta []byte) (Owner, error) {
	s, err := decodeState(meta)
	return Owner{s.Cluster, int(s.Shard)}, err
}

// check refuses the state of another's checkpoint. It must come before any of that is loaded. A state
// that is empty is anybody's, and one that cannot be decoded is left for load to report.
func (o Owner) check(dir string, meta []byte) error {
	if found, err := ownerOf(meta); err == nil && found != o {
		return fmt.Errorf("%s is of another shard: %d of cluster %s", dir, found.Shard, found.Cluster)
	}
	return nil
}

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
	HeadBytes  func() int64                // see samples.Options
	Memory     *budget.Share               // see samples.Options
	Purges     chan struct{}               // see samples.Options
	HA         *budget.Share               // the memory for the state of HA groups
	Logger     *slog.Logger
	Metrics    *Metrics
	OnCorrupt  func(error) // a read met a bad checksum
	// SetAside moves a folder to where it is kept until an operator deletes it, and returns that place.
	SetAside func(folder string) (string, error)
}

// A Machine is one replica's copy of a shard. It implements replica.Machine.
type Machine struct {
	config Config
	db     *samples.DB

	// Changed only by the goroutine that applies entries.
	applied   uint64
	stamp     int64             // of that entry
	settings  settings.Settings // zero before the first entry
	reached   version.Cluster   // the highest of any entry or settings so far
	owned     Hashes
	expiry    expiry
	seal      seal
	settling  settling
	period    period
	limiter   limiter
	limitedAt int64  // the stamp of the last entry that met a limit on series
	lapsed    int64  // the value of limitedAt when room was last made; a batch that is no newer may have been refused
	recovery  uint64 // that of the last replica.Entry
	timeline  timeline
	leads     leads
	changes   changeLog
	written   atomic.Uint64 // see Replica.Written
	book      ha.Book
	docket    docket
	elections elections.State // of cluster version 1
	lineage   lineage
	hashes    [keptHashes]applyHash // of the last entries, each at its index modulo the length

	shown       atomic.Pointer[shownEntry] // follows each entry once its samples are visible
	shownPolicy atomic.Pointer[Policy]     // follows settings and expiry in the same way
	shownIDs    atomic.Pointer[numbering]  // and this follows lineage
	wallOffset  atomic.Int64               // how far the wall clocks were ahead of the last entry's stamp
	news        heardNews                  // an input to the next entry, and no part of the state
	room        atomic.Pointer[room]       // likewise
	proposer    atomic.Uint64              // likewise; see timeline
	reserved    int64                      // of config.HA

	shownSettings atomic.Pointer[settings.Settings] // follows settings
	shownVersion  atomic.Uint32                     // follows reached
	upgradedAt    atomic.Uint64                     // a checkpoint at or after this index has the shard's version
	shownHash     atomic.Pointer[applyHash]         // the newest of hashes

	ruleGroups atomic.Pointer[rulestore.State] // nil but in the deciding shard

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

// Open loads a shard's last checkpoint. A damaged one, or another shard's, is set aside, which
// leaves a machine that waits to be restored from a peer.
func Open(config Config) (*Machine, error) {
	options := samples.Options{Logger: config.Logger, Metrics: config.Metrics.samples, HeadBytes: config.HeadBytes, Memory: config.Memory, Purges: config.Purges, OnCorrupt: config.OnCorrupt}
	if err := setAsideOutlived(config); err != nil {
		return nil, err
	}
	db, err := samples.Open(config.Dir, options)
	if isCorrupt(err) {
		config.Logger.Error("samples are damaged, and will be copied from another replica", "err", err, "keptIn", damagedDir(config.Dir))
		config.Metrics.samples.CountCorruption()
		if err = moveDamaged(config.Dir); err == nil {
			db, err = samples.Open(config.Dir, options)
		}
	}
	if err != nil {
		return nil, err
	}
	if err = config.check(config.Dir, db.Checkpoint().Meta); err == nil {
		m := &Machine{config: config, db: db, limiter: limiter{db: db}}
		if err := m.load(); err != nil {
			return nil, errors.Join(err, db.Close())
		}
		return m, nil
	}
	if closeErr := db.Close(); closeErr != nil {
		return nil, errors.Join(err, closeErr)
	}
	path, asideErr := config.SetAside(config.Dir)
	if asideErr != nil {
		return nil, errors.Join(err, asideErr)
	}
	config.Logger.Error("samples were in the wrong folder, so they have been set aside; the shard will be copied from another replica", "err", err, "keptIn", path)
	return Open(config)
}

// damagedDir keeps damaged files until a peer has replaced them, since they may be the last copy.
func damagedDir(dir string) string { return dir + ".damaged" }

// setAsideOutlived makes sure that damagedDir holds the shard's latest checkpoint, if it is there at all. Beside a folder
// that has a manifest, it is left from a replacement that was cut short, or an operator has put that folder there.
func setAsideOutlived(config Config) error {
	if _, err := os.Stat(damagedDir(config.Dir)); err != nil || samples.LacksCheckpoint(config.Dir) {
		return nil
	}
	path, err := config.SetAside(damagedDir(config.Dir))
	if err == nil {
		config.Logger.Warn("samples that were damaged have been replaced, and are now set aside", "keptIn", path)
	}
	return err
}

// moveDamaged empties a shard's folder into damagedDir. If that is there already, the folder has no manifest, and as a rule
// just the links that a Reload or a Restore had made when it was cut short. Files of one name have the same contents.
func moveDamaged(dir string) error {
	if _, err := os.Stat(damagedDir(dir)); err != nil {
		return os.Rename(dir, damagedDir(dir))
	}
	files, err := os.ReadDir(dir)
	for _, file := range files {
		err = cmp.Or(err, os.Rename(filepath.Join(dir, file.Name()), filepath.Join(damagedDir(dir), file.Name())))
	}
	if err = cmp.Or(err, fsync.Path(damagedDir(dir))); err != nil {
		return err
	}
	return os.RemoveAll(dir) // a rename between two names of one file leaves both
}

// LinkDamaged gives a copy of a shard's folder the files that Open found damaged there, if any.
func LinkDamaged(dir, copied string) error {
	files, err := os.ReadDir(damagedDir(dir))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	err = errors.Join(err, os.MkdirAll(damagedDir(copied), 0o755))
	for _, file := range files {
		err = errors.Join(err, os.Link(filepath.Join(damagedDir(dir), file.Name()), filepath.Join(damagedDir(copied), file.Name())))
	}
	return err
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

func (m *Machine) header(origin write.Origin) header {
	return header{
		version:  m.Version(),
		Origin:   origin,
		offered:  m.config.Settings(),
		sealNews: m.news.get(),
		proposer: m.proposer.Load(),
		room:     *m.room.Load(),
		ids:      *m.shownIDs.Load(),
		hash:     *m.shownHash.Load(),

		storedRoom: m.storedRoom(),
	}
}

// Tick returns an entry with no records, which keeps the seal moving.
func (m *Machine) Tick() []byte { return m.tickOffering(m.config.Settings()) }

func (m *Machine) tickOffering(s settings.Settings) []byte {
	h := m.header(write.Origin{})
	h.offered, h.ids = s, numbering{}
	var e wire.Encoder
	h.encode(&e)
	return e.B
}

// Apply stores an entry's samples. After an error it may be called again with the same entry.
func (m *Machine) Apply(e replica.Entry) (result any, err error) {
	err = m.guard(func() (err error) {
		result, err = m.apply(e)
		return err
	})
	return result, err
}

// guard runs work that uses the DB's writer. It fails if any damage has been found by the end of that.
func (m *Machine) guard(work func() error) (err error) {
	defer func() { err = markCorrupt(err) }()
	defer m.db.Catch(debug.SetPanicOnFault(true), &err)
	return work()
}

func (m *Machine) apply(e replica.Entry) (any, error) {
	if e.Previous != 0 && e.Previous != m.stamp {
		return nil, replica.ErrDiverged
	}
	d := wire.NewDecoder(e.Data)
	a := entryWriter{Machine: m, header: decodeHeader(d), index: e.Index, stamp: e.Stamp}
	if err := d.Err(); err != nil {
		return nil, fmt.Errorf("log entry %d: %w", e.Index, err)
	}
	if err := m.lineage.check(a.ids); err != nil {
		m.config.Metrics.samples.CountCorruption()
		return nil, fmt.Errorf("log entry %d: %w", e.Index, err)
	}
	if err := m.prepareFor(m.versionAfter(a.header)); err != nil {
		return nil, fmt.Errorf("log entry %d: %w", e.Index, err)
	}
	m.db.BeginEntry(e.Index)
	m.timeline.begin(a.header.proposer, e.Recovery != m.recovery)
	m.reach(m.versionAfter(a.header))
	m.adopt(a.offered)
	a.receipt.Stored = m.limitStored(a.header)
	m.elections.Advance(m.expiry.lastStamp, e.Stamp, a.header.writable)
	m.expire(e)
	if a.Backfill && m.db.Deleted() > m.expiry.deleted && hasSampleIn(d.B, m.expiry.hidden(), m.db.Deleted()) {
		if err := m.reopen(); err != nil {
			return nil, fmt.Errorf("log entry %d: %w", e.Index, err)
		}
	}
	earliest, latest := m.present(e)
	clockTrusted := a.clockTrusted || m.seal.isNew()
	m.advanceSeal(e, a.header, earliest)
	a.maxAhead = latest + write.MaxAhead.Milliseconds() - e.Stamp
	// The seal's clock stands still while senders cannot write, so an outage makes no series idle.
	if began := m.period.began; m.period.advance(m.seal.clock, m.settings.SeriesIdleAfter.Milliseconds()) {
		m.db.EndPeriod()
		if a.version == version.V1 {
			m.elections.EndPeriod(began, m.seal.through)
		}
		m.makeRoom()
	}
	written := m.written.Swap(e.Index) // before any of its samples can be seen
	err := a.advanceHA()
	a.receipt.Moved = len(d.B) > 0 && !m.owned.Takes(a.Range)
	if err == nil && !a.receipt.Moved {
		err = commands[a.kind](&a, d.B)
	}
	m.nameLate()
	if len(m.changes.pending) == 0 {
		m.written.Store(written)
	}
	m.settling.note(m.changes.pending)
	m.changes.commit(e.Stamp) // even after an error: a second try will not store those samples again
	if err != nil {
		m.elections.RollBack()
		return nil, fmt.Errorf("log entry %d: %w", e.Index, err)
	}
	m.elections.Commit()
	m.lineage.commit()
	m.showIDs()
	a.checkAgreement()
	m.reserveHA()
	// A query node may have read what a recovery has lost, without having heard of it yet.
	m.timeline.advance(a.header.proposer, e.Recovery != m.recovery)
	m.leads.advance(e.Lead, e.Index)
	m.applied, m.stamp, m.recovery = e.Index, e.Stamp, e.Recovery
	m.wallOffset.Store(e.Wall - e.Stamp)
	m.showEntry(clockTrusted)
	m.showPolicy()
	m.limiter.publish()
	m.config.Metrics.count(a.outcome)
	if m.db.Due() || m.unflushed.Load() || m.upgradeUnsaved() || m.Durable() < m.saveThrough {
		m.startCheckpoint()
	}
	era := m.timeline.reached()
	a.receipt.Era, a.receipt.InEra, a.receipt.Index, a.receipt.Stamp, a.receipt.Seal = era.ID, era.Entries, e.Index, e.Stamp, m.seal.through
	a.receipt.Limits, a.inForce = write.SeriesLimits(activeLimits(m.settings)), m.settings
	return a.outcome, nil
}

// present returns the earliest and the latest time that it may be at an entry.
//
// Where the shard's clock and the wall clocks disagree, either may be right. A refusal cannot be
// undone, so a sample is refused as too old only by the earlier clock, and as too new only by the
// later one. An unconfirmed gap that is longer than retention is more likely a wrong clock than an
// outage. It is left out, since moving the seal over it would refuse all writes for that long.
func (m *Machine) present(e replica.Entry) (earliest, latest int64) {
	stamp := e.Stamp
	if gap := m.expiry.gap.Millis; gap > m.settings.Retention.Milliseconds() {
		stamp -= gap
	}
	return min(stamp, e.Wall), max(stamp, e.Wall)
}

func (m *Machine) wouldAdopt(offered settings.Settings) bool {
	return offered.Version > m.settings.Version || m.settings == (settings.Settings{})
}

// adopt puts the settings of an entry in force, if they are newer.
func (m *Machine) adopt(offered settings.Settings) {
	if m.wouldAdopt(offered) {
		m.settings = offered
		m.makeRoom()
		m.config.OnSettings(offered)
	}
}

// makeRoom has the limiter count active series afresh. It is called after anything that may have shrunk a population
// of series, or raised its limits.
func (m *Machine) makeRoom() {
	m.lapsed = m.limitedAt
	m.limiter.reset(samples.ActiveSeries, m.settings)
}

// expire hides, shows again and deletes samples, as of an entry. That is no change for the
// feed to report, since reads and caches go by a bound of their own (feed.Demand).
func (m *Machine) expire(e replica.Entry) {
	stored := m.db.Count(samples.StoredSeries)
	m.expiry.advance(e.Stamp, e.Wall, m.settings)
	m.limiter.beforeExpiry(m.expiry.deleted)
	m.db.Expire(m.expiry.hidden(), m.expiry.deleted)
	if m.db.Count(samples.StoredSeries) < stored {
		m.makeRoom()
	}
}

// reopen has the DB take samples of times that it had deleted, now that retention reaches back to them again. It holds
// up the shard's writes, so it is left until a backfill needs it.
func (m *Machine) reopen() error {
	if err := m.flushAll(); err != nil {
		return err
	}
	if err := m.db.Reopen(m.expiry.deleted); err != nil {
		return err
	}
	m.db.Expire(m.expiry.hidden(), m.expiry.deleted)
	return nil
}

// flushAll returns once a checkpoint has all that is applied.
func (m *Machine) flushAll() error {
	m.awaitFlush()
	if err := m.db.Flush(); err != nil { // of an earlier cut, so that a full disk does not get one for each try
		return err
	}
	m.db.Cut(samples.Checkpoint{Applied: m.applied, Meta: m.encodeState()})
	m.unflushed.Store(true)
	if err := m.db.Flush(); err != nil {
		return err
	}
	m.unflushed.Store(false)
	m.flushErr.Store(nil)
	return nil
}

// hasSampleIn reports whether any of some records is from one time up to another.
func hasSampleIn(encoded []byte, from, to int64) bool {
	reader := write.NewRecordReader(encoded)
	defer reader.Release()
	for records := reader.Next(); len(records) > 0; records = reader.Next() {
		if slices.ContainsFunc(records, func(r write.Record) bool { return from <= r.T && r.T < to }) {
			return true
		}
	}
	return false
}

// A Policy is what a replica goes by in keeping samples.
type Policy struct {
	SettingsVersion uint64
	HiddenBefore    int64 // earlier samples have expired
	DeletedBefore   int64 // and these cannot be brought back
	Gap             Gap
	confirmed       int64 // see expiry
}

func (m *Machine) showPolicy() {
	if old := m.shownSettings.Load(); old == nil || *old != m.settings {
		m.shownSettings.Store(new(m.settings))
	}
	now := Policy{m.settings.Version, m.expiry.hidden(), m.expiry.deleted, m.expiry.gap, m.expiry.confirmed}
	old := m.shownPolicy.Load()
	if old != nil && *old == now {
		return
	}
	m.shownPolicy.Store(new(now))
	if now.Gap.Millis > 0 && (old == nil || old.Gap != now.Gap) {
		m.config.Logger.Warn("the shard seems to have been down for over a day, which expires nothing until you check the clocks and run `fanout settings --confirm-gap`",
			"gap", time.Duration(now.Gap.Millis)*time.Millisecond)
	}
}

func (m *Machine) showIDs() {
	if old := m.shownIDs.Load(); old == nil || *old != m.lineage.last() {
		m.shownIDs.Store(new(m.lineage.last()))
	}
}

func (m *Machine) Durable() uint64 { return m.db.Checkpoint().Applied }

// Checkpoint starts to write what is applied to disk, unless that is under way.
func (m *Machine) Checkpoint() error {
	return m.guard(func() error {
		if m.applied > m.Durable() {
			m.startCheckpoint()
		}
		return nil
	})
}

func (m *Machine) startCheckpoint() {
	if m.flushing.Load() {
		return
	}
	if !m.unflushed.Load() {
		m.db.Cut(samples.Checkpoint{Applied: m.applied, Meta: m.encodeState()})
	}
	m.flushing.Store(true)
	m.unflushed.Store(true)
	m.flusher.Go(func() {
		defer m.flushing.Store(false)
		err := m.db.Flush()
		m.unflushed.Store(err != nil)
		m.flushErr.Store(&err)
		if err != nil {
			m.config.Logger.Error("cannot write a checkpoint; the log keeps the samples meanwhile", "err", err)
			time.Sleep(flushRetry)
		}
	})
}

func (m *Machine) awaitFlush() {
	m.db.Hurry()
	m.flusher.Wait()
}

func (m *Machine) Snapshot(dir string) (uint64, error) {
	checkpoint, err := m.db.Snapshot(dir)
	return checkpoint.Applied, markCorrupt(err)
}

// Reuse also looks among the files that were set aside, since most of them are sound.
func (m *Machine) Reuse(name, dir string) bool {
	return samples.LinkIfSound(filepath.Join(m.config.Dir, name), dir) || samples.LinkIfSound(filepath.Join(damagedDir(m.config.Dir), name), dir)
}

func (m *Machine) Clear() error { return m.replace(m.db.Clear) }

func (m *Machine) Restore(dir string) error {
	if m.partsFrom(dir) {
		return replica.ErrDiverged
	}
	// Without a manifest, what a crash leaves of the new files would pass for damaged samples, and be set aside.
	if samples.LacksCheckpoint(m.config.Dir) && m.Durable() == 0 && !m.Unloaded() {
		if err := m.Clear(); err != nil {
			return err
		}
	}
	return markCorrupt(m.replace(func() error { return m.db.Restore(dir) }))
}

func (m *Machine) Unloaded() bool {
	_, err := os.Stat(damagedDir(m.config.Dir))
	return !errors.Is(err, os.ErrNotExist) && m.Durable() == 0
}

// Reload takes the files that Open set aside, if the machine has had no others since.
func (m *Machine) Reload() error {
	dir := m.config.Dir
	if _, err := os.Stat(damagedDir(dir)); err == nil && m.Durable() == 0 {
		dir = damagedDir(dir)
	}
	return markCorrupt(m.replace(func() error {
		found, err := samples.CheckpointIn(dir)
		if err = cmp.Or(err, m.config.check(dir, found.Meta)); err != nil {
			return err
		}
		return m.db.Reload(dir)
	}))
}

// replace calls change, which puts other contents in the DB, and then loads the machine's state from
// those.
func (m *Machine) replace(change func() error) error {
	m.awaitFlush()
	if err := change(); err != nil {
		return err
	}
	m.unflushed.Store(false)
	m.flushErr.Store(nil)
	if err := m.load(); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(damagedDir(m.config.Dir)), fsync.Path(filepath.Dir(m.config.Dir)))
}

func (m *Machine) Wipe() error { return errors.Join(m.Close(), Delete(m.config.Dir)) }

// Delete removes all the files of a shard that is not open.
func Delete(dir string) error { return errors.Join(os.RemoveAll(dir), os.RemoveAll(damagedDir(dir))) }

func (m *Machine) Close() error {
	m.awaitFlush()
	m.config.HA.Release(m.reserved)
	m.reserved = 0
	return m.db.Close()
}
