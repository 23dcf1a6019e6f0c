package dispatch

import (
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/query/cache"
)

// maxStages bounds the stages that Stats lists. Its totals count them all.
const maxStages = 64

// Stats is what a client finds under data.stats.fanout.
type Stats struct {
	Shards      int   `json:"shards"`
	CachedSteps int64 `json:"cachedSteps"`
	// JoinedSteps were computed for other requests, while this one waited. Work does not count those stages.
	JoinedSteps int64 `json:"joinedSteps"`
	// CaughtUp says that the answer has every sample that was acknowledged, or that any reply had, before the read came.
	CaughtUp bool `json:"caughtUp"`
	Work
	Stages []Stage `json:"stages"`
	// Engine has the subexpressions that were left to Prometheus's engine, which is slow.
	Engine []string `json:"engine,omitempty"`
}

// A Stage is one fragment, run on the shards that can have its series.
type Stage struct {
	Fragment string  `json:"fragment"`
	Steps    int     `json:"steps"`
	Seconds  float64 `json:"seconds"`
	Node     string  `json:"node,omitempty"`        // the query node that ran it, if not the one that was asked
	TooLarge bool    `json:"tooLarge,omitempty"`    // the stores answered with its size
	Joined   bool    `json:"joined,omitempty"`      // it ran for another request
	Asked    string  `json:"askedShards,omitempty"` // such as "3-5, 9", unless it has asked all
	Work
}

// Work is what a stage, or a whole read, has cost the cluster.
type Work struct {
	Fragments    int64   `json:"fragments"` // calls to stores
	Hedges       int64   `json:"hedges"`
	Skipped      int64   `json:"skippedShards,omitempty"` // known to have none of the series
	Series       int64   `json:"series"`
	Samples      int64   `json:"samples"`
	CPUSeconds   float64 `json:"cpuSeconds"` // of the stores, by their price
	NetworkBytes int64   `json:"networkBytes"`
}

// Stats returns what the read has cost so far. CachedSteps is for the caller to fill in.
func (r *Read) Stats() Stats {
	r.mu.Lock()
	defer r.mu.Unlock()
	stats := r.stats
	stats.Shards, stats.CaughtUp = r.Shards(), r.Mark.Whole && !r.behind || r.Strong
	return stats
}

// FellBehind notes that the read has taken steps from a node or a replica which had not caught up.
func (r *Read) FellBehind() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.behind = true
}

// Record adds a stage to the read's statistics.
func (r *Read) Record(s Stage) { r.RecordFrom("", Stats{Work: s.Work, Stages: []Stage{s}}) }

// RecordFrom adds the work that another query node did for this read.
func (r *Read) RecordFrom(node string, theirs Stats) {
	if r.Spend != nil {
		r.Spend(time.Duration(theirs.CPUSeconds * float64(time.Second)))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stats.JoinedSteps += theirs.JoinedSteps
	r.stats.Fragments += theirs.Fragments
	r.stats.Hedges += theirs.Hedges
	r.stats.Skipped += theirs.Skipped
	r.stats.Series += theirs.Series
	r.stats.Samples += theirs.Samples
	r.stats.CPUSeconds += theirs.CPUSeconds
	r.stats.NetworkBytes += theirs.NetworkBytes
	for _, s := range theirs.Stages {
		if s.Node = node; len(r.stats.Stages) < maxStages {
			r.stats.Stages = append(r.stats.Stages, s)
		}
	}
}

// Joined makes a Read a cache.Trace. It lists the leader's stages among the read's own.
func (r *Read) Joined(leader cache.Trace, steps int) {
	var theirs []Stage
	if leader, ok := leader.(*Read); ok && leader != r {
		theirs = leader.Stats().Stages
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stats.JoinedSteps += int64(steps)
	for _, s := range theirs {
		own := slices.Contains(r.stats.Stages, s.asOwn()) // The leader may have joined this read too.
		s.Joined = true
		if !own && len(r.stats.Stages) < maxStages && !slices.Contains(r.stats.Stages, s) {
			r.stats.Stages = append(r.stats.Stages, s)
		}
	}
}

func (s Stage) asOwn() Stage {
	s.Joined = false
	return s
}

func (s Stats) Encode(e *wire.Encoder) {
	e.Varint(s.CachedSteps)
	e.Varint(s.JoinedSteps)
	e.Bool(s.CaughtUp)
	s.Work.encode(e)
	e.Count(len(s.Stages))
	for _, stage := range s.Stages {
		e.String(stage.Fragment)
		e.Int(stage.Steps)
		e.Varint(int64(stage.Seconds * float64(time.Second)))
		e.Bool(stage.TooLarge)
		e.Bool(stage.Joined)
		e.String(stage.Asked)
		stage.Work.encode(e)
	}
}

// DecodeStats reads what Encode wrote.
func DecodeStats(d *wire.Decoder) Stats {
	s := Stats{CachedSteps: d.Varint(), JoinedSteps: d.Varint(), CaughtUp: d.Bool(), Work: decodeWork(d)}
	n := d.Count()
	if n > maxStages {
		d.Fail(wire.ErrMalformed)
		return s
	}
	for range n {
		s.Stages = append(s.Stages, Stage{Fragment: d.String(), Steps: d.Int(), Seconds: time.Duration(d.Varint()).Seconds(), TooLarge: d.Bool(), Joined: d.Bool(), Asked: d.String(), Work: decodeWork(d)})
	}
	return s
}

func (w Work) encode(e *wire.Encoder) {
	for _, v := range [...]int64{w.Fragments, w.Hedges, w.Skipped, w.Series, w.Samples, int64(w.CPUSeconds * float64(time.Second)), w.NetworkBytes} {
		e.Varint(v)
	}
}

func decodeWork(d *wire.Decoder) Work {
	return Work{
		Fragments: d.Varint(), Hedges: d.Varint(), Skipped: d.Varint(), Series: d.Varint(), Samples: d.Varint(),
		CPUSeconds: time.Duration(d.Varint()).Seconds(), NetworkBytes: d.Varint(),
	}
}
