//go:build !purego

package native

import "golang.org/x/sys/cpu"

// vectors says that the processor can run readGroupsVector.
var vectors = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI && cpu.X86.HasBMI2

// readGroupsVector is readGroupsPortable for groups that are narrow, so that the heights of each
// lie within 64 bytes. It loads that many, and so reads up to chunk.Slack bytes past a run's end.
//
//go:noescape
func readGroupsVector(out []float64, groups []group, r *rowRef)
