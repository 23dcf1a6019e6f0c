//go:build !purego

package native

import "golang.org/x/sys/cpu"

var (
	// vectors says that the processor can run readGroupsVector.
	vectors   = cpu.X86.HasAVX2
	hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI && cpu.X86.HasBMI2
)

// widestAVX2 is the widest height that readGroupsAVX2 takes.
const widestAVX2 = 32

// isNarrow reports whether readGroupsVector takes heights of a width.
func isNarrow(width uint) bool { return width <= widestAVX2 || hasAVX512 && width <= widestUnaligned }

// readGroupsVector is readGroupsPortable for groups that are narrow, so that the heights of each
// lie within 64 bytes. It may load that many, and so reads up to chunk.Slack bytes past a run's end.
func readGroupsVector(out []float64, groups []group, r *rowRef) {
	if hasAVX512 {
		readGroupsAVX512(out, groups, r)
	} else {
		readGroupsAVX2(out, groups, r)
	}
}

//go:noescape
func readGroupsAVX512(out []float64, groups []group, r *rowRef)

//go:noescape
func readGroupsAVX2(out []float64, groups []group, r *rowRef)
