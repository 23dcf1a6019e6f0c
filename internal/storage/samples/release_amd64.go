//go:build !race

package samples

import (
	"sync/atomic"
	"unsafe"
)

// See release.go. On amd64 every store is a release, and the compiler keeps stores in order. Go's atomic stores
// promise more: each waits for all earlier ones to reach the cache, so the misses of a scrape's samples cannot overlap.

func releaseUint32(p *atomic.Uint32, v uint32) { *(*uint32)(unsafe.Pointer(p)) = v }
func releaseUint64(p *atomic.Uint64, v uint64) { *(*uint64)(unsafe.Pointer(p)) = v }
func releaseInt64(p *atomic.Int64, v int64)    { *(*int64)(unsafe.Pointer(p)) = v }
