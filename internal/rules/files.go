package rules

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/prometheus/prometheus/promql/parser"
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
	ids     []uint64 // ascending
	version uint64   // a hash of ids
}

// files follows the rule files.
type files struct {
	patterns []string
	parser   parser.Parser
	logger   *slog.Logger
	seen     *string // the paths, sizes and times of the files when they were last read
}

// loadIfChanged returns neither rules nor an error if the files are as they last were.
func (f *files) loadIfChanged() (*ruleSet, error) {
	var paths []string
	var state strings.Builder
	for _, pattern := range f.patterns {
		matches, err := filepath.Glob(pattern)
		if err != nil {
			return nil, fmt.Errorf("--rule-files %s: %w", pattern, err)
		}
		paths = append(paths, matches...)
	}
	slices.Sort(paths)
	paths = slices.Compact(paths)
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			fmt.Fprintln(&state, path, info.Size(), info.ModTime().UnixNano())
		}
	}
	if f.seen != nil && *f.seen == state.String() {
		return nil, nil
	}
	if f.seen = new(state.String()); len(paths) == 0 && len(f.patterns) > 0 {
		f.logger.Warn("no file matches --rule-files", "patterns", f.patterns)
	}
	return f.load(paths)
}

func (f *files) load(paths []string) (*ruleSet, error) {
	set := &ruleSet{specs: map[uint64]*spec{}}
	for _, path := range paths {
		file, problems := rulefmt.ParseFile(path, false, model.UTF8Validation, f.parser, f.logger)
		if len(problems) > 0 {
			return nil, errors.Join(problems...)
		}
		for _, g := range file.Groups {
			id := xxhash.Sum64String(path + "\x00" + g.Name)
			set.specs[id] = &spec{RuleGroup: g, file: path, id: id}
		}
	}
	set.ids = slices.Sorted(maps.Keys(set.specs))
	set.version = xxhash.Sum64(fmt.Append(nil, set.ids))
	return set, nil
}
