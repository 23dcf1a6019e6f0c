package main

import (
	"os"
	"path/filepath"
	"time"

	"github.com/fanoutdb/fanout/test/upgrade/fixture"
)

func (r *recorder) recordCold() {
	dir := r.path("cluster")
	check(os.Mkdir(dir, 0o755))
	bucket := must(fixture.BucketFlags(dir))
	r.up(append(bucket, "--placement", "windows", "--retention", "100y", "--local-retention", "1d")...)
	r.settings("--retention-filter", `temperature{job="job-1"}:50y`)
	r.write(fleet("first", time.Now().Add(-3*time.Minute), 15*time.Second, 12))
	check(must(r.client.Backfill(ctx, fleet("old", time.Now().Add(-coldHistory), 70*time.Second, 100))).Err())
	r.storeBesideSamples("first")
	r.scrapeFor(12, "steady", "moved", "moving")
	for len(must(filepath.Glob(filepath.Join(dir, "store-*", "shard-*", "*.cold.cells")))) < stores/2 {
		time.Sleep(time.Second)
	}
	cold := r.describe(fixture.Cold)
	r.launcher.Stop(time.Minute)
	check(os.Remove(bucket[1]))
	r.save(fixture.Cold, cold, dir)
}
