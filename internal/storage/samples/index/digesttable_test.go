package index

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADigestTableFindsWhatAMapDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() Digest { return Digest{0: byte(random.IntN(200)), 19: byte(random.IntN(30))} } // many have the same hash
	var table digestTable
	plain := map[Digest]uint32{}
	for i := range uint32(5000) {
		d := draw()
		table.add(d)
		plain[d] = i

		d = draw()
		want, has := plain[d]
		place, found := table.find(&d)
		require.Equal(t, has, found)
		require.True(t, !has || place == want)
	}
}
