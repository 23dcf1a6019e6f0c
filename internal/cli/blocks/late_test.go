package blocks

import (
	"errors"
	"log/slog"
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/storage/place"
)

func TestSamplesThatCameOutOfOrderStayDeleted(t *testing.T) {
	dir, options := t.TempDir(), tsdb.DefaultOptions()
	options.OutOfOrderTimeWindow = 1000
	db, err := tsdb.Open(dir, nil, nil, options, nil)
	require.NoError(t, err)
	for name, deletedThrough := range map[string]int64{"whole": 99, "part": 25, "kept": 0} {
		for _, at := range []int64{10, 40, 20, 30} {
			app := db.Appender(t.Context())
			_, err := app.Append(0, labels.FromStrings("__name__", name), at, 1)
			require.NoError(t, errors.Join(err, app.Commit()))
		}
		if deletedThrough > 0 {
			require.NoError(t, db.Delete(t.Context(), 0, deletedThrough, labels.MustNewMatcher(labels.MatchEqual, "__name__", name)))
		}
	}
	require.NoError(t, db.Close())

	s, counts := Survey{Scratch: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}, map[string]int{}
	require.NoError(t, s.addHead(t.Context(), place.Folder(dir), nil))
	for _, b := range s.found {
		o, err := b.Open(t.Context(), s.Scratch)
		require.NoError(t, err)
		q, err := tsdb.NewBlockQuerier(o, 0, math.MaxInt64)
		require.NoError(t, err)
		for set := q.Select(t.Context(), false, nil, labels.MustNewMatcher(labels.MatchNotEqual, "__name__", "")); set.Next(); {
			samples, err := storage.ExpandSamples(set.At().Iterator(nil), nil)
			require.NoError(t, err)
			counts[set.At().Labels().Get("__name__")] += len(samples)
		}
		require.NoError(t, errors.Join(q.Close(), o.Close()))
	}
	require.Equal(t, map[string]int{"part": 2, "kept": 4}, counts)
}
