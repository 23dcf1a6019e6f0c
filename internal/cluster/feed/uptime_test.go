package feed

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUptimeRemembersOutagesUntilTheirAftermathIsOver(t *testing.T) {
	const s = 1000
	u := Uptime{}.Advance(0, 100*s).Advance(100*s, 104*s)
	require.Equal(t, Uptime{Through: 104 * s}, u, "neither a first entry nor an election is an outage")
	first := u.Advance(200*s, 300*s)
	second := first.Advance(450*s, 460*s)
	require.Equal(t, Uptime{Through: 460 * s, Began: 450 * s, Ended: 460 * s, Since: 200 * s}, second)
	require.Equal(t, int64(470*s), first.Advance(470*s, 480*s).Since)

	restarted := Uptime{}.Advance(450*s, 460*s)
	require.Equal(t, second, restarted.join(first))
	require.Equal(t, second, second.join(restarted).join(Uptime{}))
}
