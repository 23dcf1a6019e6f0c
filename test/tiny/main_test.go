package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/overlay"
)

func writeOverlay(t *testing.T) error {
	edits, err := overlay.Tiny(thresholds)
	require.NoError(t, err)
	_, err = overlay.Write(t.TempDir(), "../..", edits)
	return err
}

func TestThresholdsFitTheSource(t *testing.T) {
	require.NoError(t, writeOverlay(t))
}

func TestAThresholdThatHasMovedIsAnError(t *testing.T) {
	defer func(all string) { thresholds = all }(thresholds)
	thresholds += "replica/wal/wal.go | noSuchConstant = 2 | noSuchConstant = 1\n"
	require.ErrorContains(t, writeOverlay(t), "noSuchConstant")
}
