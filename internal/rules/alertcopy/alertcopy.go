// Package alertcopy keeps a query node's copies of firing alerts, in memory and on disk.
//
// Of each rule it has only the latest copy, and only for as long as Alertmanager takes those alerts to fire.
package alertcopy

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"
	prom "github.com/prometheus/prometheus/rules"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/fsync"
)

const (
	// format is the version of a copy's file.
	format = 1
	// share is the part of a node's pool, one in so many, that copies may take.
	share = 16
	// saveTime is how long news waits for its file.
	saveTime = 250 * time.Millisecond
)

// A Copy has the alerts of one rule that fire.
type Copy struct {
	Group    uint64
	Rule     string
	At       time.Time       // the evaluation
	ValidFor time.Duration   // as the alerts are
	Alerts   json.RawMessage // a list of Alert
	Source   Source          `json:",omitzero"`
	Left     bool            `json:",omitzero"` // the rule has left the group since
}

// A Source is what a node must know of a copy's rule if it cannot load that.
type Source struct {
	Tenant, Expr string
	File         uint32 // see rulefile.Group.FileHash
	Stored       bool
	Definition   uint64
}

// An Alert is one that fires. Its times are Unix milliseconds.
type Alert struct {
	Labels, Annotations labels.Labels
	ActiveAt, FiredAt   int64
}

// Firing returns the copy's alerts. It reports false if they are malformed.
func (c Copy) Firing() (firing []prom.Alert, ok bool) {
	var alerts []Alert
	if json.Unmarshal(c.Alerts, &alerts) != nil {
		return nil, false
	}
	timeOf := func(millis int64) time.Time { return time.UnixMilli(max(millis, 0)).UTC() }
	for _, a := range alerts {
		firing = append(firing, prom.Alert{State: prom.StateFiring, Labels: a.Labels, Annotations: a.Annotations, ActiveAt: timeOf(a.ActiveAt), FiredAt: timeOf(a.FiredAt)})
	}
	return firing, true
}

// Key names the copy's rule.
func (c Copy) Key() Key { return Key{c.Group, c.Rule} }

// A Store has the copies that this node holds, as an owner or as a deputy. Each has a file, whose time says when it was last given.
// They matter only while the stores cannot be read, so a disk that fails or hangs costs no more than the files.
type Store struct {
	account *budget.Account
	dir     string
	logger  *slog.Logger
	wake    chan struct{} // tells Save of unsaved

	mu      sync.Mutex
	byGroup map[uint64]map[string]heldCopy
	unsaved map[Key]bool  // true if the alerts have changed, and not only the time
	saved   chan struct{} // is closed once those have been written
}

// A Key names a rule.
type Key struct {
	group uint64
	rule  string
}

type heldCopy struct {
	Copy
	since     time.Time
	ownersDue int64 // see Outdate
}

func (c Copy) size() int64 {
	return int64(256 + len(c.Rule) + len(c.Alerts) + len(c.Source.Tenant) + len(c.Source.Expr))
}

func (c heldCopy) expired() bool { return time.Since(c.since) > c.ValidFor }

// ownName matches the files that a node writes. Any other in the folder is somebody else's.
var ownName = regexp.MustCompile(`^[0-9a-f]{16}-[0-9a-f]{16}(\.draft)?$`)

// Open reads the files that the node's last run left, and deletes those that are of no use.
func Open(dir string, pool *budget.Pool, logger *slog.Logger) *Store {
	c := &Store{
		account: pool.Lasting().WithQuota(Room(pool)), dir: dir, logger: logger, wake: make(chan struct{}, 1),
		byGroup: map[uint64]map[string]heldCopy{}, unsaved: map[Key]bool{}, saved: make(chan struct{}),
	}
	files, _ := os.ReadDir(c.dir) // The first copy makes the folder.
	for _, file := range files {
		if !ownName.MatchString(file.Name()) {
			continue
		}
		path := filepath.Join(c.dir, file.Name())
		if held, ok, err := readCopy(path, Room(pool)); err != nil {
			c.logger.Warn("cannot read a copy of the firing alerts, so it is left for the next start", "err", err)
		} else if !ok || held.expired() || path != c.path(held.Key()) || c.put(held) != nil {
			if file.Type().IsRegular() {
				_ = os.Remove(path) // If it stays, it is passed over again.
			}
		}
	}
	return c
}

// path does not have the rule's name in it, since that comes from a peer.
func (c *Store) path(key Key) string {
	return filepath.Join(c.dir, fmt.Sprintf("%016x-%016x", key.group, xxhash.Sum64String(key.rule)))
}

// header returns the first line of a file, which the copy follows as JSON.
func header(body []byte) []byte {
	return fmt.Appendf(nil, "%d %016x", format, xxhash.Sum64(body))
}

// readCopy reports whether a file is a sound copy. An error says nothing about that.
func readCopy(path string, longest int64) (held heldCopy, ok bool, err error) {
	info, err := os.Stat(path)
	if err != nil || info.IsDir() || info.Size() > longest {
		return held, false, err
	}
	text, err := os.ReadFile(path)
	first, body, _ := bytes.Cut(text, []byte("\n"))
	held.since = slices.MinFunc([]time.Time{info.ModTime(), time.Now()}, time.Time.Compare)
	return held, err == nil && bytes.Equal(first, header(body)) && json.Unmarshal(body, &held.Copy) == nil, err
}

// put holds a copy in place of any other of its rule. The caller holds mu.
func (c *Store) put(held heldCopy) error {
	if old, has := c.byGroup[held.Group][held.Rule]; has {
		c.account.Release(old.size())
		delete(c.byGroup[held.Group], held.Rule)
	}
	if err := c.account.Reserve(held.size()); err != nil {
		return err
	}
	if c.byGroup[held.Group] == nil {
		c.byGroup[held.Group] = map[string]heldCopy{}
	}
	c.byGroup[held.Group][held.Rule] = held
	return nil
}

// Keep holds a copy unless there is a later one. If it is news, Keep waits a little for its file.
func (c *Store) Keep(given Copy) error {
	c.mu.Lock()
	old := c.byGroup[given.Group][given.Rule]
	if old.At.After(given.At) {
		c.mu.Unlock()
		return nil
	}
	err, saved := c.put(heldCopy{Copy: given, since: time.Now()}), c.saved
	changed := !bytes.Equal(old.Alerts, given.Alerts) || old.ValidFor != given.ValidFor || old.Source != given.Source || old.Left != given.Left
	c.saveSoon(given.Key(), changed)
	c.mu.Unlock()
	if changed {
		select {
		case <-saved:
		case <-time.After(saveTime):
		}
	}
	return err
}

// saveSoon has a file brought up to date. The caller holds mu.
func (c *Store) saveSoon(key Key, changed bool) {
	c.unsaved[key] = c.unsaved[key] || changed
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// Save keeps the files up to date until ctx ends. Notifications wait for a file to be written, but not to be synced.
func (c *Store) Save(ctx context.Context) {
	for failing := false; ; {
		select {
		case <-c.wake:
		case <-ctx.Done():
			return
		}
		c.mu.Lock()
		unsaved, saved := c.unsaved, c.saved
		c.unsaved, c.saved = map[Key]bool{}, make(chan struct{})
		c.mu.Unlock()
		var written []string
		var failed error
		for key, changed := range unsaved {
			if err := c.saveOne(key, changed); err != nil {
				failed = err
				_ = os.Remove(c.path(key)) // No copy is better than an outdated one, and the next that is given writes it anew.
			} else if changed {
				written = append(written, c.path(key))
			}
		}
		close(saved)
		if failed != nil && !failing {
			c.logger.Warn("cannot keep a copy of the firing alerts on disk", "err", failed)
		}
		if failing = failed != nil; len(written) > 0 {
			for _, path := range append(written, c.dir) {
				_ = fsync.Path(path) // A torn file fails its checksum.
			}
		}
	}
}

func (c *Store) saveOne(key Key, changed bool) error {
	c.mu.Lock()
	held, has := c.byGroup[key.group][key.rule]
	c.mu.Unlock()
	path := c.path(key)
	if !has {
		if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	if !changed && os.Chtimes(path, held.since, held.since) == nil {
		return nil
	}
	body, _ := (*budget.Account)(nil).JSON(held.Copy) // It was JSON before, and one is saved at a time.
	draft := path + ".draft"
	err := errors.Join(os.MkdirAll(c.dir, 0o755), os.WriteFile(draft, slices.Concat(header(body), []byte("\n"), body), 0o644), os.Chtimes(draft, held.since, held.since))
	if err != nil {
		_ = os.Remove(draft) // The next start tries again.
		return err
	}
	return os.Rename(draft, path)
}

// Decode reads a copy that a peer has sent.
func (c *Store) Decode(request []byte) (given Copy, _ error) {
	if err := c.account.Reserve(int64(len(request))); err != nil {
		return given, err
	}
	defer c.account.Release(int64(len(request)))
	if json.Unmarshal(request, &given) != nil {
		return given, failure.New(failure.BadData, "a copy of alerts is malformed")
	}
	return given, nil
}

// Of returns the copies of a group.
func (c *Store) Of(group uint64) (found []Copy) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, held := range c.byGroup[group] {
		found = append(found, held.Copy)
	}
	return found
}

// All returns every copy.
func (c *Store) All() (found []Copy) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, group := range c.byGroup {
		for _, held := range group {
			found = append(found, held.Copy)
		}
	}
	return found
}

// Room is the most that all copies may take.
func Room(pool *budget.Pool) int64 { return pool.Size() / share }

// NoteLeft notes that a copy's rule has left its group.
func (c *Store) NoteLeft(of Copy) { c.edit(of, func(held *heldCopy) { held.Left = true }) }

// DropThrough has the copy of some copy's rule expire, unless it is of an evaluation after some time.
func (c *Store) DropThrough(of Copy, at time.Time) {
	c.edit(of, func(held *heldCopy) {
		if !held.At.After(at) {
			held.since = time.Time{}
		}
	})
}

// edit changes the copy that is held of some copy's rule, but not its size.
func (c *Store) edit(of Copy, change func(*heldCopy)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if held, has := c.byGroup[of.Group][of.Rule]; has {
		change(&held)
		c.byGroup[of.Group][of.Rule] = held
		c.saveSoon(of.Key(), true)
	}
}

// Outdate is for a group of which this node gets no more copies. Those that it has expire once the owner, whose
// next evaluation is given, has made one and so has left a copy with its new deputy. They would miss the end of an alert.
func (c *Store) Outdate(group uint64, due int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for rule, held := range c.byGroup[group] {
		if held.ownersDue = cmp.Or(held.ownersDue, due); due > held.ownersDue {
			held.since = time.Time{}
		}
		c.byGroup[group][rule] = held
	}
}

// Expire drops the copies whose alerts Alertmanager has ended too.
func (c *Store) Expire() {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.byGroup, func(id uint64, group map[string]heldCopy) bool {
		for rule, held := range group {
			if held.expired() {
				c.account.Release(held.size())
				delete(group, rule)
				c.saveSoon(Key{id, rule}, false)
			}
		}
		return len(group) == 0
	})
}

// Flush drops the copies that have expired, and reports whether the files have been brought up to date.
func (c *Store) Flush(ctx context.Context) bool {
	c.Expire()
	c.mu.Lock()
	saved := c.saved
	c.saveSoon(Key{}, false) // so that a round follows the one under way
	c.mu.Unlock()
	select {
	case <-saved:
		return true
	case <-ctx.Done():
		return false
	}
}
