package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThresholdsFitTheSource(t *testing.T) {
	_, err := writeOverlay(t.TempDir(), "../../internal")
	require.NoError(t, err)
}

func TestAThresholdThatHasMovedIsAnError(t *testing.T) {
	defer func(all string) { thresholds = all }(thresholds)
	thresholds += "replica/wal/wal.go | noSuchConstant = 2 | noSuchConstant = 1\n"
	_, err := writeOverlay(t.TempDir(), "../../internal")
	require.ErrorContains(t, err, "noSuchConstant")
}
