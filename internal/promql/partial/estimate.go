package partial

// A Shape is what goes into a partial, as far as an index can tell.
type Shape struct {
	Series, Groups float64
	LabelBytes     float64 // of an average row of the result
}

// Estimate returns the bytes that a partial of floats takes, in memory and on
// the wire, and the bytes of its finished table.
func (s Spec) Estimate(in Shape) (memory, wire, table float64) {
	rows, perStep := in.Groups, in.Groups*float64(aggregators[s.Op].cellBytes)
	if s.Replays {
		perStep += in.Groups * fewBytes
	}
	switch s.Op {
	case Quantile:
		perStep += 8 * in.Series
	case TopK, BottomK, LimitK:
		if rows = in.Series; len(s.Param) == 1 && s.Param[0]*in.Groups < rows {
			rows = max(s.Param[0], 0) * in.Groups
		}
		perStep += 32 * rows
	}
	steps := float64(s.Grid.Len)
	wire = rows*in.LabelBytes + steps*perStep
	return wire + in.Groups*groupSize, wire, rows * (rowSize + in.LabelBytes + 8*steps)
}
