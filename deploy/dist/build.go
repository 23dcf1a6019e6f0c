package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/fanoutdb/fanout/deploy/rounding"
)

// build returns a static binary of fanout.
func build(arch string) ([]byte, error) {
	dir, err := os.MkdirTemp("", "fanout-dist")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	binary := filepath.Join(dir, "fanout")
	if arch != "amd64" && arch != "arm64" {
		return nil, fmt.Errorf("a release is for amd64 and arm64, not %q", arch)
	}
	flags, err := rounding.Flags(dir)
	if err != nil {
		return nil, err
	}
	args := append([]string{"build", "-trimpath", "-buildvcs=auto", "-ldflags=-s", "-o", binary}, flags...)
	cmd := exec.Command("go", append(args, "./cmd/fanout")...)
	cmd.Env = append(os.Environ(), "CGO_ENABLED=0", "GOOS=linux", "GOARCH="+arch, "GOAMD64=v1")
	if output, err := cmd.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("build for %s: %w\n%s", arch, err, output)
	}
	return os.ReadFile(binary)
}
