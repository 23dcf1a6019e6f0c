package plan

// EvaluatorVersion names the answers that this program gives. Raise it with any change to a value, label or
// annotation that some query has over some samples, and with each upgrade of Prometheus. Nodes of
// different versions refuse each other's links and cache files.
const EvaluatorVersion = 7
