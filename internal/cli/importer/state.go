package importer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/google/renameio/v2"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/cli/client"
)

// Target names a cluster and the history of each shard. A `restore` or a `recover` changes it, and so voids all progress.
func Target(ctx context.Context, c *client.Client) (string, error) {
	var status api.ClusterStatus
	if _, err := c.Get(ctx, "status/cluster", nil, &status); err != nil {
		return "", err
	}
	histories := make([]string, max(status.Shards, 0))
	for _, store := range status.Stores {
		for _, r := range store.Replicas {
			if r.Serving && r.Shard >= 0 && r.Shard < len(histories) {
				histories[r.Shard] = max(histories[r.Shard], r.History)
			}
		}
	}
	if shard := slices.Index(histories, ""); shard >= 0 {
		return "", fmt.Errorf("no replica of shard %d is serving: run the same command again once `fanout status` succeeds", shard)
	}
	return fmt.Sprintf("%s at %016x", status.Cluster, xxhash.Sum64String(strings.Join(histories, " "))), nil
}

// state counts, for each block, the series that the cluster has in full. A
// block never changes, and its series come in the order of their labels.
type state struct {
	path   string
	series map[string]uint64
}

// allSeries is the count of a block that is finished. Its own statistics may be wrong, or missing.
const allSeries = math.MaxUint64

func loadState(path string) (*state, error) {
	s := &state{path: path, series: map[string]uint64{}}
	b, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	}
	if err == nil {
		err = json.Unmarshal(b, &s.series)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w; remove it to start again, or choose another --state", path, err)
	}
	return s, nil
}

func (s *state) record(block string, series uint64) error {
	s.series[block] = series
	b, err := json.MarshalIndent(s.series, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(s.path, b, 0o644)
}
