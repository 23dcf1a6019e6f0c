// Package release tests what users install: the files of `make dist`, the Helm chart and `go install`.
package release

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/release"
	"github.com/fanoutdb/fanout/test/harness"
)

const (
	root     = "../.."
	prefix   = "fanout-" + release.Name
	flagship = "sum by (region) (rate(http_requests_total[5m]))"
	emulator = "qemu-aarch64"
)

var distDir string

func TestMain(m *testing.M) {
	var err error
	if distDir, err = os.MkdirTemp("", "fanout-dist"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(distDir)
	harness.Main(m)
}

// makeDist leaves out the other architecture where no test could run it.
var makeDist = sync.OnceValues(func() ([]byte, error) {
	cmd := exec.Command("go", "run", "./deploy/dist", "-out", distDir)
	if _, err := exec.LookPath(emulator); err != nil {
		cmd.Args = append(cmd.Args, "-arch", runtime.GOARCH)
	}
	cmd.Dir = root
	return cmd.CombinedOutput()
})

// unpack checks the release's checksums, and returns a new folder with the contents of one of its archives.
func unpack(t *testing.T, archive string) string {
	if runtime.GOOS != "linux" {
		t.Skip("a release is for Linux")
	}
	output, err := makeDist()
	require.NoError(t, err, "%s", output)
	harness.MustRun(t, "env", "-C", distDir, "sha256sum", "--check", "SHA256SUMS")
	return untar(t, filepath.Join(distDir, archive))
}

func untar(t *testing.T, archive string) string {
	dir := t.TempDir()
	harness.MustRun(t, "tar", "--no-same-owner", "-xf", archive, "-C", dir)
	return dir
}

func binary(t *testing.T, arch string) string {
	folder := prefix + ".linux-" + arch
	return filepath.Join(unpack(t, folder+".tar.gz"), folder, "fanout")
}

// An image is the release's, unpacked for this machine.
type image struct {
	oci.ImageConfig
	files, sandbox string
}

func unpackImage(t *testing.T) image {
	sandbox := harness.Need(t, "bwrap")
	if output, err := harness.Run(t, sandbox, "--unshare-user", "--bind", "/", "/", "true"); err != nil {
		require.Empty(t, os.Getenv("CI"), "CI skips nothing, but: %s", output)
		t.Skip(output)
	}
	layout := unpack(t, prefix+".oci.tar")
	blob := func(d oci.Descriptor) string {
		return filepath.Join(layout, oci.ImageBlobsDir, "sha256", d.Digest.Encoded())
	}
	variants := decode[oci.Index](t, blob(decode[oci.Index](t, filepath.Join(layout, oci.ImageIndexFile)).Manifests[0])).Manifests
	own := slices.IndexFunc(variants, func(d oci.Descriptor) bool { return d.Platform.Architecture == runtime.GOARCH })
	manifest := decode[oci.Manifest](t, blob(variants[own]))
	require.Len(t, manifest.Layers, 1)
	return image{decode[oci.Image](t, blob(manifest.Config)).Config, untar(t, blob(manifest.Layers[0])), sandbox}
}

func decode[T any](t *testing.T, path string) (v T) {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &v))
	return v
}

// command runs the image's entry point as a container would: as its user, and seeing only its files, which it cannot change,
// and the mounts. Those are bubblewrap's arguments.
func (i image) command(mounts, args []string) []string {
	return slices.Concat(
		[]string{"env", "-i"}, i.Env,
		[]string{i.sandbox, "--unshare-user", "--uid", "65534", "--gid", "65534", "--die-with-parent", "--proc", "/proc", "--dev", "/dev"},
		[]string{"--ro-bind", i.files + "/usr", "/usr", "--ro-bind", i.files + "/etc/ssl", "/etc/ssl", "--dir", i.WorkingDir},
		mounts, []string{"--remount-ro", "/", "--chdir", i.WorkingDir}, i.Entrypoint, args,
	)
}

func seed(t *testing.T, dir string) {
	harness.MustRun(t, harness.Program("fanout-lab"), "seed", "--dir", dir, "--stores", "3", "--dataset", "small")
}

// checkFlagship has Prometheus's engine judge the answer of the cluster that runs in dir.
func checkFlagship(t *testing.T, dir string) {
	harness.MustRun(t, harness.Program("fanout-lab"), "check", "--dir", dir, "--query", flagship, "--range", "7d", "--step", "10m")
}
