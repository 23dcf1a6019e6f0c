# Build arm64 to round as amd64 does

## Problem, and how we knew

Promise 3 says that any replica gives the same bytes. Go fuses `x*y + z` into one rounding on arm64, and not on amd64. We ran an arm64 store and query node under QEMU beside amd64 ones,
and compared 39,128 values of 124 queries: every operator, aggregation and function that computes (`go test ./test/release -run Arm64`).

## Options

One run each. The data is seeded, but its times follow the clock.

| Build for arm64 | Queries whose bytes differ |
| --- | --- |
| Plain `go build` | 22: quantiles of all kinds, `predict_linear`, smoothing, logarithms, trigonometry, `exp` and `^` |
| Wrap each product in `float64()` | Not tried. It cannot reach Prometheus's code or Go's package `math`, where most of those 22 are |
| The compiler's `-d=fmahash=qn`, which fuses nothing | 5: `exp`, `^`, `sinh`, `cosh` and `tanh` |
| That flag, and an overlay that gives `math.Exp` and `math.Exp2` amd64's methods | **0** |
| Portable `math.Exp` on both | Not tried. It would change amd64's bytes from those of 0.1.0 |

## Choice

The flag and the overlay, in `make dist`. They rest on a debugging flag and on three file names in Go's `math`, so a new Go may break them; the test then fails. The speed on real arm64 machines was not measured.

`go install` on arm64 cannot carry flags, so that binary is right to 1e-9 but does not mix with others byte for byte. Nodes do not notice such a mix. A probe of their arithmetic in the handshake would.

## Wrong guesses

- We expected fusing to be the only difference. `math.Exp` is assembly on both processors, by two different methods.
- We expected `rate` and `stddev` to differ. They did not, even in the plain build.

## The image and the chart

The image is written directly as an OCI layout, in under 100 lines over the specification's own types. `ko` and `crane` were not tried: both begin from a base image in a registry. The root certificates come from a Go module, so `go.mod` pins them.

Kubernetes updates three StatefulSets at the same time, which would stop all replicas of a shard. So the chart's sets update only on deletion, and a Job deletes outdated pods a zone at a time. Grafana's rollout-operator does the same for Mimir, but it is one more
thing to install, and it goes by pods' readiness, where `fanout status` also knows about leaders and moves. The chart takes the topology as a file. If it made one from a count of stores, changing the count would move shards without raising the version.
