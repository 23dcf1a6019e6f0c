package harness

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// lastRelease is the commit of 0.3.0.
const lastRelease = "89f18cae"

// LastRelease returns the path of the last release's program, which it builds from the repository's history.
// Without that history it skips the test, or in CI fails it.
func LastRelease(t testing.TB) string {
	t.Helper()
	if out, err := Run(t, Need(t, "git"), "-C", moduleRoot(), "cat-file", "-e", lastRelease); err != nil {
		require.Empty(t, os.Getenv("CI"), "this checkout lacks the last release, and CI skips nothing: %s", out)
		t.Skipf("this checkout lacks the last release: %s", out)
	}
	return Program("fanout-last")
}

func buildCommit(name, commit string) string {
	path, source := filepath.Join(binDir, name), must(os.MkdirTemp("", name))
	defer os.RemoveAll(source)
	for _, argv := range [][]string{
		{"git", "clone", "--shared", "--no-checkout", moduleRoot(), source},
		{"git", "-C", source, "checkout", commit},
		{"go", "-C", source, "build", "-trimpath", "-o", path, "./cmd/fanout"},
	} {
		if out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
			panic(fmt.Sprintf("%v: %v\n%s", argv, err, out))
		}
	}
	return path
}
