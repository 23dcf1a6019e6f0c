package rulefile

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/rules/record"
)

// Config is what NewLoader needs.
type Config struct {
	Patterns   []string // as for filepath.Glob
	Root       string   // is left out of groups' ids, so that a test's temporary folder does not decide their owners and times
	HasTenants bool     // each file belongs to the tenant that its folder is named after
	SoleTenant string   // without those, the name of the cluster's one tenant, if the operator has given it
	Pool       *budget.Pool
	Parser     parser.Parser
	Logger     *slog.Logger
}

// A Loader checks a node's own files, and loads the texts that are in force. One that is loaded keeps its room. It is not safe for concurrent use.
type Loader struct {
	Config
	kept   *budget.Account   // of the pool's lasting one
	held   int64             // what that was last brought to, with the part beside the pool
	own    shelf             // the node's files, and the groups that were loaded by the API
	loaded shelf             // the texts in force
	stored map[string]Stored // by their paths
	last   *Set              // nil before the first load

	sizes map[uint64]int64 // of the stored groups, by their hash; only Check uses it
}

// NewLoader returns a loader that has yet to read any file.
func NewLoader(config Config) *Loader {
	return &Loader{Config: config, kept: config.Pool.Lasting().Scope()}
}

// A shelf has files by their paths.
type shelf map[string]file

type file struct {
	from    origin
	content string // a hash of it, or why it could not be read
	problem error
	room    int64 // that it had, if the problem is errNoRoom
	waits   bool  // for memory that requests will give up
	claims  int   // how many times reads have given way to this content
	needs   int64 // the most that this content has lacked

	// These are as of when it was last good.
	hash     uint64 // of its text
	groups   []*Group
	size     size // of those
	parsedAt time.Time
	offer    record.Offer // of a file of the node's own
}

const (
	// mostClaims is how many times, a second apart, reads give way to a file. They do not while other work keeps it out too.
	mostClaims = 60
	// spareTime is how long the groups of a text that is not in force are kept, so that it need not be parsed again.
	spareTime = 5 * time.Second
)

// paths returns the files, smallest first, so that a large one cannot take the room of many when a node starts.
func (f *Loader) paths() []string {
	paths := slices.Collect(maps.Keys(f.stored))
	for _, pattern := range f.Patterns {
		matches, _ := filepath.Glob(pattern) // Options.Check has tried it.
		paths = append(paths, matches...)
	}
	// Glob takes a folder that it cannot read for an empty one, so a file stays until it is known to be gone.
	for path := range f.own {
		if strings.HasPrefix(path, storedMark) {
			continue
		}
		if _, err := os.Lstat(path); !errors.Is(err, os.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
			paths = append(paths, path)
		}
	}
	sizes := map[string]int64{}
	for _, path := range paths {
		sizes[path] = 0
		if s, ok := f.stored[path]; ok { // The operator's files get their room first.
			sizes[path] = math.MaxInt64/2 + int64(len(s.Text))
		} else if info, err := os.Stat(path); err == nil {
			sizes[path] = info.Size()
		}
	}
	return slices.SortedFunc(maps.Keys(sizes), func(a, b string) int { return cmp.Or(cmp.Compare(sizes[a], sizes[b]), cmp.Compare(a, b)) })
}

// Covers reports whether the loader would offer a path of the record, if there were a file or a group.
func (f *Loader) Covers(path string) bool {
	if strings.HasPrefix(path, storedMark) {
		return f.HasTenants || strings.HasPrefix(path, storedMark+`""`)
	}
	return slices.ContainsFunc(f.Patterns, func(pattern string) bool {
		matches, _ := filepath.Match(filepath.Clean(pattern), filepath.Clean(f.Root+path)) // Options.Check has tried it.
		return matches
	})
}

// LoadIfChanged offers the node's files to agree, and loads the texts that it returns. The set is nil if all is as it last was.
func (f *Loader) LoadIfChanged(agree func([]record.Offer) []*record.File) *Set {
	own, changed, ownWaits := f.update(f.own, f.paths(), f.check)
	f.own = own
	offers := make([]record.Offer, 0, len(own))
	for _, path := range slices.Sorted(maps.Keys(own)) {
		offers = append(offers, own[path].offer)
	}
	inForce, paths := f.byPath(agree(offers))
	loaded, differs, waits := f.update(f.loaded, paths, func(path string, old file, others size) file { return f.load(path, inForce[path], old, others) })
	if f.loaded = loaded; !ownWaits && !waits {
		f.Pool.EndClaim()
	}
	f.dropSpare()
	if !changed && !differs && f.last != nil {
		return nil
	}
	f.last = newSet(own, loaded)
	if len(own)+len(loaded) > 0 {
		f.Logger.Info("loaded the rule files", "groups", len(f.last.Groups), "refused", len(f.last.Refused), "bytes", f.last.Bytes)
	} else if len(f.Patterns) > 0 {
		f.Logger.Warn("no file matches --rule-files", "patterns", f.Patterns)
	}
	return f.last
}

// byPath returns some texts of the record by their paths on this node, and those paths in the order in which they get room.
func (f *Loader) byPath(texts []*record.File) (map[string]*record.File, []string) {
	stored, found := map[string]string{}, map[string]*record.File{}
	for path := range f.stored {
		stored[f.own[path].offer.Path] = path
	}
	for _, text := range texts {
		if !text.Stored {
			found[f.Root+string(text.Path)] = text
		} else if path, has := stored[string(text.Path)]; has {
			found[path] = text
		}
	}
	size := func(path string) int {
		if s, is := f.stored[path]; is {
			return math.MaxInt/2 + len(s.Text)
		}
		return len(found[path].Text)
	}
	return found, slices.SortedFunc(maps.Keys(found), func(a, b string) int { return cmp.Or(cmp.Compare(size(a), size(b)), cmp.Compare(a, b)) })
}

// update returns a shelf with some paths, each as read gives it while the others have some size. It has reads give way to those that wait for memory.
func (f *Loader) update(before shelf, paths []string, read func(path string, old file, others size) file) (after shelf, changed, waits bool) {
	var total size
	for _, path := range paths {
		total = total.plus(before[path].size)
	}
	after = shelf{}
	for _, path := range paths {
		old := before[path]
		now := read(path, old, total.minus(old.size))
		lacked, busy := errors.AsType[busyError](now.problem)
		if now.claims, now.needs = 0, 0; now.content == old.content {
			now.claims, now.needs = old.claims, old.needs
		}
		if now.waits = busy && f.Pool.CanMakeRoom(int64(lacked)); now.waits {
			waits = true
			if now.needs = max(now.needs, int64(lacked)); now.claims < mostClaims && f.Pool.OnlyReadsKeepOut(now.needs) {
				now.claims++
				// A file learns what it needs a step at a time, so it claims about the most that parsing may borrow.
				f.Pool.MakeRoom(max(now.needs, (f.Pool.Size()-f.Pool.Lasting().Held())/2))
			}
		}
		after[path], total = now, total.minus(old.size).plus(now.size)
		changed = changed || now.content != old.content || fmt.Sprint(now.problem) != fmt.Sprint(old.problem)
	}
	return after, changed || len(after) != len(before), waits
}

// isSettled reports whether some content need not be parsed: it has been, and has no more memory now than it lacked then.
func (old file) isSettled(content string, room int64) bool {
	return content == old.content && !old.waits && (!errors.Is(old.problem, errNoRoom) || room <= old.room)
}

// check parses a file of the node's own if it has changed, which its size and time do not say.
func (f *Loader) check(path string, old file, others size) file {
	l := f.newLoading(f.part(loadedPart) - others.counted)
	defer l.close()
	stored, isStored := f.stored[path]
	hash, text, err := stored.Hash, []byte(nil), error(nil)
	if !isStored {
		text, err = l.readText(path)
		hash = xxhash.Sum64(text)
	}
	content := fmt.Sprint(hash, err)
	if old.isSettled(content, l.room) {
		return old
	}
	from, misplaced := f.originOf(path)
	if isStored {
		text = stored.asFile()
	}
	now := f.take(l, old, others, from, content, text, cmp.Or(err, misplaced))
	now.offer = old.offer
	now.offer.Path, now.offer.Tenant, now.offer.Stored = f.shortened(cmp.Or(from.formerPath, path)), from.tenant, isStored
	if now.problem != nil {
		now.offer.Refused, now.offer.Words, now.offer.LacksRoom = hash, nil, errors.Is(now.problem, errNoRoom)
		if !isStored && !now.offer.LacksRoom {
			now.offer.Words = record.WordsOf(text)
		}
		return now
	}
	now.hash, now.offer.Hash, now.offer.Refused, now.offer.Words, now.offer.Groups = hash, hash, 0, nil, outlines(now.groups)
	now.offer.Reads = readsOf(now.groups)
	if !isStored {
		now.offer.Text = slices.Clone(snappy.Encode(nil, text)) // The encoder takes room for the worst case.
	}
	if l.hasLaterDocuments {
		now.problem = &Refusal{from.tenant, fmt.Errorf("%s: %w", from.title, errLaterDocuments)}
		f.Logger.Error("a part of a rule file is refused", "err", now.problem)
	}
	return now
}

// load returns the groups of a text in force. They come from the check of the node's own file, if that has the same text.
func (f *Loader) load(path string, inForce *record.File, old file, others size) file {
	l := f.newLoading(f.part(loadedPart) - others.counted)
	defer l.close()
	own, content := f.own[path], fmt.Sprint(inForce.Hash, nil)
	isSpare := own.hash == inForce.Hash && !own.parsedAt.IsZero() && own.size.counted <= l.room
	if old.isSettled(content, l.room) && (old.problem == nil || !isSpare) {
		return old
	}
	now := file{from: own.from, content: content, groups: own.groups, size: own.size}
	switch stored, isStored := f.stored[path]; {
	case isSpare:
	case isStored && stored.Hash != inForce.Hash: // The record has yet to follow the API.
		return old
	case isStored:
		now = f.take(l, old, others, own.from, content, stored.asFile(), nil)
	default:
		from, misplaced := f.originOf(path)
		text, err := l.decompress(inForce.Text)
		now = f.take(l, old, others, from, content, text, cmp.Or(misplaced, err))
	}
	if now.problem == nil {
		now.hash, now.groups = inForce.Hash, keepUnchanged(now.groups, old.groups)
	}
	return now
}

// take parses a text unless there is an error already, and has the pool hold its groups. If it is refused, the file keeps those that it had.
func (f *Loader) take(l *loading, old file, others size, from origin, content string, text []byte, err error) file {
	var groups []*Group
	if err == nil {
		groups, err = f.parse(l, from, text)
	}
	if err == nil {
		err = errors.Join(l.hold(0), f.keep(max(others.kept+l.size.kept, f.held)))
	}
	if err == nil {
		return file{from: from, content: content, groups: groups, size: l.size, parsedAt: time.Now()}
	}
	err = &Refusal{from.tenant, fmt.Errorf("%s: %w", from.title, err)}
	if content != old.content || err.Error() != fmt.Sprint(old.problem) {
		f.Logger.Error("a rule file is refused", "err", err)
	}
	old.from, old.content, old.problem, old.room = from, content, err, l.room
	return old
}

// dropSpare leaves the pool with what is loaded, and with the groups of texts that may yet come into force if there is room for them.
func (f *Loader) dropSpare() {
	var total int64
	for _, one := range f.loaded {
		total += one.size.kept
	}
	for path, own := range f.own {
		if own.parsedAt.IsZero() {
			continue
		}
		with := total + own.size.kept
		if f.loaded[path].hash != own.hash && time.Since(own.parsedAt) < spareTime && with <= f.part(loadedPart) && f.keep(max(with, f.held)) == nil {
			total = with
			continue
		}
		own.groups, own.parsedAt = nil, time.Time{}
		f.own[path] = own
	}
	_ = f.keep(total) // The next round asks again.
}

// keepUnchanged replaces each group by the one of an earlier load, if that has the same text.
func keepUnchanged(groups, earlier []*Group) []*Group {
	byID := map[uint64]*Group{}
	for _, g := range earlier {
		byID[g.ID] = g
	}
	for i, g := range groups {
		if old := byID[g.ID]; old != nil && old.Revision == g.Revision && old.StoredHash == g.StoredHash {
			groups[i] = old
		}
	}
	return groups
}
