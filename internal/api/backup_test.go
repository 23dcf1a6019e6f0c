package api

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABackupCommandMustKnowTheClustersVersion(t *testing.T) {
	require.NoError(t, checkBackupCommand("3", 3))
	require.NoError(t, checkBackupCommand("4", 3))
	require.ErrorContains(t, checkBackupCommand("", 3), "older than the cluster")
	require.ErrorContains(t, checkBackupCommand("3", 4), "older than the cluster")
}
