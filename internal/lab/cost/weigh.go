package cost

import (
	"context"
	"math"
	"os"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
	"github.com/fanoutdb/fanout/internal/lab/seed"
)

// A Weight is the bytes that a sample of some series takes on disk.
type Weight struct {
	Selector string `json:"selector"`
	// Fanout's includes the index. It is by the encoder in this program, whatever the builds are.
	Fanout     float64 `json:"fanout"`
	Prometheus float64 `json:"prometheus"` // chunks alone
}

// Weigh encodes the first of so many shards' share of each kind of series.
// Kinds share a store's files, so each is built by itself.
func Weigh(ctx context.Context, fleet *dataset.Fleet, shards int) (weights []Weight, err error) {
	selectors := []string{"http_requests_total", "rpc_duration_seconds"}
	if fleet.Spec().Size == dataset.Kinds {
		selectors = []string{
			`http_requests_total{job="regular"}`, `{job="jittered"}`, `{job="churned"}`, `{job="pushed"}`, "container_cpu_usage_seconds_total",
			"http_request_duration_seconds_sum", "container_memory_working_set_bytes", "rpc_duration_seconds",
		}
	}
	scratch, err := os.MkdirTemp("", "fanout-lab-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	end := fleet.Spec().End
	for _, selector := range selectors {
		matchers, err := promParser.ParseMetricSelector(selector)
		if err != nil {
			return nil, err
		}
		built, err := seed.Seeder{Dir: scratch, Fleet: fleet, Through: ledger.At(end)}.Weigh(ctx, shards, matchers...)
		if err != nil {
			return nil, err
		}
		var bytes int
		for s := range fleet.Select(math.MinInt64, end, matchers...) {
			if topology.ShardOf(s.Labels(), shards) != 0 {
				continue
			}
			metas, err := chunksOf(s, end)
			if err != nil {
				return nil, err
			}
			for _, m := range metas {
				bytes += len(m.Chunk.Bytes())
			}
		}
		if samples := float64(built.Samples); samples > 0 {
			weights = append(weights, Weight{selector, float64(built.Bytes) / samples, float64(bytes) / samples})
		}
	}
	return weights, nil
}
