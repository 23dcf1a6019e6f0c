//go:build !amd64 || purego

package mapped

func copyAndSum(dst, src []byte, sum uint32) uint32 { return copyAndSumPlain(dst, src, sum) }
