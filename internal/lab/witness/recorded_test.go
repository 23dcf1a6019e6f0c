package witness

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"
)

func TestRecordedSumsAreJudged(t *testing.T) {
	const read = began + 10*second // the slot that the rule reads
	one := Cell{read, 0, onTime, 3}.sample().value()
	for _, c := range []struct {
		name    string
		lag     int64
		offset  time.Duration
		wounded bool
		off     float64 // how far the recorded sum is from the true one
		want    string
	}{
		{name: "the true sum", lag: 7 * second},
		{name: "a sample that counts twice", lag: 7 * second, off: one, want: "no sum of"},
		{name: "a missing sample that had yet to be acknowledged", off: -one},
		{name: "one that had only just been", lag: second, off: -one, want: "missed"},
		{name: "one that is due by the query offset", offset: time.Second, off: -one, want: "missed"},
		{name: "one that is due on a healthy cluster", lag: 7 * second, off: -one, want: "missed"},
		{name: "the same under a fault", lag: 7 * second, wounded: true, off: -one, want: "missed"},
		{name: "one that is always due", lag: 31 * second, wounded: true, off: -one, want: "missed"},
	} {
		t.Run(c.name, func(t *testing.T) {
			s, point := newStory(t), promql.FPoint{T: read + c.lag, F: c.off}
			if c.wounded {
				s.Wounds = []Wound{{Began: began, Healed: began + minute}}
			}
			for digit := range uint8(digits) {
				point.F += Cell{read, 0, onTime, digit}.sample().value()
			}
			recorded := promql.Matrix{{Metric: labels.FromStrings("group", "0"), Floats: []promql.FPoint{point}}}
			_, err := s.CheckRecorded(time.Duration(c.lag)*time.Millisecond, c.offset, recorded, []int64{point.T})
			if c.want == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, c.want)
			}
		})
	}
}
