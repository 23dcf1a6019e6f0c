//go:build !amd64 || purego

package chunk

import "slices"

func punctual(ts []int64, interval int64) int { return punctualPortable(ts, interval) }
func untilStale(vs []float64) int             { return untilStalePortable(vs) }
func risingValues(vs []float64) int           { return risingValuesPortable(vs) }
func isSorted(xs []int64) bool                { return slices.IsSorted(xs) }

func scaleFirst(xs []int64, vs []float64, scale float64) (n int, all int64) {
	return scaleFirstPortable(xs, vs, scale)
}

func (e *columnEncoder) addFrame(xs []int64, drops bool) int { return e.addFramePortable(xs, drops) }
