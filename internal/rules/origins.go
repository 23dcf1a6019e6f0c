package rules

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/fanoutdb/fanout/internal/rules/rulefile"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A group that no live node has need not have been removed. Its file may be refused, or the nodes that have rule
// files may be down while others run. So each evaluation stores the group's origin: hashes of its file, its name and its node.
type origin struct {
	rulefile.Trace
	node uint32
	at   int64 // the evaluation, or 0 if no origin is known

	interval time.Duration // the group's, or 0
}

// nodeBits leaves room for a file's hash in what a float holds exactly.
const nodeBits = 21

func nodeHash(name string) uint32 { return uint32(xxhash.Sum64String(name) % (1 << nodeBits)) }

func (g *group) originSample(at time.Time) promql.Sample {
	own := g.stateSeries(wholeGroup, originPart, wordLabel, fmt.Sprint(g.spec.Trace.Name), intervalLabel, fmt.Sprint(g.interval.Milliseconds()))
	own = labels.NewBuilder(own).Set(recordsLabel, g.recordsHash()).Labels()
	return promql.Sample{Metric: own, T: at.UnixMilli(), F: float64(uint64(g.spec.Trace.File)<<nodeBits | uint64(nodeHash(g.ruler.config.Name)))}
}

// recordsHash stands for the metrics and expressions of a group that only records. It is "" for any other.
func (g *group) recordsHash() string {
	var sum uint64
	for _, r := range g.rules {
		if r.alerting != nil {
			return ""
		}
		sum += xxhash.Sum64String(r.text.Record + "\xff" + r.text.Expr)
	}
	return strconv.FormatUint(sum, 16)
}

// readOrigins returns the last of some groups, by their groupLabel.
func (r *Ruler) readOrigins(ctx context.Context, tenant string, from, to time.Time, groups *labels.Matcher) (map[string]origin, error) {
	origins := map[string]origin{}
	selector := rulefile.SelectorOf(labels.FromStrings(model.MetricNameLabel, samples.RuleState, partLabel, originPart))
	err := r.read(ctx, tenant, from, to, true, append(selector, groups), func(s promql.Series) {
		if n := len(s.Floats); n > 0 && s.Floats[n-1].T > origins[s.Metric.Get(groupLabel)].at {
			name, _ := strconv.ParseUint(s.Metric.Get(wordLabel), 10, 32) // Only originSample writes it.
			both := uint64(s.Floats[n-1].F)
			origins[strings.Clone(s.Metric.Get(groupLabel))] = origin{rulefile.Trace{File: uint32(both >> nodeBits), Name: uint32(name)}, uint32(both % (1 << nodeBits)), s.Floats[n-1].T, millisIn(s.Metric, intervalLabel)}
		}
	})
	return origins, err
}

// isDown reports whether the node of an origin is one of the cluster's, and has not been heard lately.
func (r *Ruler) isDown(o origin) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for name, m := range r.members {
		if o.at != 0 && nodeHash(name) == o.node && !m.alive() {
			return true
		}
	}
	return false
}

// isUnlisted reports whether the node of an origin is no longer one of the cluster's.
func (r *Ruler) isUnlisted(o origin) bool {
	return !slices.ContainsFunc(append(r.cluster.others(), r.config.Name), func(name string) bool { return nodeHash(name) == o.node })
}

// hasHadFiles reports whether the node has --rule-files, or had them in an earlier run. An empty file keeps that.
func (r *Ruler) hasHadFiles() bool {
	path := r.config.Dir + ".had-files"
	if _, err := os.Stat(path); err == nil || len(r.config.Files) == 0 {
		return err == nil
	}
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, nil, 0o644)); err != nil {
		r.config.Logger.Warn("cannot note that the node has rule files, so it will not retire their groups if --rule-files is dropped", "err", err)
	}
	return true
}
