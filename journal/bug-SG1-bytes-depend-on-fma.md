# SG1: `exp` and `^` gave other bytes on amd64 without FMA

**Found by:** a model that tested storage, on release 0.2.0.

**How it showed:** 113 of 1,220 values of `exp(load)` differed in their last bits between nodes that ran one binary.

**Cause:** Go's `math.Exp` picks one of two methods by the processor.

**Fix:** `make dist` and `make build` replace that function on amd64 too, with the one that the arm64 release already had. A plain `go build` cannot, so nodes also [compare their arithmetic](bug-OP14-plain-arm64-build.md). Our own `exp` and `pow` were rejected: they would not reach Prometheus's engine.

**Cost:** `exp` is Go, and not assembly. Without FMA each fused step is done in software. Neither was timed.

**Test:** `TestAReleaseWithoutFMAGivesTheSameBytes` in `test/release`.
