package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// build returns a static binary of fanout.
func build(arch string) ([]byte, error) {
	dir, err := os.MkdirTemp("", "fanout-dist")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	binary := filepath.Join(dir, "fanout")
	args := []string{"build", "-trimpath", "-buildvcs=auto", "-ldflags=-s", "-o", binary}
	switch arch {
	case "amd64":
	case "arm64":
		flags, err := roundAsAMD64(dir)
		if err != nil {
			return nil, err
		}
		args = append(args, flags...)
	default:
		return nil, fmt.Errorf("a release is for amd64 and arm64, not %q", arch)
	}
	cmd := exec.Command("go", append(args, "./cmd/fanout")...)
	// Above v1, Go would fuse multiplications and additions on amd64 too.
	cmd.Env = append(os.Environ(), "CGO_ENABLED=0", "GOOS=linux", "GOARCH="+arch, "GOAMD64=v1")
	if output, err := cmd.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("build for %s: %w\n%s", arch, err, output)
	}
	return os.ReadFile(binary)
}

// roundAsAMD64 returns the flags that make an arm64 build compute the same bits as one for amd64,
// so that replicas on both give the same bytes. It writes a file that they name into dir.
//
// Go fuses x*y+z on arm64, which rounds once where amd64 rounds twice, and its math.Exp and math.Exp2 go by other
// methods there. Prometheus's code and Go's own use both, so no change to our source would be enough.
// journal/170-round-alike-on-arm64.md has the measurements.
func roundAsAMD64(dir string) ([]string, error) {
	goroot, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return nil, fmt.Errorf("go env GOROOT: %w", err)
	}
	math := filepath.Join(strings.TrimSpace(string(goroot)), "src", "math")
	replacements := jsonOf(map[string]any{"Replace": map[string]string{
		filepath.Join(math, "exp_arm64.s"): "",
		filepath.Join(math, "exp2_asm.go"): "",
		filepath.Join(math, "exp_asm.go"):  "deploy/dist/_math/exp.go",
	}})
	overlay := filepath.Join(dir, "overlay.json")
	return []string{"-gcflags=all=-d=fmahash=qn", "-overlay", overlay}, os.WriteFile(overlay, replacements, 0o600)
}
