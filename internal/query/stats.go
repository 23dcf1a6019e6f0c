package query

// maxStages bounds the stages that Stats lists. Its totals count them all.
const maxStages = 64

// Stats is what a client finds under data.stats.fanout.
type Stats struct {
	Shards      int   `json:"shards"`
	CachedSteps int64 `json:"cachedSteps"`
	Work
	Stages []Stage `json:"stages"`
}

// A Stage is one fragment, run on every shard.
type Stage struct {
	Fragment string  `json:"fragment"`
	Steps    int     `json:"steps"`
	Seconds  float64 `json:"seconds"`
	Node     string  `json:"node,omitempty"` // the query node that ran it, if not the one that was asked
	Work
}

// Work is what a stage, or a whole read, has cost the cluster.
type Work struct {
	Fragments    int64 `json:"fragments"` // calls to stores
	Hedges       int64 `json:"hedges"`
	Series       int64 `json:"series"`
	NetworkBytes int64 `json:"networkBytes"`
}

// Stats returns what the read has cost so far.
func (r *Read) Stats() Stats {
	r.mu.Lock()
	defer r.mu.Unlock()
	stats := r.stats
	stats.CachedSteps = max(0, stats.CachedSteps-r.borrowed)
	return stats
}

func (r *Read) record(s Stage) { r.recordFrom("", Stats{Work: s.Work, Stages: []Stage{s}}) }

// recordFrom adds the work that another query node did for this read.
func (r *Read) recordFrom(node string, theirs Stats) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stats.Fragments += theirs.Fragments
	r.stats.Hedges += theirs.Hedges
	r.stats.Series += theirs.Series
	r.stats.NetworkBytes += theirs.NetworkBytes
	for _, s := range theirs.Stages {
		if s.Node = node; len(r.stats.Stages) < maxStages {
			r.stats.Stages = append(r.stats.Stages, s)
		}
	}
}
