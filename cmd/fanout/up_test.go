package main

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kingpin/v2"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cli/launch"
)

func TestUpOpensNothingThatChangesHistoryToOtherMachines(t *testing.T) {
	for _, given := range [][]string{{}, {"--enable-backfill"}} {
		app := kingpin.New("fanout", "")
		run := upBy(app.Command("up", ""), func(_ context.Context, cfg launch.Config) error {
			exposed := slices.Concat(cfg.Flags[topology.Query], cfg.ExposedFlags)
			require.Equal(t, given, slices.DeleteFunc(exposed, func(arg string) bool { return !strings.Contains(arg, "enable") }))
			require.Contains(t, cfg.LocalFlags, "--enable-backfill")
			return nil
		})
		_, err := app.Parse(append([]string{"up", "--dir", t.TempDir()}, given...))
		require.NoError(t, err)
		require.NoError(t, run(t.Context()))
	}
}
