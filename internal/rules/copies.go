package rules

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

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/fsync"
)

// copyFormat is the version of a copy's file.
const copyFormat = 1

// copies are those that this node holds, as an owner or as a deputy. Each has a file, whose time says when it was last given.
// They matter only while the stores cannot be read, so a disk that fails or hangs costs no more than the files.
type copies struct {
	pool    *budget.Pool
	account *budget.Account
	dir     string
	logger  *slog.Logger
	wake    chan struct{} // tells save of unsaved

	mu      sync.Mutex
	byGroup map[uint64]map[string]heldCopy
	unsaved map[copyKey]bool // true if the alerts have changed, and not only the time
	saved   chan struct{}    // is closed once those have been written
}

type copyKey struct {
	group uint64
	rule  string
}

type heldCopy struct {
	alertsCopy
	since     time.Time
	ownersDue int64 // see outdate
}

func (c alertsCopy) size() int64 {
	return int64(256 + len(c.Rule) + len(c.Alerts) + len(c.Source.Tenant) + len(c.Source.Expr))
}

func (c heldCopy) expired() bool { return time.Since(c.since) > c.ValidFor }

// ownName matches the files that a node writes. Any other in the folder is somebody else's.
var ownName = regexp.MustCompile(`^[0-9a-f]{16}-[0-9a-f]{16}(\.draft)?$`)

// openCopies reads the files that the node's last run left, and deletes those that are of no use.
func openCopies(config *Config) *copies {
	c := &copies{
		pool: config.Pool, account: config.Pool.Lasting().WithQuota(config.Pool.Size() / copyShare), dir: config.Dir, logger: config.Logger, wake: make(chan struct{}, 1),
		byGroup: map[uint64]map[string]heldCopy{}, unsaved: map[copyKey]bool{}, saved: make(chan struct{}),
	}
	files, _ := os.ReadDir(c.dir) // The first copy makes the folder.
	for _, file := range files {
		if !ownName.MatchString(file.Name()) {
			continue
		}
		path := filepath.Join(c.dir, file.Name())
		if held, ok, err := readCopy(path, config.Pool.Size()/copyShare); err != nil {
			c.logger.Warn("cannot read a copy of the firing alerts, so it is left for the next start", "err", err)
		} else if !ok || held.expired() || path != c.path(copyKey{held.Group, held.Rule}) || c.put(held) != nil {
			if file.Type().IsRegular() {
				_ = os.Remove(path) // If it stays, it is passed over again.
			}
		}
	}
	return c
}

// path does not have the rule's name in it, since that comes from a peer.
func (c *copies) path(key copyKey) string {
	return filepath.Join(c.dir, fmt.Sprintf("%016x-%016x", key.group, xxhash.Sum64String(key.rule)))
}

// header returns the first line of a file, which the copy follows as JSON.
func header(body []byte) []byte {
	return fmt.Appendf(nil, "%d %016x", copyFormat, xxhash.Sum64(body))
}

// readCopy reports whether a file is a sound copy. An error says nothing about that.
func readCopy(path string, longest int64) (held heldCopy, ok bool, err error) {
	info, err := os.Stat(path)
	if err != nil || info.IsDir() || info.Size() > longest {
		return held, false, err
	}
	text, err := os.ReadFile(path)
	first, body, _ := bytes.Cut(text, []byte("\n"))
	held.since = earliest(info.ModTime(), time.Now())
	return held, err == nil && bytes.Equal(first, header(body)) && json.Unmarshal(body, &held.alertsCopy) == nil, err
}

// put holds a copy in place of any other of its rule. The caller holds mu.
func (c *copies) put(held heldCopy) error {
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

// keep holds a copy unless there is a later one. If it is news, keep waits a little for its file.
func (c *copies) keep(given alertsCopy) error {
	c.mu.Lock()
	old := c.byGroup[given.Group][given.Rule]
	if old.At.After(given.At) {
		c.mu.Unlock()
		return nil
	}
	err, saved := c.put(heldCopy{alertsCopy: given, since: time.Now()}), c.saved
	changed := !bytes.Equal(old.Alerts, given.Alerts) || old.ValidFor != given.ValidFor || old.Source != given.Source || old.Left != given.Left
	c.saveSoon(copyKey{given.Group, given.Rule}, changed)
	c.mu.Unlock()
	if changed {
		select {
		case <-saved:
		case <-time.After(copyTime / 2):
		}
	}
	return err
}

// saveSoon has a file brought up to date. The caller holds mu.
func (c *copies) saveSoon(key copyKey, changed bool) {
	c.unsaved[key] = c.unsaved[key] || changed
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// save keeps the files up to date until ctx ends. Notifications wait for a file to be written, but not to be synced.
func (c *copies) save(ctx context.Context) {
	for failing := false; ; {
		select {
		case <-c.wake:
		case <-ctx.Done():
			return
		}
		c.mu.Lock()
		unsaved, saved := c.unsaved, c.saved
		c.unsaved, c.saved = map[copyKey]bool{}, make(chan struct{})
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

func (c *copies) saveOne(key copyKey, changed bool) error {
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
	body, _ := (*budget.Account)(nil).JSON(held.alertsCopy) // It was JSON before, and one is saved at a time.
	draft := path + ".draft"
	err := errors.Join(os.MkdirAll(c.dir, 0o755), os.WriteFile(draft, slices.Concat(header(body), []byte("\n"), body), 0o644), os.Chtimes(draft, held.since, held.since))
	if err != nil {
		_ = os.Remove(draft) // The next start tries again.
		return err
	}
	return os.Rename(draft, path)
}

func (c *copies) decode(request []byte) (given alertsCopy, _ error) {
	if err := c.account.Reserve(int64(len(request))); err != nil {
		return given, err
	}
	defer c.account.Release(int64(len(request)))
	if json.Unmarshal(request, &given) != nil {
		return given, failure.New(failure.BadData, "a copy of alerts is malformed")
	}
	return given, nil
}

func (c *copies) serveKeep(_ context.Context, request []byte) ([]byte, error) {
	given, err := c.decode(request)
	if err != nil {
		return nil, err
	}
	return nil, c.keep(given)
}

func (c *copies) serve(ctx context.Context, request []byte) ([]byte, error) {
	var wanted alertsCopy
	if err := decodeRequest(request, &wanted); err != nil {
		return nil, err
	}
	return c.pool.ReplyJSON(ctx, c.of(wanted.Group))
}

func (c *copies) of(group uint64) (found []alertsCopy) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, held := range c.byGroup[group] {
		found = append(found, held.alertsCopy)
	}
	return found
}

func (c *copies) all() (found []alertsCopy) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, group := range c.byGroup {
		for _, held := range group {
			found = append(found, held.alertsCopy)
		}
	}
	return found
}

// edit changes the copy that is held of some copy's rule, but not its size.
func (c *copies) edit(of alertsCopy, change func(*heldCopy)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if held, has := c.byGroup[of.Group][of.Rule]; has {
		change(&held)
		c.byGroup[of.Group][of.Rule] = held
		c.saveSoon(copyKey{of.Group, of.Rule}, true)
	}
}

// outdate is for a group of which this node gets no more copies. Those that it has expire once the owner, whose
// next evaluation is given, has made one and so has left a copy with its new deputy. They would miss the end of an alert.
func (c *copies) outdate(group uint64, due int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for rule, held := range c.byGroup[group] {
		if held.ownersDue = cmp.Or(held.ownersDue, due); due > held.ownersDue {
			held.since = time.Time{}
		}
		c.byGroup[group][rule] = held
	}
}

// expire drops the copies whose alerts Alertmanager has ended too.
func (c *copies) expire() {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.byGroup, func(id uint64, group map[string]heldCopy) bool {
		for rule, held := range group {
			if held.expired() {
				c.account.Release(held.size())
				delete(group, rule)
				c.saveSoon(copyKey{id, rule}, false)
			}
		}
		return len(group) == 0
	})
}

// Purge drops the copies of the groups that are gone, which no evaluation will rid of a deleted label. It reports whether their files are gone too.
func (r *Ruler) Purge(ctx context.Context) bool {
	c := r.copies
	for _, one := range c.all() {
		if !r.standsInFor(one) && r.ruleSet().Groups[one.Group] == nil {
			c.edit(one, func(held *heldCopy) { held.since = time.Time{} })
		}
	}
	c.expire()
	c.mu.Lock()
	saved := c.saved
	c.saveSoon(copyKey{}, false) // so that a round follows the one under way
	c.mu.Unlock()
	select {
	case <-saved:
		return true
	case <-ctx.Done():
		return false
	}
}
