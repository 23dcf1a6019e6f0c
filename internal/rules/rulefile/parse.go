package rulefile

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/rules/record"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

var errLaterDocuments = errors.New(`only its first YAML document is loaded, as in Prometheus: split the file at each "---"`)

// A Refusal is why a file is not loaded.
type Refusal struct {
	Tenant string
	error
}

func (r *Refusal) Unwrap() error { return r.error }

// Refusal returns one for a path of the record, with the rest of a sentence.
func (f *Loader) Refusal(path, rest string) error {
	from, _ := f.originOf(f.Root + path) // Without a tenant, only the log and the status show it.
	return &Refusal{from.tenant, fmt.Errorf("%s %s", from.title, rest)}
}

// An origin is where some groups come from.
type origin struct {
	path        string
	hash        uint32 // see Group.FileHash
	storedHash  uint64 // see Group.StoredHash
	formerPath  string // see Group.FormerID
	file, title string // as its groups, and as its errors, name it
	tenant      string // empty in a cluster without tenants
}

// originOf returns that of a path, and an error too if it is a file that lacks a tenant.
func (f *Loader) originOf(path string) (origin, error) {
	from := origin{path: path, file: path, title: path}
	s, isStored := f.stored[path]
	if isStored {
		from = s.origin()
	}
	if from.hash = uint32(xxhash.Sum64String(f.shortened(path))); isStored || !f.HasTenants {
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

// shortened returns a path as it is in ids and in the record.
func (f *Loader) shortened(path string) string { return strings.TrimPrefix(path, f.Root) }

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
	if err := l.count(groupBytes+int64(len(text.Name)), 0); err != nil {
		return nil, err
	}
	idAt := func(path string) uint64 {
		return xxhash.Sum64String(f.shortened(path) + "\x00" + text.Name)
	}
	g := &Group{
		ID: idAt(from.path), FileHash: from.hash, StoredHash: from.storedHash, Stored: strings.HasPrefix(from.path, storedMark),
		// The labels of a metric must be UTF-8, and these names need not be.
		File: strings.ToValidUTF8(from.file, "\uFFFD"), Name: strings.ToValidUTF8(text.Name, "\uFFFD"),
		Interval: time.Duration(text.Interval), QueryOffset: (*time.Duration)(text.QueryOffset), Aligned: text.aligned, Limit: text.Limit, Tenant: from.tenant, Revision: revisionOf(text),
	}
	if from.formerPath != "" {
		g.FormerID = idAt(from.formerPath)
	}
	for _, ruleText := range text.Rules {
		r := newRule(g, text.Labels, ruleText, l.parsed[ruleText.Expr])
		if r.Record == samples.RuleState || r.AllLabels.Has(model.MetricNameLabel) {
			return nil, fmt.Errorf("group %q: the metric %s and the label %s are reserved", text.Name, samples.RuleState, model.MetricNameLabel)
		}
		// Each rule has its own copy of its group's labels.
		if err := cmp.Or(l.count(bytesOf(r.Rule, r.AllLabels), 0), l.hold(l.held+beyondAnItem(int64(r.AllLabels.ByteSize())+int64(len(r.Identity))))); err != nil {
			return nil, err
		}
		g.Rules = append(g.Rules, r)
	}
	return g, nil
}

// revisionOf returns a hash of all that a group says.
func revisionOf(g groupText) uint64 {
	d := xxhash.New()
	fmt.Fprintf(d, "%q %d %v %v %d %q", g.Name, g.Interval, g.QueryOffset != nil, g.aligned, g.Limit, g.Labels)
	if g.QueryOffset != nil {
		fmt.Fprintf(d, "%d", *g.QueryOffset)
	}
	for _, r := range g.Rules {
		fmt.Fprintf(d, "%q %q %q %d %d %q %q", r.Record, r.Alert, r.Expr, r.For, r.KeepFiringFor, r.Labels, r.Annotations)
	}
	return d.Sum64()
}

// RecordID returns the group's id in the record.
func (g *Group) RecordID() uint64 { return cmp.Or(g.FormerID, g.ID) }

// outlines returns what the record keeps of some groups.
func outlines(groups []*Group) (all []*record.Group) {
	for _, g := range groups {
		o := &record.Group{Id: g.RecordID(), StoredAs: g.ID, Tenant: g.Tenant, Name: xxhash.Sum64String(g.Name), Revision: g.Revision, Interval: g.Interval.Milliseconds()}
		if g.QueryOffset != nil {
			o.QueryOffset = new(g.QueryOffset.Milliseconds())
		}
		earlier := map[uint64]uint32{}
		for _, r := range g.Rules {
			o.Rules = append(o.Rules, &record.Rule{
				Identity: r.Former.Key, Nth: earlier[r.Key], StoredAs: r.Key, Name: nameInRecord(r.Alert, r.Record), Definition: r.Former.Definition, Alerts: r.Alert != "",
				Word: record.WordOf(r.Alert + r.Record),
			})
			earlier[r.Key]++
		}
		all = append(all, o)
	}
	return all
}

func nameInRecord(alert, metric string) uint64 { return xxhash.Sum64String(alert + "/" + metric) }

// readsOf returns record.Offer.Reads.
func readsOf(groups []*Group) []uint64 {
	names := map[uint64]bool{}
	for _, g := range groups {
		for _, r := range g.Rules {
			for _, s := range r.Selectors {
				if r.ReadsAlerts || s.metric() == "" {
					names[0] = true
				} else {
					names[nameInRecord("", s.metric())] = true
				}
			}
		}
	}
	return slices.Sorted(maps.Keys(names))
}
