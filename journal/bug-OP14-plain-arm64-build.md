# OP14: A plain arm64 build served other bytes beside amd64 nodes

**Found by:** a model that tested the operator's tools, on release 0.2.0.

**How it showed:** 3 of 6 queries of a sealed window depended on the replica, and `fanout status` succeeded. It was known as K36.

**Cause:** Nothing compared how nodes round.

**Fix:** The hello carries a digest of 3,000 results of `x*x + 0.1`, `Exp` and `Exp2`. A node refuses a peer with another digest, and says why. 0.2.0 sends none, and is let in.

**Cost:** A cluster that mixes processors needs the binaries of `make dist` or `make build`.

**Test:** `TestANodeThatRoundsDifferentlyIsRefused` in `internal/cluster/transport`.
