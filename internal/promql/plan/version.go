package plan

// EvaluatorVersion names the answers that this program gives. Raise it with any change to a value, label or
// annotation that some query has over some samples, and with each upgrade of Prometheus. Replies between
// nodes and the cache's files carry it, and no cache keeps what another version has had a part in.
const EvaluatorVersion = 4
