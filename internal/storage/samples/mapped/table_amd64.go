//go:build !purego

package mapped

import "golang.org/x/sys/cpu"

func copyLine(dst *line, src *[lineSize]byte, sum uint32) uint32 {
	if cpu.X86.HasSSE42 {
		return copyLineSSE42(dst, src, sum)
	}
	return copyLinePlain(dst, src, sum)
}

//go:noescape
func copyLineSSE42(dst *line, src *[lineSize]byte, sum uint32) uint32
