package api

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnOldBackupCommandIsRefusedWhereItWouldDoHarm(t *testing.T) {
	require.NoError(t, checkBackupCommand("", 2, true), "release 0.2.0 takes backups until the upgrade is finished")
	require.NoError(t, checkBackupCommand("", 3, false))
	require.NoError(t, checkBackupCommand("3", 3, true))
	require.NoError(t, checkBackupCommand("4", 3, true))
	require.ErrorContains(t, checkBackupCommand("", 3, true), "older than the cluster")
	require.ErrorContains(t, checkBackupCommand("3", 4, false), "older than the cluster")
}
