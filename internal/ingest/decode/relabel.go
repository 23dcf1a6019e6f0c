package decode

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/relabel"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/ingest/metadata"
	"github.com/fanoutdb/fanout/internal/storage/exemplars"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A Relabeller has one tenant's rules for changing or dropping the series that it sends. It is safe for concurrent use.
//
// It stands between a Decoder and its Sink, so a tenant without one pays nothing.
type Relabeller struct {
	rules      []*relabel.Config
	dropLabels []string
	tenant     string
	claims     *claims // nil if the rules only keep or drop whole series
}

// tenantLabel has the tenant's name while the rules run, as in Mimir.
const tenantLabel = "__meta_tenant_id"

// NewRelabeller takes a tenant's name, its valid rules, the labels to drop after those, and the memory for its claims.
// It carries on from the tenant's last Relabeller, unless that is nil.
func NewRelabeller(tenant string, rules []*relabel.Config, dropLabels []string, bytes int64, last *Relabeller) *Relabeller {
	r := &Relabeller{tenant: tenant, rules: rules, dropLabels: dropLabels}
	if len(dropLabels) > 0 || slices.ContainsFunc(rules, changesLabels) {
		if r.claims = new(claims); last != nil && last.claims != nil {
			r.claims = last.claims
		}
		r.claims.resize(bytes)
	}
	return r
}

func changesLabels(rule *relabel.Config) bool {
	return !slices.Contains([]relabel.Action{relabel.Keep, relabel.Drop, relabel.KeepEqual, relabel.DropEqual}, rule.Action)
}

// Dropped counts the samples that a tenant's rules have left out of a request.
type Dropped struct{ Floats, Histograms int }

// Before returns a sink that relabels each series for out, and counts what it drops. A nil Relabeller returns out itself.
func (r *Relabeller) Before(out Sink, dropped *Dropped) Sink {
	if r == nil {
		return out
	}
	return &relabelling{Sink: out, Relabeller: r, dropped: dropped, builder: labels.NewBuilder(labels.EmptyLabels())}
}

// A fate is what the rules make of a series.
type fate uint8

const (
	unchanged fate = iota
	changed
	dropped
	flawed // by the change
)

// A relabelling is the Sink of one request.
type relabelling struct {
	Sink
	*Relabeller
	dropped  *Dropped
	claimant claimant

	// These are of the current series.
	fate   fate
	sent   *Series
	result Series // if it has changed

	scratch labels.ScratchBuilder
	builder *labels.Builder
}

func (r *relabelling) Fill(decode func() error) error {
	return r.Sink.Fill(func() error {
		*r.dropped = Dropped{}
		defer r.result.release()
		return decode()
	})
}

func (r *relabelling) StartSeries(s *Series) error {
	if r.sent, r.fate = s, unchanged; s.Flaw != "" {
		return r.Sink.StartSeries(s)
	}
	r.scratch.Reset()
	for name, value := range samples.KeyPairs(s.Key) { // which has no replica label
		if name != tenant.StoredLabel && name != topology.CopyLabel {
			r.scratch.Add(name, value)
		}
	}
	before := r.scratch.Labels()
	r.builder.Reset(before)
	if len(r.rules) > 0 {
		r.builder.Set(tenantLabel, r.tenant)
	}
	if !relabel.ProcessBuilder(r.builder, r.rules...) {
		r.fate = dropped
		return r.Spell(s.Taken)
	}
	if r.claims == nil {
		return r.Sink.StartSeries(s)
	}
	if len(r.rules) > 0 {
		r.builder.Set(tenantLabel, before.Get(tenantLabel))
	}
	after := r.builder.Del(r.dropLabels...).Labels()
	r.Account().Litter(int64(before.ByteSize() + after.ByteSize()))
	if labels.Equal(before, after) {
		r.claimant.start(s, s)
		return r.Sink.StartSeries(s)
	}
	if r.change(after); r.result.Flaw != "" {
		r.fate = flawed
		return r.Spell(s.Taken)
	}
	r.fate, r.result.SentAs = changed, xxhash.Sum64(s.Key)|1
	r.claimant.start(s, &r.result)
	return r.Sink.StartSeries(&r.result)
}

// change sets result to the series that was sent, with other labels. It stays its sender's.
func (r *relabelling) change(to labels.Labels) {
	s := &r.result
	s.Source = r.sent.Source
	s.reset()
	to.Range(func(l labels.Label) { s.Add(l.Name, l.Value) })
	for l := range r.sent.labels() {
		if l.marks.replicaOf()&r.sent.dropped != 0 {
			s.Add(l.name, l.value)
		}
	}
	if s.Finish(); s.Flaw == "" && s.dropped != r.sent.dropped {
		s.Flaw = "it has lost or gained the label that names an HA group"
	}
}

func (r *relabelling) Add(t int64, f float64, histogram []byte) error {
	switch {
	case r.fate == dropped && histogram == nil:
		r.dropped.Floats++
	case r.fate == dropped:
		r.dropped.Histograms++
	case r.fate == flawed:
		r.Invalid(func() string {
			return fmt.Sprintf("series %s: after the tenant's relabelling, %s", r.sent, r.result.Flaw)
		})
	case r.claims != nil && r.sent.Flaw == "" && !r.claimant.admit(r.claims, t, f, histogram):
		r.Invalid(func() string {
			return fmt.Sprintf("series %s: the tenant's relabelling would merge it with another as %s: drop the whole series, or keep a label that tells them apart", r.sent, &r.result)
		})
	default:
		return r.Sink.Add(t, f, histogram)
	}
	return nil
}

func (r *relabelling) isLeftOut() bool { return r.fate == dropped || r.fate == flawed }

func (r *relabelling) TakesExemplars() bool { return !r.isLeftOut() && r.Sink.TakesExemplars() }

func (r *relabelling) AddExemplar(e exemplars.Exemplar) {
	if !r.isLeftOut() {
		r.Sink.AddExemplar(e)
	}
}

func (r *relabelling) Describe(e metadata.Entry, ofSeries bool) {
	if ofSeries && r.fate == changed && e.Name != "" { // The family's name lacks a suffix such as _bucket.
		suffix := strings.TrimPrefix(samples.KeyValue(r.sent.Key, model.MetricNameLabel), e.Name)
		e.Name = strings.Clone(strings.TrimSuffix(samples.KeyValue(r.result.Key, model.MetricNameLabel), suffix))
	}
	if !ofSeries || !r.isLeftOut() {
		r.Sink.Describe(e, ofSeries)
	}
}
