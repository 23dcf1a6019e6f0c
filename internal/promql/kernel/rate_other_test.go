//go:build !amd64 || purego

package kernel

func eachExtrapolation(f func()) { f() }
