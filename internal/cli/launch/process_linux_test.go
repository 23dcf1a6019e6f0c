package launch

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyDozensOfCrowdedStoresGiveWayToQueryNodes(t *testing.T) {
	nicenessWith := func(m manners) int {
		log := filepath.Join(t.TempDir(), "log")
		p, err := start(0, m, log, []string{"nice"})
		require.NoError(t, err)
		<-p.done
		text, err := os.ReadFile(log)
		require.NoError(t, err)
		niceness, err := strconv.Atoi(strings.TrimSpace(string(text)))
		require.NoError(t, err)
		return niceness
	}
	const most = 19
	own := nicenessWith(manners{})
	require.Equal(t, min(own+8, most), nicenessWith(storeManners(32, 300)))
	require.Equal(t, own, nicenessWith(storeManners(32, 90)))
	require.Equal(t, own, nicenessWith(storeManners(2, 24)))
}
