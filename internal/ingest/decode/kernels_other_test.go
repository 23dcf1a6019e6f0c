//go:build !amd64

package decode

func withEachKernel(test func()) { test() }
