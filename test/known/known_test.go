package known

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

var runScripts = flag.Bool("scripts", false, "run the scripts of the open bugs")

const (
	root        = "../.."
	scriptLimit = 4 * time.Minute
)

func TestMain(m *testing.M) { harness.Main(m) }

// scripts returns the paths of those that show a bug. The others are their libraries.
func scripts(t *testing.T) []string {
	dir, err := filepath.Abs("scripts")
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(dir, "[A-Z]*.py"))
	require.NoError(t, err)
	return paths
}

func TestScriptsShowTheirBugs(t *testing.T) {
	if !*runScripts {
		t.Skip("they disturb other tests, so they run alone, with -scripts")
	}
	python := harness.Need(t, "python3")
	if os.Geteuid() != 0 {
		require.Empty(t, os.Getenv("CI"), "the scripts need root, and CI skips nothing")
		t.Skip("the scripts need root")
	}
	harness.Program("fanout-shifted") // They look for these beside fanout.
	harness.Program("fanout-lab")
	for _, path := range scripts(t) {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".py"), func(t *testing.T) {
			t.Parallel()
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			output := runScript(t, python, path)
			if shown := regexp.MustCompile(`(?m)^REPRODUCED.*`).FindString(output); shown != "" {
				t.Skip("known issue: ", shown)
			}
			require.True(t, strings.Contains(string(source), "Depends on timing."), "the script did not show its bug:\n%s", output)
			t.Skip("known issue, which did not show this time:\n", output)
		})
	}
}

// runScript returns all that a script printed, and leaves none of its processes.
func runScript(t *testing.T, python, path string) string {
	ctx, cancel := context.WithTimeout(t.Context(), scriptLimit)
	defer cancel()
	cmd := exec.CommandContext(ctx, python, "-B", path)
	cmd.Dir, cmd.Env = root, append(os.Environ(), "FANOUT="+harness.Program("fanout"), "TMPDIR="+t.TempDir())
	cmd.SysProcAttr, cmd.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, time.Second
	output, err := cmd.CombinedOutput()
	require.NotNil(t, cmd.Process, "%v", err)
	_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // Usually none is left.
	return string(output)
}
