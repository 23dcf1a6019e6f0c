//go:build !amd64 || purego

package kernel

func (x *extrapolation) all(out []float64) { x.allPortable(out) }

func foldLanes(*lanes, foldKind) bool { return false }
