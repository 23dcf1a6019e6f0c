package samples

// prefetchLines starts to load the cache line at each address, which need not be valid.
//
//go:noescape
func prefetchLines(addresses []uintptr)
