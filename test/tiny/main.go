// Tiny builds two variants of fanout for the fault checker: bin/fanout-shifted, whose wall
// clock can be moved, and bin/fanout-tiny, which also has the thresholds in thresholds.txt.
// `make tiny` runs it, from the root of the repository.
package main

import (
	_ "embed"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/fanoutdb/fanout/test/overlay"
)

//go:embed thresholds.txt
var thresholds string

func main() {
	edits, err := tinyEdits()
	if err == nil {
		err = errors.Join(overlay.Build("bin/fanout-shifted", ".", overlay.ShiftedClock), overlay.Build("bin/fanout-tiny", ".", edits))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "test/tiny:", err)
		os.Exit(1)
	}
}

func tinyEdits() ([]overlay.Edit, error) {
	edits := slices.Clone(overlay.ShiftedClock)
	for line := range strings.Lines(thresholds) {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		f := strings.Split(line, " | ")
		if len(f) != 3 {
			return nil, fmt.Errorf("%q in thresholds.txt is not FILE | OLD | NEW", line)
		}
		edits = append(edits, overlay.Edit{File: "internal/" + strings.TrimSpace(f[0]), Old: strings.TrimSpace(f[1]), New: strings.TrimSpace(f[2])})
	}
	return edits, nil
}
