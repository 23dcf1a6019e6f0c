//go:build !amd64

package index

const hasLanes = false

func hashLanes(*[8][lanes]uint32, *[lanes]*byte, *[lanes]uint32) { panic("unreachable") }
