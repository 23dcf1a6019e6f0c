package rules

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/prometheus/prometheus/promql/parser"
	prom "github.com/prometheus/prometheus/rules"
)

// A spec is a group as its file gives it. It never changes.
type spec struct {
	rulefmt.RuleGroup
	file string
	id   uint64 // the same on every node that has a group of this name in a file of this path
}

// A ruleSet is the groups of all files.
type ruleSet struct {
	specs   map[uint64]*spec
	ids     []uint64            // ascending
	version uint64              // a hash of ids
	rules   map[string]bool     // the identities of all rules
	writers map[string][]writer // of each metric
	refused []error             // one for each file that is not loaded as it is on disk
}

// A writer is a rule's group, and the labels that all of the rule's series have.
type writer struct {
	group  uint64
	labels labels.Labels
}

// identity is what a rule keeps through a change to the files, as in Prometheus.
func identity(name string, own labels.Labels) string { return name + own.String() }

// files follows the rule files. Each is loaded by itself, so a bad one holds up no other.
type files struct {
	patterns []string
	parser   parser.Parser
	logger   *slog.Logger
	byPath   map[string]file // nil before the first load
}

type file struct {
	stat    string  // its size and time when it was last read
	specs   []*spec // as of when it was last good
	problem error
}

// loadIfChanged returns nil if the files are as they last were.
func (f *files) loadIfChanged() *ruleSet {
	byPath, changed := map[string]file{}, f.byPath == nil
	for _, pattern := range f.patterns {
		paths, _ := filepath.Glob(pattern) // Options.Check has tried it.
		for _, path := range paths {
			if _, done := byPath[path]; !done {
				byPath[path] = f.read(path)
				changed = changed || byPath[path].stat != f.byPath[path].stat
			}
		}
	}
	if !changed && len(byPath) == len(f.byPath) {
		return nil
	}
	f.byPath = byPath
	set := &ruleSet{specs: map[uint64]*spec{}, rules: map[string]bool{}, writers: map[string][]writer{}}
	for _, path := range slices.Sorted(maps.Keys(byPath)) {
		set.add(byPath[path])
	}
	set.ids = slices.Sorted(maps.Keys(set.specs))
	set.version = xxhash.Sum64(fmt.Append(nil, set.ids))
	if len(byPath) > 0 {
		f.logger.Info("loaded the rule files", "groups", len(set.specs), "refused", len(set.refused))
	} else if len(f.patterns) > 0 {
		f.logger.Warn("no file matches --rule-files", "patterns", f.patterns)
	}
	return set
}

// read parses a file, if it has changed.
func (f *files) read(path string) file {
	old, stat := f.byPath[path], "unknown"
	if info, err := os.Stat(path); err == nil {
		stat = fmt.Sprint(info.Size(), info.ModTime().UnixNano())
	}
	if stat == old.stat {
		return old
	}
	parsed, problems := rulefmt.ParseFile(path, false, model.UTF8Validation, f.parser, f.logger)
	if err := errors.Join(problems...); err != nil {
		f.logger.Error("a rule file is refused", "groupsKept", len(old.specs), "err", err)
		return file{stat: stat, specs: old.specs, problem: err}
	}
	loaded := file{stat: stat}
	for _, g := range parsed.Groups {
		loaded.specs = append(loaded.specs, &spec{RuleGroup: g, file: path, id: xxhash.Sum64String(path + "\x00" + g.Name)})
	}
	return loaded
}

func (set *ruleSet) add(f file) {
	if f.problem != nil {
		set.refused = append(set.refused, f.problem)
	}
	for _, s := range f.specs {
		set.specs[s.id] = s
		for _, r := range s.Rules {
			own := prom.FromMaps(s.Labels, r.Labels)
			set.rules[identity(r.Alert+r.Record, own)] = true
			if r.Alert != "" { // Its other labels may be templates.
				own = labels.FromStrings(labels.AlertName, r.Alert)
			}
			for _, metric := range outputs(r) {
				set.writers[metric] = append(set.writers[metric], writer{s.id, own})
			}
		}
	}
}
