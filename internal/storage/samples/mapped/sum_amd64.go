//go:build !purego

package mapped

import "golang.org/x/sys/cpu"

var (
	hasWideCLMUL = cpu.X86.HasAVX512F && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VPCLMULQDQ
	hasCLMUL     = cpu.X86.HasAVX2 && multipliesVectors()
)

// copyAndSum is copyAndSumPlain in one pass, where the processor can.
func copyAndSum(dst, src []byte, sum uint32) uint32 {
	switch n := len(src); {
	case n < 64 || n%16 != 0:
	case hasWideCLMUL:
		return ^copyAndSumAVX512(&dst[:n][0], &src[0], n, ^sum)
	case hasCLMUL:
		return ^copyAndSumAVX2(&dst[:n][0], &src[0], n, ^sum)
	}
	return copyAndSumPlain(dst, src, sum)
}

// multipliesVectors reports whether a processor that has AVX2 has VPCLMULQDQ. Package cpu says so only beside AVX-512.
func multipliesVectors() bool

//go:noescape
func copyAndSumAVX2(dst, src *byte, n int, remainder uint32) uint32

//go:noescape
func copyAndSumAVX512(dst, src *byte, n int, remainder uint32) uint32
