//go:build !amd64

package samples

func prefetchLines([]uintptr) {}
func loadLines([]uintptr)     {}
