package transport

import (
	"encoding/binary"
	"math"

	"github.com/cespare/xxhash/v2"
)

// arithmetic is a digest of results whose last bits depend on the processor and on the build. See deploy/rounding.
var arithmetic = func() uint64 {
	var results []byte
	for i := range 1000 {
		x := float64(i-500) / 37
		for _, result := range []float64{x*x + 0.1, math.Exp(x), math.Exp2(x)} {
			results = binary.LittleEndian.AppendUint64(results, math.Float64bits(result))
		}
	}
	return xxhash.Sum64(results)
}()
