# YZ1: An import beside relabelling divided a part for ever

**Found by** a model that tried to break the fix of YH4, which had brought it. No release had it.

**How it showed.** A rule stripped the port from `instance`, and one metric had over 32 MiB in the source. The import stored nothing, and took 2,000 MiB in 6 s.

**Cause.** To find a series' rivals, it reads the source without the labels that the rules change. When that read was too large, the import divided its part, which does not shrink the read.

**Fix.** It then warns, and takes each series to have its live labels to itself.

**What is left.** In such a metric YH4 is back. Below that size, each 500 series read all their possible rivals, which is quadratic. Finding rivals by their labels alone, without samples, would mend both, and was not tried.

**Test:** `TestRivalsThatAreTooManyToReadDivideNoPart`.
