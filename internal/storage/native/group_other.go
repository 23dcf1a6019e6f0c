//go:build !amd64 || purego

package native

var vectors = false

func isNarrow(uint) bool { return false }

func readGroupsVector([]float64, []group, *rowRef) { panic("native: this build has no vector code") }
