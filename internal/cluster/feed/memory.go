package feed

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/fsync"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// Stores that have all gone back cannot know it, and a power cut restarts the query nodes with them. So a query node keeps
// in a file how far it has heard of each shard's log. The file only ever makes it refuse a replica, and no answer comes from it.
const (
	// MemoryFile is that file's name in a query node's data folder.
	MemoryFile = "histories"

	memoryFormat  = 3
	rememberEvery = time.Second
	aloneAfter    = 5 * time.Second // see isAlone

	acceptTheLoss = "accept the loss: stop all query nodes, delete `" + MemoryFile + "` from each one's data folder, and only then start them"
	loneHistory   = "it has another history than this node went by before it was restarted, and no second store of the shard has confirmed that: " +
		"bring one into reach, or " + acceptTheLoss
)

// A memory is what a node has heard of one shard's log. The zero memory holds a replica to nothing.
type memory struct {
	history, root uint64
	timeline      Timeline
	ancestors     string   // as in a Replica, but only those that two of the shard's own stores have told of
	left          []uint64 // the other histories that the file has had
	besides       []memory // of other histories, until the stores show which runs
}

func (m memory) descendsFrom(history uint64) bool {
	for rest := m.ancestors; len(rest) >= 8; rest = rest[8:] {
		if binary.LittleEndian.Uint64([]byte(rest[:8])) == history {
			return true
		}
	}
	return false
}

// after returns m as the successor of an earlier memory. It has left whatever other history that one knew.
func (m memory) after(earlier memory) memory {
	m.left = slices.Clip(m.left)
	for _, history := range append(slices.Clip(earlier.left), earlier.history) {
		if history != 0 && history != m.history && !slices.Contains(m.left, history) {
			m.left = append(m.left, history)
		}
	}
	return m
}

func (m memory) ancestorsSharedWith(r Replica) (shared string) {
	for rest := r.Ancestors; len(rest) >= 8; rest = rest[8:] {
		if m.descendsFrom(binary.LittleEndian.Uint64([]byte(rest[:8]))) {
			shared += rest[:8]
		}
	}
	return shared
}

// memoryOf returns what the node has heard of a shard, before its start or since.
func (w *Watcher) memoryOf(shard int) memory {
	known := &w.shards[shard]
	if m := known.recalled; m.history != 0 {
		return m
	}
	return memory{known.history, known.root, known.committed(), known.ancestors, known.witnessed.left, nil}
}

// objection says why a replica must not be used, by what the node has heard. It is empty if there is no reason. Only an operator's command
// begins a history that is not a root, so the word of two stores is enough for that. But two old disks can go back to an ancestor, so that takes all three.
// To any other history that the shard has left they take the third store with them, so then no number is enough.
func (w *Watcher) objection(r Replica) string {
	restarted := w.shards[r.Shard].recalled.history != 0 // otherwise trace compares the logs, and unvouched has found a witness
	switch m := w.memoryOf(r.Shard); {
	case m.history == 0 || r.History == 0:
	case r.History == m.history:
		if restarted && r.Serving && !m.timeline.Reaches(r.Timeline.End()) && w.wentBack(r, m.timeline) {
			return wentBack
		}
	case r.History == r.Root && r.Root != m.root:
		return otherRoot
	case w.undoes(r, m) && !w.allHave(r.Shard, r.History):
		return notUndone
	case !w.undoes(r, m) && slices.Contains(m.left, r.History):
		return abandoned
	case restarted && w.ownStoresWith(r.Shard, r.History) < 2:
		return loneHistory
	}
	return ""
}

// undoes reports whether m has taken the place of a replica's history. A child that was restored from a backup from before its
// split does not descend from the one that its parent bore, but from a history that the restore made, and that never ran.
func (w *Watcher) undoes(r Replica, m memory) bool {
	if b, born := w.Layout().BirthOf(r.Shard); born && m.ancestors != "" {
		parent, from := w.memoryOf(b.Parent), lastOf(m.ancestors)
		ofParent := func(history uint64) bool { return history == parent.history || parent.descendsFrom(history) }
		if ofParent(lastOf(r.Ancestors)) && !ofParent(from) && !slices.Contains(parent.left, from) && !slices.Contains(m.left, from) {
			return true
		}
	}
	return m.descendsFrom(r.History)
}

// allHave reports whether each store that should have a shard has that history of it now. An old report may be from before a fork.
func (w *Watcher) allHave(shard int, history uint64) bool {
	silent := func(s *store) bool { return !monotonic.Now().Before(s.leased) }
	return w.ownStoresWith(shard, history) == len(w.shards[shard].placed) && !slices.ContainsFunc(w.shards[shard].placed, silent)
}

// goBy takes a replica's log for the shard's. It drops what was recalled, unless the replica merely lags behind that.
// A rival that it lags behind is recalled, so that it is saved. Those of other histories last until this one is seen to commit.
func (w *Watcher) goBy(r Replica) {
	known := &w.shards[r.Shard]
	switch m := w.memoryOf(r.Shard); {
	case r.Ancestors != "" && w.ownStoresWith(r.Shard, r.History) >= 2:
		known.ancestors = r.Ancestors
	case m.ancestors != "" && (r.History == m.history || memory{ancestors: r.Ancestors}.descendsFrom(m.history)):
		known.ancestors = m.ancestors
	case m.ancestorsSharedWith(r) != "":
		known.ancestors = m.ancestorsSharedWith(r)
	default:
		known.ancestors = ""
	}
	if known.history != 0 && known.history != r.History {
		known.confirmed = Era{}
	}
	known.timeline, known.history, known.root = r.Timeline, r.History, r.Root
	if m := known.recalled; r.History != m.history || r.Timeline.Reaches(m.timeline.End()) || !m.timeline.Reaches(r.Timeline.End()) {
		known.recalled, known.parted = memory{}, false
	}
	known.rivals = slices.DeleteFunc(known.rivals, func(m memory) bool { return m.history != r.History && w.commits(r.Shard, monotonic.Now()) })
	later := func(m memory) bool { return m.history == r.History && m.laterThan(w.memoryOf(r.Shard)) }
	if i := slices.IndexFunc(known.rivals, later); i >= 0 {
		w.adopt(r.Shard, known.rivals[i])
	}
}

// Loss returns the reason for which this node refuses some shard that has lost writes, or nil.
func (w *Watcher) Loss() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range w.stores {
		for _, r := range s.replicas {
			if r.Problem == wentBack || r.Problem == otherRoot || r.Problem == notUndone || r.Problem == abandoned {
				return fmt.Errorf("shard %d on %s: %s", r.Shard, s.node.Name, r.Problem)
			}
		}
	}
	return nil
}

// logLosses logs each Loss that lasts. One may pass while the stores of a rollback are heard in turn.
func (w *Watcher) logLosses() {
	var seen, logged string
	for sleep.For(w.ctx, Lease) {
		var now string
		if err := w.Loss(); err != nil {
			now = err.Error()
		}
		if now == seen && now != logged {
			if logged = now; now != "" {
				slog.Error("refusing a replica", "reason", now)
			}
		}
		seen = now
	}
}

var errMemoryFormat = errors.New("it has a format that this build does not know")

// readMemories reads the file. One that is missing, damaged or of another cluster leaves the node as new.
// One that cannot be read, or has another format, may be sound, so that is an error.
func readMemories(path string, t *topology.Topology) (map[int]memory, error) {
	b, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil && !errors.Is(err, syscall.EISDIR) {
		return nil, fmt.Errorf("cannot read what this node had heard of the shards' logs (%w): mend the cause and start it again, "+
			"or move that file away, and the node takes the word of the other query nodes and the stores", err)
	}
	recalled, err := decodeMemories(b, t.Cluster)
	if errors.Is(err, errMemoryFormat) {
		return nil, fmt.Errorf("%s: %w: run the build that wrote it, or move that file away, and the node takes the word of the other query nodes and the stores", path, err)
	}
	if err != nil {
		slog.Warn("cannot read what this node had heard of the shards' logs, so it takes the stores' word", "file", path, "err", err)
	}
	return recalled, nil
}

// MemoryError says why the MemoryFile could not be read, or is nil. The watcher then leaves the file alone, and the node must not start.
func (w *Watcher) MemoryError() error { return w.memoryErr }

// remember keeps the file up to date until the watcher is closed. A new history is saved at once.
// It writes nothing until the node has heard more than what it began with.
func (w *Watcher) remember(path, cluster string, saved []byte) {
	var savedAt time.Time
	histories, failing := digestOf(nil), false
	for running := true; running; {
		running = sleep.For(w.ctx, w.pace(idleViewLife))
		all := w.memories()
		var ids []uint64
		for _, m := range all {
			ids = append(ids, m.history)
		}
		now := digestOf(ids)
		if running && now == histories && monotonic.Since(savedAt) < rememberEvery {
			continue
		}
		histories, savedAt = now, monotonic.Now()
		if b := encodeMemories(all, cluster); !bytes.Equal(b, saved) {
			err := replaceFile(path, b)
			if err == nil {
				saved = b
			} else if !failing {
				slog.Warn("cannot save what this node has heard of the shards' logs, so a restart will forget some of it", "err", err)
			}
			failing = err != nil
		}
	}
}

// memories returns what the file should say. Only an operator can take that back, so it needs the word of two stores,
// or of the only one in reach that keeps up, whose log has since gone on from there.
func (w *Watcher) memories() []memory {
	w.mu.Lock()
	defer w.mu.Unlock()
	logs, lone, now := make([][]Timeline, len(w.shards)), map[int][]Timeline{}, monotonic.Now()
	for _, s := range w.stores {
		for _, r := range s.replicas {
			known := &w.shards[r.Shard]
			if r.Serving && !r.strays && r.History == known.history && r.Root == known.root && known.timeline.Reaches(r.Timeline.End()) {
				logs[r.Shard] = append(logs[r.Shard], r.Timeline)
				if w.isAlone(s, r.Shard, now) {
					lone[r.Shard] = append(lone[r.Shard], s.goneOnFrom(r)...)
				}
			}
		}
	}
	for shard, heard := range logs {
		known := &w.shards[shard]
		if m := known.recalled; m.history != 0 {
			for _, rival := range known.rivals {
				if rival.history != m.history && rival.history != 0 {
					m.besides = append(m.besides, rival)
				}
			}
			known.witnessed = m
			continue
		}
		for i, l := range heard {
			reaches := func(other Timeline) bool { return other.Reaches(l.End()) }
			if (slices.ContainsFunc(heard[:i], reaches) || slices.ContainsFunc(heard[i+1:], reaches)) && known.witness(l) {
				known.secondedAt = now
			}
		}
		for _, l := range lone[shard] {
			known.witness(l)
		}
	}
	return ofEachShard(w.shards, func(r *shardRecord) memory { return r.witnessed })
}

// witness has the file say that the log has got at least so far, and reports whether that is news.
func (r *shardRecord) witness(l Timeline) bool {
	m := r.witnessed
	if m.history == r.history && m.timeline.Reaches(l.End()) {
		return false
	}
	r.witnessed = memory{r.history, r.root, l, r.ancestors, nil, nil}.after(m)
	return true
}

// isAlone reports whether, for a while, no other store has either seconded a shard's progress or cast doubt on it. One that is heard but
// lags casts none on a history that the file has already.
func (w *Watcher) isAlone(s *store, shard int, now time.Time) bool {
	known := &w.shards[shard]
	lately := func(t time.Time) bool { return !t.IsZero() && now.Sub(t) < aloneAfter }
	dissents := func(r Replica) bool { return r.Shard == shard && (r.strays || r.outvoted) }
	return !lately(w.began) && !lately(known.secondedAt) && !slices.ContainsFunc(known.placed, func(other *store) bool {
		return other != s && lately(other.heardAt) && (known.witnessed.history != known.history || slices.ContainsFunc(other.replicas, dissents))
	})
}

// awaitWitnesses polls, for at most a Lease, until the file would have all that this node has acknowledged or served.
func (w *Watcher) awaitWitnesses() {
	ctx, cancel := context.WithTimeout(w.ctx, Lease)
	defer cancel()
	for w.pollWitnesses() && sleep.For(ctx, leastGap) {
	}
}

// pollWitnesses polls the holders of each shard of which the file would lack something, if two of them serve. It reports whether there is one.
func (w *Watcher) pollWitnesses() (polled bool) {
	saved := w.memories()
	w.mu.Lock()
	defer w.mu.Unlock()
	serving := map[int]int{}
	for _, s := range w.stores {
		for _, r := range s.replicas {
			if r.Serving && s.problem == nil {
				serving[r.Shard]++
			}
		}
	}
	for shard, m := range saved {
		if serving[shard] < 2 || !w.Layout().Has(shard) {
			continue
		}
		if w.confirmReads(shard); m.timeline.Lacks(Timeline{w.shards[shard].confirmed}) {
			w.pollHolders(shard)
			polled = true
		}
	}
	return polled
}

// goneOnFrom returns the log that a replica had at the last call, if it has that and more now.
func (s *store) goneOnFrom(r Replica) []Timeline {
	if s.earlier == nil {
		s.earlier = map[int]Timeline{}
	}
	l := s.earlier[r.Shard]
	if s.earlier[r.Shard] = r.Timeline; len(l) == 0 || l.End() == r.Timeline.End() || !r.Timeline.Reaches(l.End()) {
		return nil
	}
	return []Timeline{l}
}

// replaceFile leaves the old contents or the new, whenever the power fails.
func replaceFile(path string, b []byte) error {
	next := path + ".next"
	if err := os.WriteFile(next, b, 0o644); err != nil {
		return err
	}
	if err := fsync.Path(next); err != nil {
		return err
	}
	return os.Rename(next, path)
}

func encodeMemories(all []memory, cluster string) []byte {
	var e wire.Encoder
	e.Byte(memoryFormat)
	e.String(cluster)
	e.Count(len(all))
	for _, m := range all {
		m.encode(&e)
		e.Count(len(m.besides))
		for _, other := range m.besides {
			other.encode(&e)
		}
	}
	return binary.LittleEndian.AppendUint64(e.B, xxhash.Sum64(e.B))
}

func (m memory) encode(e *wire.Encoder) {
	e.Uvarint(m.history)
	e.Uvarint(m.root)
	m.timeline.Encode(e)
	e.String(m.ancestors)
	e.Count(len(m.left))
	for _, history := range m.left {
		e.Uvarint(history)
	}
}

func decodeMemory(d *wire.Decoder) memory {
	m := memory{d.Uvarint(), d.Uvarint(), DecodeTimeline(d), d.String(), nil, nil}
	for range d.Count() {
		m.left = append(m.left, d.Uvarint())
	}
	return m
}

func decodeMemories(b []byte, cluster string) (map[int]memory, error) {
	end := len(b) - 8
	if end < 0 || xxhash.Sum64(b[:end]) != binary.LittleEndian.Uint64(b[end:]) {
		return nil, errors.New("it fails its checksum")
	}
	d := wire.NewDecoder(b[:end])
	if format := d.Byte(); format != memoryFormat {
		return nil, fmt.Errorf("%w (%d, not %d)", errMemoryFormat, format, memoryFormat)
	}
	if d.String() != cluster {
		return nil, errors.New("it is of another cluster")
	}
	all := map[int]memory{}
	for shard := range d.CountUpTo(topology.MaxShards) {
		m := decodeMemory(d)
		for range d.Count() {
			m.besides = append(m.besides, decodeMemory(d))
		}
		all[shard] = m
	}
	if err := d.Finish(); err != nil {
		return nil, err
	}
	return all, nil
}
