package settings

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

func TestEveryFieldIsEncoded(t *testing.T) {
	s := Settings{Version: 3, Fork: Fork{7, 2}, ConfirmedThrough: 4, ClusterVersion: 5, PartialBefore: 6, HasRows: true, BornWithRows: true}
	for i, f := range Fields {
		*f.in(&s) = f.Default + int64(i) + 1
		if f.choices != nil {
			*f.in(&s) = int64(len(f.choices) - 1)
		}
	}
	var e wire.Encoder
	s.Encode(&e)
	d := wire.NewDecoder(e.B)
	require.Equal(t, s, Decode(d))
	require.NoError(t, d.Finish())
}
