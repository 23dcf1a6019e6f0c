package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

func TestWhatIsLeftOfAnUpgrade(t *testing.T) {
	done := Node{Name: "done", InForce: 3, Newest: 3, Stored: 3}
	for _, c := range []struct {
		other     Node
		canFinish bool
		left      string
	}{
		{Node{Problem: "down"}, false, "do not answer.*: other$"},
		{Node{InForce: 2, Newest: 2, Stored: 2}, false, "cannot run cluster version 3.*: other$"},
		{Node{InForce: 2, Newest: 3, Stored: 2}, true, "yet to move.*: other$"},
		{Node{InForce: 3, Newest: 3, Stored: 2}, true, "yet to move.*: other$"},
	} {
		c.other.Name = "other"
		s := Survey{done, c.other}
		require.Equal(t, c.canFinish, s.CanFinish() == nil)
		require.Regexp(t, c.left, s.Finished())
	}
	require.NoError(t, Survey{done, done}.Finished())
}

func TestOnlyAnOlderBuildKeepsAClusterFromAVersionThatItHadReached(t *testing.T) {
	running := Node{InForce: 4, Newest: 5}
	require.True(t, Survey{running, {Problem: "down"}, {InForce: 3, Newest: 4}}.CanReturnTo(4))
	require.False(t, Survey{running, {InForce: 3, Newest: 3}}.CanReturnTo(4))
	require.False(t, Survey{running, {Problem: "it speaks 2 to 3: " + transport.VersionAdvice}}.CanReturnTo(4))
}
