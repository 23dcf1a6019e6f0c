# PS2: scrapes of many tenants' metrics took a query node past its memory limit

**Found by** a model that tested under pressure.

**Showed.** With 15,000 tenants, eight scrapes at once took a node of 128 MiB to 178.

**Cause.** Each scrape gathered 14 MiB of series, and only the number of scrapes was bounded.

**Fix.** A scrape waits while others hold over 10,000 series. It reserves nothing from the pool, or the metrics would fail just when the pool is full.
So one gathering, and the meters of up to 20,000 tenants, still come out of what the limit leaves for garbage.

**Test.** `e2e.TestScrapesOfManyTenantsMetricsKeepToTheMemoryLimit`, in which a node of 96 MiB peaked at 124, and now does at 63.

**Cost.** On such a node, a scraper that does not read holds up the others for up to 10 s.
