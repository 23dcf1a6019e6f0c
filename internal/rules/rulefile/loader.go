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
	"reflect"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// Config is what NewLoader needs.
type Config struct {
	Patterns   []string // as for filepath.Glob
	Root       string   // is left out of groups' ids, so that a test's temporary folder does not decide their owners and times
	HasTenants bool     // each file belongs to the tenant that its folder is named after
	Pool       *budget.Pool
	Parser     parser.Parser
	Logger     *slog.Logger
}

// A Loader follows the rule files. A file that is loaded keeps its room. It is not safe for concurrent use.
type Loader struct {
	Config
	kept   *budget.Account // of the pool's lasting one
	byPath map[string]file
	stored map[string]Stored // by their paths
	last   *Set              // nil before the first load

	sizes map[uint64]int64 // of the stored groups, by their hash; only Check uses it
}

// NewLoader returns a loader that has yet to read any file.
func NewLoader(config Config) *Loader {
	return &Loader{Config: config, kept: config.Pool.Lasting().Scope()}
}

type file struct {
	content    string   // a hash of it, or why it could not be read
	groups     []*Group // as of when it was last good
	bytes      int64    // what those take
	storedHash uint64   // if it is a Stored, and good
	problem    error
	hashes     []uint32 // the Trace.File that its groups have, or had on a node without --tenants
	words      []uint32 // if it is refused; see wordsOf
	room       int64    // that it had, if the problem is errNoRoom
	waits      bool     // for memory that requests will give up
	claims     int      // how many times reads have given way to this content
	needs      int64    // the most that this content has lacked
}

// mostClaims is how many times, a second apart, reads give way to a file. They do not while other work keeps it out too.
const mostClaims = 60

// paths returns the files, smallest first, so that a large one cannot take the room of many when a node starts.
func (f *Loader) paths() []string {
	paths := slices.Collect(maps.Keys(f.stored))
	for _, pattern := range f.Patterns {
		matches, _ := filepath.Glob(pattern) // Options.Check has tried it.
		paths = append(paths, matches...)
	}
	// Glob takes a folder that it cannot read for an empty one, so a file stays until it is known to be gone.
	for path := range f.byPath {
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

// LoadIfChanged returns nil if the files are as they last were.
func (f *Loader) LoadIfChanged() *Set {
	byPath, changed := map[string]file{}, f.last == nil
	paths, total := f.paths(), int64(0)
	for _, path := range paths {
		total += f.byPath[path].bytes
	}
	waiting := map[string]bool{} // by content
	for _, path := range paths {
		old := f.byPath[path]
		now := f.read(path, total-old.bytes)
		lacked, busy := errors.AsType[busyError](now.problem)
		if now.content == old.content {
			now.claims, now.needs = old.claims, old.needs
		}
		if now.waits = busy && f.Pool.CanMakeRoom(int64(lacked)); now.waits {
			waiting[now.content] = true
			if now.needs = max(now.needs, int64(lacked)); now.claims < mostClaims && f.Pool.OnlyReadsKeepOut(now.needs) {
				now.claims++
				// A file learns what it needs a step at a time, so it claims about the most that parsing may borrow.
				f.Pool.MakeRoom(max(now.needs, (f.Pool.Size()-f.Pool.Lasting().Held())/2))
			}
		}
		byPath[path], total = now, total-old.bytes+now.bytes
		changed = changed || now.content != old.content || fmt.Sprint(now.problem) != fmt.Sprint(old.problem)
	}
	if len(waiting) == 0 {
		f.Pool.EndClaim()
	}
	for path, old := range f.byPath {
		if _, stays := byPath[path]; !stays && len(old.groups) > 0 && waiting[old.content] { // It waits under a new name.
			byPath[path], total = old, total+old.bytes
		}
	}
	_ = f.keep(total) // It gives back what the files that are gone took.
	changed, f.byPath = changed || len(byPath) != len(f.byPath), byPath
	if !changed {
		return nil
	}
	set := newSet(byPath, f.last)
	f.last = set
	if len(byPath) > 0 {
		f.Logger.Info("loaded the rule files", "groups", len(set.Groups), "refused", len(set.Refused), "bytes", set.Bytes)
	} else if len(f.Patterns) > 0 {
		f.Logger.Warn("no file matches --rule-files", "patterns", f.Patterns)
	}
	return set
}

// read parses a file if it has changed, which its size and time do not say, or if it may now find the memory that it lacked.
// The other files take so many bytes.
func (f *Loader) read(path string, others int64) file {
	l := f.newLoading(f.part(loadedPart) - others)
	defer l.close()
	var text []byte
	var err error
	stored, isStored := f.stored[path]
	if !isStored {
		text, err = l.readText(path)
	}
	old, content := f.byPath[path], fmt.Sprint(xxhash.Sum64(text)+stored.Hash, err)
	mayFit := old.waits || errors.Is(old.problem, errNoRoom) && l.room > old.room
	if content == old.content && !mayFit {
		return old
	}
	var groups []*Group
	from, misplaced := f.originOf(path)
	if isStored {
		from, text, misplaced = stored.origin(), stored.asFile(), nil
	}
	hashes := []uint32{f.hashOf(from.path), f.hashOf(cmp.Or(from.formerPath, from.path))}
	if err = cmp.Or(err, misplaced); err == nil {
		groups, err = f.parse(l, from, text)
	}
	if err == nil {
		err = errors.Join(l.hold(0), f.keep(others+l.kept))
	}
	if err != nil {
		err = &Refusal{from.tenant, fmt.Errorf("%s: %w", from.title, err)}
		if content != old.content || err.Error() != old.problem.Error() {
			f.Logger.Error("a rule file is refused", "groupsKept", len(old.groups), "err", err)
		}
		return file{content: content, groups: old.groups, bytes: old.bytes, problem: err, hashes: hashes, words: wordsOf(text), room: l.room}
	}
	now := file{content: content, storedHash: stored.Hash, hashes: hashes, bytes: l.kept, groups: keepUnchanged(groups, old.groups)}
	if l.hasLaterDocuments {
		now.problem = &Refusal{from.tenant, fmt.Errorf("%s: %w", from.title, errLaterDocuments)}
		f.Logger.Error("a part of a rule file is refused", "err", now.problem)
	}
	return now
}

var errLaterDocuments = errors.New(`only its first YAML document is loaded, as in Prometheus: split the file at each "---"`)

// A Refusal is why a file is not loaded.
type Refusal struct {
	Tenant string
	error
}

func (r *Refusal) Unwrap() error { return r.error }

// An origin is where some groups come from.
type origin struct {
	path        string
	formerPath  string // see Group.FormerID
	file, title string // as its groups, and as its errors, name it
	tenant      string // empty in a cluster without tenants
}

// originOf returns that of a file, and an error too if the file lacks a tenant.
func (f *Loader) originOf(path string) (origin, error) {
	from := origin{path: path, file: path, title: path}
	if !f.HasTenants {
		return from, nil
	}
	path, err := filepath.Abs(path)
	if err != nil {
		return from, err
	}
	if from.tenant, err = tenant.ParseName(filepath.Base(filepath.Dir(path))); err != nil {
		return from, fmt.Errorf("its folder must be named after its tenant, but %w", err)
	}
	return from, nil
}

func (f *Loader) hashOf(path string) uint32 {
	return uint32(xxhash.Sum64String(strings.TrimPrefix(path, f.Root)))
}

// keepUnchanged replaces each group by the one of an earlier load, if that has the same text.
func keepUnchanged(groups, earlier []*Group) []*Group {
	byID := map[uint64]*Group{}
	for _, g := range earlier {
		byID[g.ID] = g
	}
	for i, g := range groups {
		if old := byID[g.ID]; old != nil && reflect.DeepEqual(old.text, g.text) {
			groups[i] = old
		}
	}
	return groups
}

func (f *Loader) parse(l *loading, from origin, text []byte) (groups []*Group, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("it has met a bug: %.1000v", cause)
		}
	}()
	if err := l.measure(text); err != nil {
		return nil, err
	}
	parsed, problems := f.parseDialects(l, from.tenant, text)
	if l.refusal != nil {
		return nil, l.refusal
	}
	if len(problems) > 0 {
		const mostProblems = 20 // The text is kept, and may quote the file.
		return nil, fmt.Errorf("%.4000s", errors.Join(problems[:min(len(problems), mostProblems)]...).Error())
	}
	for _, text := range parsed {
		g, err := f.newGroup(l, from, text)
		if err != nil {
			return nil, err
		}
		groups = append(groups, g)
	}
	return groups, nil
}

func (f *Loader) newGroup(l *loading, from origin, text groupText) (*Group, error) {
	if err := l.count(groupBytes + int64(len(text.Name)) + int64(labels.FromMap(text.Labels).ByteSize())); err != nil {
		return nil, err
	}
	idAt := func(path string) uint64 {
		return xxhash.Sum64String(strings.TrimPrefix(path, f.Root) + "\x00" + text.Name)
	}
	g := &Group{
		ID: idAt(from.path), Trace: Trace{f.hashOf(from.path), nameHash(text.Name)}, Stored: strings.HasPrefix(from.path, storedMark),
		// The labels of a metric must be UTF-8, and these names need not be.
		File: strings.ToValidUTF8(from.file, "\uFFFD"), Name: strings.ToValidUTF8(text.Name, "\uFFFD"),
		Interval: time.Duration(text.Interval), QueryOffset: (*time.Duration)(text.QueryOffset), Aligned: text.aligned, Limit: text.Limit, Tenant: from.tenant, Contents: 1, text: text,
	}
	if from.formerPath != "" {
		g.FormerID = idAt(from.formerPath)
	}
	for _, ruleText := range text.Rules {
		r := newRule(g, ruleText, l.parsed[ruleText.Expr])
		if r.Record == samples.RuleState || r.AllLabels.Has(model.MetricNameLabel) {
			return nil, fmt.Errorf("group %q: the metric %s and the label %s are reserved", text.Name, samples.RuleState, model.MetricNameLabel)
		}
		if err := l.count(bytesOf(r.Rule, r.AllLabels)); err != nil {
			return nil, err
		}
		g.Rules = append(g.Rules, r)
		g.Contents += r.Key()
	}
	return g, nil
}
