# PS5: a scrape of /metrics ran out of time while it waited for its turn

**Found by** CI, in `e2e.TestScrapesOfManyTenantsMetricsKeepToTheMemoryLimit`. The fix of [PS2](bug-PS2-scrapes-of-many-tenants-pass-the-memory-limit.md) had brought it in.

**Showed.** With 16,000 tenants, under the race detector on busy cores, 15 of 24 scrapes, eight at a time, got a closed connection and no status.

**Cause.** The 10 s in which a scraper must read began when its request came. Large scrapes take turns, so the last had to pay for the seven before it.

**Fix.** Only the time in which the node waits for that scraper counts.

**Test.** `TestAScraperIsCutOffOnlyForItsOwnSlowness` in `cmd/fanout`. The test that found it is unchanged, and passed on 2, 4 and 32 busy cores.

**Cost.** Seven scrapers that never read can hold up an eighth for 70 s, on a node with over 10,000 series of its own.
