package e2e

import (
	"context"
	"flag"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	checker "github.com/fanoutdb/fanout/internal/lab/witness"
	"github.com/fanoutdb/fanout/test/harness"
)

var growthSeed = flag.Uint64("growth.seed", 1, "the seed by which growing jobs' series are dealt into requests")

func TestOnlyLimitsThatAreReachedRefuseGrowingJobs(t *testing.T) {
	t.Parallel()
	const perShard, tight = 600, 500
	overrides := file(t, "overrides: {roomy: {drop_labels: [%s]}, tight: {max_global_series_per_user: %d}}", checker.DroppedLabel, tight)
	c := harness.Up(t, "--stores", "9", "--queries", "3", "--placement", "windows", "--tenants", "--runtime-config.file", overrides, "--max-series-per-job", fmt.Sprint(perShard))
	var urls []string
	for i := range 3 {
		urls = append(urls, c.Node(fmt.Sprint("query-", i)).URL())
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()

	var running sync.WaitGroup
	pauseShardZero := func(round int) {
		if round == 1 {
			c.Signal(syscall.SIGSTOP, c.Shards[0][:2]...)
			running.Go(func() {
				time.Sleep(4 * time.Second)
				c.Signal(syscall.SIGCONT, c.Shards[0][:2]...)
			})
		}
	}
	for g, between := range map[*checker.Growth]func(int){
		{Tenant: "roomy", TenantLimit: 1 << 30, Jobs: []checker.Job{{Name: "wide", Pods: 1000, Metrics: 6}, {Name: "deep", Pods: 80, Metrics: 30}, {Name: "small", Pods: 10, Metrics: 2}}}: pauseShardZero,
		{Tenant: "tight", TenantLimit: tight, Jobs: []checker.Job{{Name: "api", Pods: 900, Metrics: 1}}}:                                                                                   func(int) {},
	} {
		g.Seed, g.Rounds, g.JobLimit = *growthSeed, 8, perShard*len(c.Shards)
		running.Go(func() {
			if assert.NoError(t, g.Run(ctx, urls, between)) {
				verdict := g.Judge()
				assert.True(t, verdict.Holds(), "%s:\n%s", g.Tenant, verdict)
				t.Log(verdict)
			}
		})
	}
	running.Wait()
}
