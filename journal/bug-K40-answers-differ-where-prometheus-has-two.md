# K40: answers differ where Prometheus has two

**Found by** the developers of 0.2.0, by comparing answers.

**How it shows.** A quantile inside the zero bucket, `changes` and `==` of histograms, reset hints, `absent` with two matchers of one label, and which of several errors is reported.

**Why there is no fix.** Two Prometheus servers with the same samples give different answers, by where each cut its chunks or how it orders its index. Remote write carries neither, so Fanout gets the same bytes from both and can match only one. P7 promises one valid answer, always the same, so no promise is broken.

**Test.** `internal/query/root/hints_test.go`.
