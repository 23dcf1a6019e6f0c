// Package eval runs a plan: its root on a query node, and its fragments on stores.
//
// Both ends evaluate one operator at a time over dense rows, with the same code.
// Aggregations go through package partial, so that no order of series reaches an
// answer; the rest goes through Prometheus's engine unless it has a fast path,
// which a test holds equal to that engine.
//
// The package does no I/O of its own: the root reaches shards through a Cluster.
//
// # At the root
//
// Start at [Query]. An ordinary query needs only the first three files.
//
//	eval.go       the entry point, and what it returns
//	root.go       walks the plan, by way of the cache
//	push.go       sends a subtree to the shards, and finishes what comes back
//	join.go       gathers the side of a join, to broadcast it
//	lookup.go     series, label names and label values; with the store's end
//	raw.go        raw samples, for remote read and for the engine
//
// # On a store
//
// Start at [Fragment].
//
//	fragment.go   the entry point: it tries the kernels, and then the engine
//	pipeline.go   which subtrees the kernels can run
//	fused.go      runs one, a series at a time; fused_join.go if it has a join
//	selection.go  remembers which series a selector finds, and their groups
//	memo.go       remembers single series' newest steps
//	settled.go    remembers the partial of the series that are not late
//	batch.go      runs any other subtree, a batch of series at a time
//	evidence.go   notices the rare data for which a pushdown is wrong
//
// # One operator, at either end
//
//	machine.go    chooses among the next three
//	aggregate.go  aggregations
//	direct.go     the operators that dashboards put above their sums
//	engine.go     all others, by Prometheus's engine; rows.go converts for it
//	steady.go     keeps the order of its maps out of a tree that it gets whole
//	growth.go     bounds what that engine can allocate
//	notes.go      warnings and infos; rivals.go if only one of several may stay
//
// # Stages that are too large to go on trust
//
//	govern.go     holds a request to its budgets; small stages pass through it too
//	estimate.go   sizes up a fragment; census.go is the store's end
//	shuffle.go    chooses how to cut a stage into pieces
//	piece.go      runs them, here and on other query nodes
//	unsplit.go    the inputs that every piece needs whole
//	runs.go       the pieces' rows, kept encoded
//	bracket.go    an exact quantile that moves few of its values
package eval
