package harness

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// A Release is the commit of one that can be upgraded zone by zone to this build.
type Release string

const (
	Version3 Release = "89f18cae" // 0.3.0
	Version4 Release = "8d057ec8" // 0.4.0-pre
)

// Program returns the path of the release's program, which it builds from the repository's history.
// Without that history it skips the test, or in CI fails it.
func (r Release) Program(t testing.TB) string {
	t.Helper()
	if out, err := Run(t, Need(t, "git"), "-C", moduleRoot(), "cat-file", "-e", string(r)); err != nil {
		require.Empty(t, os.Getenv("CI"), "this checkout lacks the release %s, and CI skips nothing: %s", r, out)
		t.Skipf("this checkout lacks the release %s: %s", r, out)
	}
	return Program("fanout-" + string(r))
}

func (r Release) build() string {
	name := "fanout-" + string(r)
	path, source := filepath.Join(binDir, name), must(os.MkdirTemp("", name))
	defer os.RemoveAll(source)
	for _, argv := range [][]string{
		{"git", "clone", "--shared", "--no-checkout", moduleRoot(), source},
		{"git", "-C", source, "checkout", string(r)},
		{"go", "-C", source, "build", "-trimpath", "-o", path, "./cmd/fanout"},
	} {
		if out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
			panic(fmt.Sprintf("%v: %v\n%s", argv, err, out))
		}
	}
	return path
}
