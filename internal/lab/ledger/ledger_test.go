package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/lab/dataset"
)

func TestProgressNeverLeadsTheSlowestShare(t *testing.T) {
	dir := t.TempDir()
	_, _, err := Open(dir)
	require.ErrorIs(t, err, ErrMissing)
	require.NoError(t, (&Ledger{Spec: dataset.Spec{Size: "small"}, Seeded: At(100)}).Create(dir))
	l, _, err := Open(dir)
	require.NoError(t, err)

	expect := func(share Share, acknowledged, sent int64) {
		t.Helper()
		p, err := l.Progress(share)
		require.NoError(t, err)
		require.Equal(t, Progress{At(acknowledged), At(sent)}, p)
	}
	expect(Whole, 100, 100)

	require.NoError(t, l.Advance(Share{0, 2}, Progress{At(300), At(310)}))
	expect(Share{0, 2}, 300, 310)
	expect(Share{1, 2}, 100, 310)
	expect(Whole, 100, 310)

	require.NoError(t, l.Advance(Share{1, 2}, Settled(At(200))))
	expect(Whole, 200, 310)
	expect(Share{0, 3}, 200, 310)

	require.NoError(t, l.Advance(Whole, Settled(At(400))))
	expect(Share{1, 2}, 400, 400)
}
