package rules

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/prometheus/prometheus/promql/parser"
	prom "github.com/prometheus/prometheus/rules"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A spec is a group as its file gives it. It never changes.
type spec struct {
	rulefmt.RuleGroup
	file string
	id   uint64 // the same on every node that has a group of this name in a file of this path
}

func (s *spec) interval(config *Config) time.Duration {
	return cmp.Or(time.Duration(s.Interval), config.Interval)
}

// A ruleSet is the groups of all files.
type ruleSet struct {
	specs    map[uint64]*spec
	ids      []uint64              // ascending
	version  uint64                // a hash of ids
	rules    map[string]bool       // the identities of all rules
	arrivals map[edition]time.Time // when each alerting rule came into this node's files, on its monotonic clock
	writers  map[string][]writer   // of each metric
	refused  []error               // one for each file that is not loaded as it is on disk

	// Which groups read which is found out only after an outage.
	parser  parser.Parser
	mu      sync.Mutex
	reads   map[uint64][]uint64
	sources map[uint64][]source
}

// A writer is a rule's group, and the labels that all of the rule's series have.
type writer struct {
	group  uint64
	labels labels.Labels
}

// identity is what a rule keeps through a change to the files, as in Prometheus.
func identity(r rulefmt.Rule, own labels.Labels) string {
	return r.Alert + "/" + r.Record + own.String()
}

// knownLabels returns the labels that all series of a rule have, given its own.
func knownLabels(r rulefmt.Rule, own labels.Labels) labels.Labels {
	if r.Alert == "" {
		return own
	}
	b := labels.NewBuilder(own).Del(stateLabel)
	own.Range(func(l labels.Label) {
		if strings.Contains(l.Value, "{{") {
			b.Del(l.Name)
		}
	})
	return b.Set(labels.AlertName, r.Alert).Labels()
}

// files follows the rule files. Each is loaded by itself, so a bad one holds up no other, and one that is loaded keeps its room.
type files struct {
	patterns []string
	root     string // see Config
	pool     *budget.Pool
	kept     *budget.Account // of the pool's lasting one
	parser   parser.Parser
	logger   *slog.Logger
	byPath   map[string]file       // nil before the first load
	arrivals map[edition]time.Time // of the last load
}

type file struct {
	content string  // a hash of it, or why it could not be read
	specs   []*spec // as of when it was last good
	bytes   int64   // what those take
	problem error
	room    int64 // that it had, if the problem is errNoRoom
	waits   bool  // for memory that requests will give up
	waited  int   // how many times, with this content
}

// mostClaims is how many times, a second apart, reads give way to a file. If that has not helped, other work holds the memory.
const mostClaims = 60

// paths returns the files, smallest first, so that a large one cannot take the room of many when a node starts.
func (f *files) paths() []string {
	var paths []string
	for _, pattern := range f.patterns {
		matches, _ := filepath.Glob(pattern) // Options.Check has tried it.
		paths = append(paths, matches...)
	}
	// Glob takes a folder that it cannot read for an empty one, so a file stays until it is known to be gone.
	for path := range f.byPath {
		if _, err := os.Lstat(path); !errors.Is(err, os.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
			paths = append(paths, path)
		}
	}
	sizes := map[string]int64{}
	for _, path := range paths {
		sizes[path] = 0
		if info, err := os.Stat(path); err == nil {
			sizes[path] = info.Size()
		}
	}
	return slices.SortedFunc(maps.Keys(sizes), func(a, b string) int { return cmp.Or(cmp.Compare(sizes[a], sizes[b]), cmp.Compare(a, b)) })
}

// loadIfChanged returns nil if the files are as they last were.
func (f *files) loadIfChanged() *ruleSet {
	byPath, changed := map[string]file{}, f.byPath == nil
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
			now.waited = old.waited
		}
		if now.waits = busy && f.pool.CanMakeRoom(int64(lacked)); now.waits {
			waiting[now.content] = true
			if now.waited++; now.waited <= mostClaims {
				f.pool.MakeRoom(int64(lacked))
			}
		}
		byPath[path], total = now, total-old.bytes+now.bytes
		changed = changed || now.content != old.content || fmt.Sprint(now.problem) != fmt.Sprint(old.problem)
	}
	for path, old := range f.byPath {
		if _, stays := byPath[path]; !stays && len(old.specs) > 0 && waiting[old.content] { // It waits under a new name.
			byPath[path], total = old, total+old.bytes
		}
	}
	_ = f.keep(total) // It gives back what the files that are gone took.
	changed, f.byPath = changed || len(byPath) != len(f.byPath), byPath
	if !changed {
		return nil
	}
	set := &ruleSet{specs: map[uint64]*spec{}, rules: map[string]bool{}, arrivals: map[edition]time.Time{}, writers: map[string][]writer{}}
	set.parser, set.reads, set.sources = f.parser, map[uint64][]uint64{}, map[uint64][]source{}
	for _, path := range slices.Sorted(maps.Keys(byPath)) {
		set.add(byPath[path])
	}
	set.keepArrivals(f.arrivals)
	f.arrivals = set.arrivals
	set.ids = slices.Sorted(maps.Keys(set.specs))
	set.version = xxhash.Sum64(fmt.Append(nil, set.ids))
	if len(byPath) > 0 {
		f.logger.Info("loaded the rule files", "groups", len(set.specs), "refused", len(set.refused))
	} else if len(f.patterns) > 0 {
		f.logger.Warn("no file matches --rule-files", "patterns", f.patterns)
	}
	return set
}

// read parses a file if it has changed, which its size and time do not say, or if it may now find the memory that it lacked.
// The other files take so many bytes.
func (f *files) read(path string, others int64) file {
	l := f.newLoading(f.part(loadedPart) - others)
	defer l.close()
	text, err := l.readText(path)
	old, content := f.byPath[path], fmt.Sprint(xxhash.Sum64(text), err)
	mayFit := old.waits || errors.Is(old.problem, errNoRoom) && l.room > old.room
	if content == old.content && !mayFit {
		return old
	}
	var parsed *rulefmt.RuleGroups
	if err == nil {
		parsed, err = f.parse(l, text)
	}
	if err == nil {
		err = errors.Join(l.hold(0), f.keep(others+l.kept))
	}
	if err != nil {
		err = fmt.Errorf("%s: %w", path, err)
		if content != old.content || err.Error() != old.problem.Error() {
			f.logger.Error("a rule file is refused", "groupsKept", len(old.specs), "err", err)
		}
		return file{content: content, specs: old.specs, bytes: old.bytes, problem: err, room: l.room}
	}
	loaded := file{content: content, bytes: l.kept}
	for _, g := range parsed.Groups {
		id := xxhash.Sum64String(strings.TrimPrefix(path, f.root) + "\x00" + g.Name)
		g.Name = strings.ToValidUTF8(g.Name, "\uFFFD") // The labels of a metric must be UTF-8, and these names need not be.
		loaded.specs = append(loaded.specs, &spec{RuleGroup: g, file: strings.ToValidUTF8(path, "\uFFFD"), id: id})
	}
	return loaded
}

func (f *files) parse(l *loading, text []byte) (_ *rulefmt.RuleGroups, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("it has met a bug: %.1000v", cause)
		}
	}()
	if err := l.measure(text); err != nil {
		return nil, err
	}
	parsed, problems := rulefmt.Parse(text, false, model.UTF8Validation, l, f.logger)
	if l.refusal != nil {
		return nil, l.refusal
	}
	if len(problems) > 0 {
		const mostProblems = 20 // The text is kept, and may quote the file.
		return nil, fmt.Errorf("%.4000s", errors.Join(problems[:min(len(problems), mostProblems)]...).Error())
	}
	for _, g := range parsed.Groups {
		if err := l.count(groupBytes + int64(len(g.Name)) + int64(labels.FromMap(g.Labels).ByteSize())); err != nil {
			return nil, err
		}
		for _, r := range g.Rules {
			own := prom.FromMaps(g.Labels, r.Labels)
			if r.Record == samples.RuleState || own.Has(model.MetricNameLabel) {
				return nil, fmt.Errorf("group %q: the metric %s and the label %s are reserved", g.Name, samples.RuleState, model.MetricNameLabel)
			}
			if err := l.count(bytesOf(r, own)); err != nil {
				return nil, err
			}
		}
	}
	return parsed, nil
}

// keepArrivals takes over the times of the rules that are not new or edited. One that has only got other labels is neither.
func (set *ruleSet) keepArrivals(before map[edition]time.Time) {
	replaced := map[uint64]time.Time{}
	for old, at := range before {
		if _, stays := set.arrivals[old]; !stays {
			replaced[old.definition] = latest(replaced[old.definition], at)
		}
	}
	for e, now := range set.arrivals {
		set.arrivals[e] = cmp.Or(before[e], replaced[e.definition], now)
	}
}

func (set *ruleSet) add(f file) {
	if f.problem != nil {
		set.refused = append(set.refused, f.problem)
	}
	for _, s := range f.specs {
		set.specs[s.id] = s
		for _, r := range s.Rules {
			own := prom.FromMaps(s.Labels, r.Labels)
			id := identity(r, own)
			set.rules[id] = true
			if r.Alert != "" {
				set.arrivals[edition{id, definitionOf(r)}] = time.Now()
			}
			for _, metric := range outputs(r) {
				set.writers[metric] = append(set.writers[metric], writer{s.id, knownLabels(r, own)})
			}
		}
	}
}
