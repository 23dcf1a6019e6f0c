package overlay

import (
	"fmt"
	"slices"
	"strings"
)

// Tiny returns the edits of the tiny build, given the text of test/tiny/thresholds.txt.
func Tiny(thresholds string) ([]Edit, error) {
	edits := slices.Clone(ShiftedClock)
	for line := range strings.Lines(thresholds) {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		f := strings.Split(line, " | ")
		if len(f) != 3 {
			return nil, fmt.Errorf("%q in thresholds.txt is not FILE | OLD | NEW", line)
		}
		edits = append(edits, Edit{File: "internal/" + strings.TrimSpace(f[0]), Old: strings.TrimSpace(f[1]), New: strings.TrimSpace(f[2])})
	}
	return edits, nil
}
