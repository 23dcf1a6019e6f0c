//go:build !amd64 || race

package samples

import "sync/atomic"

// A release is a store after which whoever loads its value also sees the writer's earlier stores.
// Only the writer of a variable may use these, and only where no later load of its own must wait for the store.

func releaseUint32(p *atomic.Uint32, v uint32) { p.Store(v) }
func releaseUint64(p *atomic.Uint64, v uint64) { p.Store(v) }
func releaseInt64(p *atomic.Int64, v int64)    { p.Store(v) }
