package release

import (
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/release"
	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/test/harness"
)

func requireRunsTheFlagship(t *testing.T, program string) {
	require.Contains(t, harness.MustRun(t, program, "--version"), "fanout "+release.Name)
	dir := t.TempDir()
	seed(t, dir)
	c := harness.UpInstalled(t, program, dir)
	checkFlagship(t, dir)
	require.Contains(t, c.Get("/").OK().Body, "<title>")
}

func TestTheReleasedBinaryRunsTheFlagship(t *testing.T) {
	t.Parallel()
	requireRunsTheFlagship(t, binary(t, runtime.GOARCH))
}

// This installs the last commit, not the working tree. Git takes the project's URL for this repository.
func TestGoInstallRunsTheFlagship(t *testing.T) {
	t.Parallel()
	found, err := harness.Run(t, harness.Need(t, "git"), "rev-parse", "--show-toplevel", "HEAD")
	if err != nil {
		require.Empty(t, os.Getenv("CI"), "CI skips nothing, but: %s", found)
		t.Skip(found)
	}
	checkout, commit, _ := strings.Cut(strings.TrimSpace(found), "\n")
	origin, bin := t.TempDir(), t.TempDir()
	harness.MustRun(t, "git", "init", "--bare", "--initial-branch=main", origin)
	harness.MustRun(t, "git", "-C", origin, "fetch", "--update-shallow", checkout, "HEAD:refs/heads/main")
	const module = "github.com/fanoutdb/fanout"
	harness.MustRun(t, "env", "-C", bin, "GOBIN="+bin, "GONOPROXY="+module, "GONOSUMDB=*", "GIT_ALLOW_PROTOCOL=file",
		"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=url.file://"+origin+".insteadOf", "GIT_CONFIG_VALUE_0=https://"+module,
		"go", "install", module+"/cmd/fanout@"+commit)
	requireRunsTheFlagship(t, filepath.Join(bin, "fanout"))
}

func TestTheImageRunsTheFlagship(t *testing.T) {
	t.Parallel()
	img, data := unpackImage(t), t.TempDir()
	dir := filepath.Join(data, "cluster")
	seed(t, dir)
	args := slices.Clone(img.Cmd)
	args[slices.Index(args, "--listen")+1] = harness.FreeAddress(t)
	harness.Start(t, img.command([]string{"--bind", data, "/data"}, args)...)
	harness.Eventually(t, func() error {
		_, err := launch.ReadCluster(dir)
		return err
	})
	checkFlagship(t, dir)
}

func TestTheImageTrustsPublicAuthorities(t *testing.T) {
	t.Parallel()
	text, err := os.ReadFile(filepath.Join(unpackImage(t).files, "etc/ssl/certs/ca-certificates.crt")) // the first place where Go looks
	require.NoError(t, err)
	var names []string
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		require.NoError(t, err)
		names = append(names, certificate.Subject.CommonName)
	}
	require.Subset(t, names, []string{"Amazon Root CA 1", "GTS Root R1", "ISRG Root X1"})
}
