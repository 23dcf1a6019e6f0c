//go:build !amd64 || purego

package mapped

func copyLine(dst *line, src *[lineSize]byte, sum uint32) uint32 { return copyLinePlain(dst, src, sum) }
