package feed

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/fsync"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// Stores that have all gone back cannot know it, and a power cut restarts the query nodes with them. So a query node keeps
// in a file how far it has heard of each shard's log. The file only ever makes it refuse a replica, and no answer comes from it.
const (
	// MemoryFile is that file's name in a query node's data folder.
	MemoryFile = "histories"

	memoryFormat  = 1
	rememberEvery = time.Second

	acceptTheLoss = "accept the loss: stop each query node, delete `" + MemoryFile + "` from its data folder, and start it"
	loneHistory   = "it has another history than this node went by before it was restarted, and no second store of the shard has confirmed that: " +
		"bring one into reach, or " + acceptTheLoss
)

// A memory is what a node has heard of one shard's log. The zero memory holds a replica to nothing.
type memory struct {
	history, root uint64
	timeline      Timeline
}

// objection says why a replica must not be used, by what the node had heard before its start. It is empty if there is no reason.
// Only an operator's command begins a history that is not a root, so the word of two stores is enough for that.
func (w *Watcher) objection(r Replica) string {
	switch m := w.recalled[r.Shard]; {
	case m.history == 0 || r.History == 0:
	case r.History == m.history:
		if r.Serving && r.Timeline.Lacks(m.timeline) && !m.timeline.Reaches(r.Timeline.End()) {
			return wentBack
		}
	case r.History == r.Root && r.Root != m.root:
		return otherRoot
	case w.ownStoresWith(r.Shard, r.History) < 2:
		return loneHistory
	}
	return ""
}

// supersede drops what was recalled of a shard, once the node goes by a replica that does not merely lag behind that.
func (w *Watcher) supersede(r Replica) {
	if m := w.recalled[r.Shard]; r.History != m.history || r.Timeline.Reaches(m.timeline.End()) || !m.timeline.Reaches(r.Timeline.End()) {
		delete(w.recalled, r.Shard)
	}
}

// Loss returns the reason for which this node refuses some shard that has lost writes, or nil.
func (w *Watcher) Loss() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range w.stores {
		for _, r := range s.replicas {
			if r.Problem == wentBack || r.Problem == otherRoot {
				return fmt.Errorf("shard %d on %s: %s", r.Shard, s.node.Name, r.Problem)
			}
		}
	}
	return nil
}

// recall reads the file. One that is missing, damaged or of another cluster leaves the node as new.
func recall(path string, t *topology.Topology) map[int]memory {
	b, err := os.ReadFile(path)
	var recalled map[int]memory
	if err == nil {
		recalled, err = decodeMemories(b, t.Cluster)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot read what this node had heard of the shards' logs, so it takes the stores' word", "file", path, "err", err)
	}
	return recalled
}

// remember keeps the file up to date until the watcher is closed. A new history is saved at once.
func (w *Watcher) remember(path, cluster string) {
	var saved []byte
	var savedAt time.Time
	histories, failing := digestOf(nil), false
	for running := true; running; {
		running = sleep(w.ctx, idleViewLife)
		now := w.View().Histories
		if running && now == histories && monotonic.Since(savedAt) < rememberEvery {
			continue
		}
		histories, savedAt = now, monotonic.Now()
		if b := encodeMemories(w.memories(), cluster); !bytes.Equal(b, saved) {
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

func (w *Watcher) memories() []memory {
	w.mu.Lock()
	defer w.mu.Unlock()
	all := make([]memory, len(w.shards))
	for shard := range all {
		if all[shard] = w.recalled[shard]; all[shard].history == 0 {
			all[shard] = memory{w.histories[shard], w.roots[shard], w.timelines[shard]}
		}
	}
	return all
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
		e.Uvarint(m.history)
		e.Uvarint(m.root)
		m.timeline.Encode(&e)
	}
	return binary.LittleEndian.AppendUint64(e.B, xxhash.Sum64(e.B))
}

func decodeMemories(b []byte, cluster string) (map[int]memory, error) {
	end := len(b) - 8
	if end < 0 || xxhash.Sum64(b[:end]) != binary.LittleEndian.Uint64(b[end:]) {
		return nil, errors.New("it fails its checksum")
	}
	d := wire.NewDecoder(b[:end])
	if d.Byte() != memoryFormat || d.String() != cluster {
		return nil, errors.New("it has another format, or is of another cluster")
	}
	all := map[int]memory{}
	for shard := range d.CountUpTo(topology.MaxShards) {
		all[shard] = memory{d.Uvarint(), d.Uvarint(), DecodeTimeline(d)}
	}
	if err := d.Finish(); err != nil {
		return nil, err
	}
	return all, nil
}
