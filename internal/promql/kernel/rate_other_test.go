//go:build !amd64 || purego

package kernel

func eachVersion(f func()) { f() }
