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

func (r *Read) record(s Stage) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stats.Fragments += s.Fragments
	r.stats.Hedges += s.Hedges
	r.stats.Series += s.Series
	r.stats.NetworkBytes += s.NetworkBytes
	if len(r.stats.Stages) < maxStages {
		r.stats.Stages = append(r.stats.Stages, s)
	}
}
