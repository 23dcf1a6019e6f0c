//go:build !amd64 || purego

package kernel

func (x *extrapolation) all(out []float64) { x.allPortable(out) }

func foldLanes(*lanes, foldKind) bool { return false }

func lineSums([]int64, []float64, int64) (_ [4]float64, ok bool) { return [4]float64{}, false }

func (ordered) replacesQuickly() bool            { return false }
func (ordered) replaceInLanes(_, _ []int64) bool { return false }

func combineInLanes(bucketOp, []float64, []float64, float64) int { return 0 }

func findsGreatestQuickly() bool { return false }

func greatest(vs []float64, sign float64) float64 { return greatestPortable(vs, sign) }

func prefixSums(vs []float64, before []int64) (int64, bool) { return prefixSumsPortable(vs, before) }
