package certs

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

func TestIssueNeverSplitsACluster(t *testing.T) {
	layout, err := topology.New(3, 1)
	require.NoError(t, err)
	dir := t.TempDir()
	issued, err := Issue(dir, layout)
	require.NoError(t, err)
	require.Len(t, issued, 4)
	for _, path := range []string{AuthorityIn(dir), string(issued[0])} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.EqualValues(t, 0o600, info.Mode())
	}
	issued, err = Issue(dir, layout)
	require.NoError(t, err)
	require.Empty(t, issued)

	other := *layout
	other.Cluster = "other"
	_, err = Issue(dir, &other)
	require.ErrorContains(t, err, "choose another folder")
	other.Nodes = []topology.Node{{Name: "../authority"}}
	_, err = Issue(t.TempDir(), &other)
	require.ErrorContains(t, err, "a name that a file can have")

	require.NoError(t, os.Remove(AuthorityIn(dir)))
	_, err = Issue(dir, layout)
	require.ErrorContains(t, err, "would not trust a new authority")
	require.NoFileExists(t, AuthorityIn(dir))
}
