package samples

// prefetchLines starts to load the cache line at each address, which need not be valid.
//
//go:noescape
func prefetchLines(addresses []uintptr)

// loadLines loads a byte at each address, which must be valid. Unlike a prefetch, a load is never dropped when many are under way.
//
//go:noescape
func loadLines(addresses []uintptr)
