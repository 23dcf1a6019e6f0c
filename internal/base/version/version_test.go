package version

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyKnownFormatsOpen(t *testing.T) {
	for v := V1; v <= Newest; v++ {
		require.NoError(t, v.Mark().Check("data"))
		require.ErrorContains(t, Mark{v, v.Mark().Prerelease + 1}.Check("data"), "pre-release")
	}
	require.Equal(t, Mark{Version: 1}, V1.Mark(), "release 0.1.0 wrote no other field")
	require.ErrorContains(t, Mark{Newest, Prerelease - 1}.Check("data"), "pre-release")
	require.ErrorContains(t, Mark{Version: Newest + 1}.Check("data"), "or a later one")
}

func TestAnUnknownVersionIsNeverPutInForce(t *testing.T) {
	var f InForce
	f.Resume(Oldest, func(Mark) error { panic("it was saved") })
	require.ErrorContains(t, f.Raise(Newest+1), "run the newer release")
	require.NoError(t, f.Raise(V1))
	require.Equal(t, Oldest, f.Get())
}
