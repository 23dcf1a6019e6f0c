# K42: `status/tsdb` estimates large counts

**Found by** the developers of 0.2.0, who chose it.

**How it shows.** The number of a label's values is an estimate beyond 511. A count of series can be too low if it is not among a shard's 200 largest.

**Why it stays.** An exact count of distinct values over shards takes memory in proportion to them, and the page is for a cluster whose labels have run away. The manual says which numbers are estimates, and `count by` gives exact ones within a query's budget. No fix was tried.

**Fixed** in 0.4.0: the counts are exact within the query's memory, and a warning names the labels beyond it ([761](761-count-labels-exactly-while-they-fit.md)).
