//go:build !purego

package mapped

import "golang.org/x/sys/cpu"

var hasWideCLMUL = cpu.X86.HasAVX512F && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VPCLMULQDQ

// copyAndSum is copyAndSumPlain in one pass, where the processor can.
func copyAndSum(dst, src []byte, sum uint32) uint32 {
	if n := len(src); hasWideCLMUL && n >= 64 && n%16 == 0 {
		return ^copyAndSumAVX512(&dst[:n][0], &src[0], n, ^sum)
	}
	return copyAndSumPlain(dst, src, sum)
}

//go:noescape
func copyAndSumAVX512(dst, src *byte, n int, remainder uint32) uint32
