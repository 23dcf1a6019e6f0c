package client

import (
	"slices"
	"strings"
	"time"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// These are what a Batch holds for each, beside the bytes that it shares with its request.
const SeriesBytes, SampleBytes = int64(unsafe.Sizeof(Series{})), int64(unsafe.Sizeof(Sample{}))

// A Batch is the samples of one request, in their order.
type Batch struct {
	Senders []Sender
	Series  []Series
	Samples []Sample

	Owner    string // the value of tenant.StoredLabel
	Backfill bool
	Account  *budget.Account
	Layout   *topology.Layout
	Timeout  time.Duration // for a verdict, beside the time for which a new sender is held
	// SentAfter, unless it is nil, takes a shard's present stamp, and returns one that it had reached when the request was sent.
	SentAfter func(now int64) int64
	// TenantIsFull, unless it is nil, asks whether the tenant is at its limit on series.
	TenantIsFull func(suspected bool) bool

	host     Host
	pieceOf  []*piece     // for each series
	verdicts []ha.Verdict // for each sample
}

// A Sender is one member of an HA group.
type Sender struct {
	GroupLabel, Group, Name string
	FormerName              string // before cluster version 3, if that was another

	ID write.Sender // set by Rule

	former    write.Sender  // see ha.Report
	groupHash topology.Hash // of the group's label and the tenant; it picks the deciding shard
	partial   [][]byte      // see ha.Report
	lone      bool          // likewise
}

// A Series has its key without any replica label.
type Series struct {
	Key    []byte
	Hash   topology.Hash
	Sender int32 // 1 + the index in Senders, or 0 if it is in no HA group

	kind   seriesKind
	family uint64 // a hash that tells a request's pieces apart
}

// A Sample is a float or, unless that is nil, a histogram in remote write's encoding.
type Sample struct {
	T         int64
	F         float64
	Histogram []byte
	Series    int32
}

// A seriesKind is what a series of an HA group says about its target.
type seriesKind uint8

const (
	upSeries     seriesKind = iota
	reportSeries            // scrape_duration_seconds and the like, which a scrape has even if it failed
	scrapedSeries
	colonSeries // with a job, an instance, and a colon in its name; the deciding shard says whether it is a rule's
	ruleSeries  // a rule's, or any without an instance
	alertSeries // each alerting rule has a family, since each has its own interval
)

// identify works out all that follows from the names of the senders and the labels of the series.
func (r *Batch) identify() {
	for i := range r.Senders {
		s := &r.Senders[i]
		s.ID, s.groupHash = write.SenderOf(s.Group, s.Name), topology.HashName(s.GroupLabel).With(s.Group)+topology.HashName(tenant.ShownLabel).With(r.Owner)
		if s.FormerName != "" && s.FormerName != s.Name {
			s.former = write.SenderOf(s.Group, s.FormerName)
		}
	}
	for i := range r.Series {
		if s := &r.Series[i]; s.Sender != 0 {
			s.kind, s.family = classify(s.Key)
		}
	}
}

var jobHash, instanceHash = topology.HashName(model.JobLabel), topology.HashName(model.InstanceLabel)

func classify(key []byte) (_ seriesKind, family uint64) {
	metric := samples.KeyValue(key, model.MetricNameLabel)
	job, instance := uint64(jobHash.With(samples.KeyValue(key, model.JobLabel))), uint64(instanceHash.With(samples.KeyValue(key, model.InstanceLabel)))
	switch ofRule := instance == 0 || ha.FromRule(metric); {
	case ofRule && strings.HasPrefix(metric, ha.AlertsPrefix):
		return alertSeries, job + xxhash.Sum64String(metric) + xxhash.Sum64String(samples.KeyValue(key, model.AlertNameLabel))
	case ofRule && (instance == 0 || job == 0):
		return ruleSeries, job + xxhash.Sum64String(metric)
	case ofRule:
		return colonSeries, ^(job + instance)
	case metric == "up":
		return upSeries, xxhash.Sum64(key)
	case strings.HasPrefix(metric, "scrape_"):
		return reportSeries, job + instance
	}
	return scrapedSeries, job + instance
}

// verdictReasons gives the reason for which a sample with each verdict is not sent to its shard.
var verdictReasons = map[ha.Verdict]write.Reason{
	ha.Verdict_DROP: write.Standby, ha.Verdict_PUT_OFF: write.TakeoverWaits, ha.Verdict_FENCED: write.TakeoverWaits, ha.Verdict_NO_ROOM: write.HALimit,
}

// RuledOut returns why a sample of an HA sender is not to be stored, or write.Accepted. It follows Rule, as do the next methods.
func (r *Batch) RuledOut(sample int) write.Reason {
	if r.verdicts[sample] == ha.Verdict_KEEP {
		return write.Accepted
	}
	return verdictReasons[r.verdicts[sample]]
}

// Contested reports whether a conflict in an HA sender's series means only that another sender was first.
func (r *Batch) Contested(series int32) bool { return r.pieceOf[series].contested }

// Waits reports whether some samples must be sent again since a takeover waits, and whether some must since a deletion has overtaken them.
func (r *Batch) Waits() (forTakeover, fenced bool) {
	return slices.Contains(r.verdicts, ha.Verdict_PUT_OFF), slices.Contains(r.verdicts, ha.Verdict_FENCED)
}
