package main

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/alecthomas/kingpin/v2"
	"github.com/stretchr/testify/require"
)

func TestOnlyIfGoesOnBesideAnUnfinishedRestore(t *testing.T) {
	for _, c := range []struct {
		files []string
		fills bool
	}{
		{nil, true},
		{[]string{"identity.json"}, false},
		{[]string{"restore.unfinished", "shard-0/x"}, true},
		{[]string{"restore.unfinished", "identity.json"}, false},
		{[]string{"restoring/x"}, true},
		{[]string{"store-0/restore.unfinished"}, true},
		{[]string{"restoring/x", "topology.yaml"}, false},
	} {
		dir, filled := t.TempDir(), false
		for _, name := range c.files {
			require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o755))
			require.NoError(t, os.WriteFile(filepath.Join(dir, name), nil, 0o644))
		}
		app := kingpin.New("fanout", "")
		run := onlyIf(app.Command("restore", ""), &dir, func(context.Context) error { filled = true; return nil })
		_, err := app.Parse([]string{"restore", "--only-if", dir})
		require.NoError(t, err)
		require.NoError(t, run(t.Context()))
		require.Equal(t, c.fills, filled, c.files)
	}
}
