package scan

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALookServesOnlyAWindowThatHasSlidALittle(t *testing.T) {
	const query, minute = `sum(sum_over_time(m[30m]))`, 60_000
	for name, c := range map[string]struct {
		query  string
		at     int64
		series int
		each   float64
	}{
		"a minute on":     {query, hour + minute, 8, 1},
		"one more series": {query, hour + minute, 9, 1},
		"many more":       {query, hour + minute, 16, 100},
		"the same time":   {query, hour, 8, 100},
		"much later":      {query, hour + 11*minute, 8, 100},
		"another length":  {`sum(sum_over_time(m[20m]))`, hour + minute, 8, 100},
		"other matchers":  {`sum(sum_over_time(m{i!="x"}[30m]))`, hour + minute, 8, 100},
	} {
		s := newSelectionShard(t)
		shards := []Shard{{Samples: s.db, Selections: s.selections}}
		s.write(0, 8, hour-100)
		require.Equal(t, 8.0, prepared(t, query, shards).price.Samples)
		s.write(8, c.series, hour-100)
		for at := int64(hour - 99); at < hour; at++ {
			s.write(0, c.series, at)
		}
		require.InEpsilon(t, c.each*float64(c.series), preparedAt(t, c.query, c.at, shards).price.Samples, 0.01, name)
	}
}
