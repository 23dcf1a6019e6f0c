package wire

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"
)

func message() []byte {
	var e Encoder
	e.Varint(math.MinInt64)
	e.Bool(true)
	e.String("")
	e.Floats([]float64{1.5, math.Float64frombits(value.StaleNaN)})
	e.Labels(labels.FromStrings("job", "api"))
	return e.B
}

func read(d *Decoder) (int64, bool, string, []float64, labels.Labels) {
	return d.Varint(), d.Bool(), d.String(), d.Floats(), d.Labels()
}

func TestRoundTrip(t *testing.T) {
	d := NewDecoder(message())
	n, b, s, fs, ls := read(d)
	require.NoError(t, d.Finish())
	require.EqualValues(t, math.MinInt64, n)
	require.True(t, b)
	require.Empty(t, s)
	require.Equal(t, 1.5, fs[0])
	require.True(t, value.IsStaleNaN(fs[1]))
	require.Equal(t, `{job="api"}`, ls.String())
}

func TestEveryTruncationIsAnError(t *testing.T) {
	whole := message()
	for n := range whole {
		d := NewDecoder(whole[:n])
		read(d)
		require.ErrorIs(t, d.Finish(), ErrMalformed, "first %d bytes", n)
	}
}

func FuzzDecoderNeverPanics(f *testing.F) {
	f.Add(message())
	f.Fuzz(func(_ *testing.T, b []byte) { read(NewDecoder(b)) })
}
