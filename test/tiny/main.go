// Tiny builds bin/fanout-tiny: fanout with the thresholds in thresholds.txt, for the fault checker.
// `make tiny` runs it, from the root of the repository.
package main

import (
	_ "embed"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"github.com/fanoutdb/fanout/test/overlay"
)

//go:embed thresholds.txt
var thresholds string

func main() {
	if err := build(); err != nil {
		fmt.Fprintln(os.Stderr, "test/tiny/thresholds.txt:", err)
		os.Exit(1)
	}
}

func build() error {
	dir, err := os.MkdirTemp("", "fanout-tiny")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	path, err := writeOverlay(dir, "internal")
	if err != nil {
		return err
	}
	cmd := exec.Command("go", "build", "-overlay", path, "-o", "bin/fanout-tiny", "./cmd/fanout")
	cmd.Stderr = os.Stderr
	return cmd.Run()
}

// writeOverlay is overlay.Write for the thresholds.
func writeOverlay(dir, root string) (string, error) {
	var edits []overlay.Edit
	for line := range strings.Lines(thresholds) {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		f := strings.Split(line, " | ")
		if len(f) != 3 {
			return "", fmt.Errorf("%q is not FILE | OLD | NEW", line)
		}
		edits = append(edits, overlay.Edit{File: strings.TrimSpace(f[0]), Old: strings.TrimSpace(f[1]), New: strings.TrimSpace(f[2])})
	}
	return overlay.Write(dir, root, edits)
}
