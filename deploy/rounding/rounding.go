// Package rounding makes a build compute the same bits on every processor, so that all replicas give the same bytes.
// They are those of a plain build on amd64 with FMA.
//
// Go fuses x*y+z on arm64, which rounds once where amd64 rounds twice. Its math.Exp has one method for arm64 and two
// for amd64, and its math.Exp2 has two. Prometheus's code and Go's own use all of those, so no change to our source would be enough.
// journal/170-round-alike-on-arm64.md has the measurements.
package rounding

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Flags returns those for `go build` in the repository's root. It writes a file that they name into dir.
func Flags(dir string) ([]string, error) {
	env, err := goEnv()
	if err != nil {
		return nil, err
	}
	math := filepath.Join(env.GOROOT, "src", "math")
	replace := map[string]string{filepath.Join(math, "exp_asm.go"): "deploy/rounding/_math/exp.go"}
	for _, name := range []string{"exp_amd64.go", "exp_amd64.s", "exp_arm64.s", "exp2_asm.go", "exp2_noasm.go"} {
		replace[filepath.Join(math, name)] = ""
	}
	text, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return nil, err
	}
	overlay := filepath.Join(dir, "overlay.json")
	return []string{"-gcflags=all=-d=fmahash=qn", "-overlay", overlay}, os.WriteFile(overlay, text, 0o600)
}

// Possible reports whether the go command would take the Flags. It replaces no file of a toolchain that it has downloaded by itself.
func Possible() (bool, error) {
	env, err := goEnv()
	return (env.GOARCH == "amd64" || env.GOARCH == "arm64") && !strings.HasPrefix(env.GOROOT, env.GOMODCACHE), err
}

func goEnv() (env struct{ GOROOT, GOMODCACHE, GOARCH string }, _ error) {
	text, err := exec.Command("go", "env", "-json").Output()
	if err != nil {
		return env, fmt.Errorf("go env: %w", err)
	}
	err = json.Unmarshal(text, &env)
	return env, err
}
