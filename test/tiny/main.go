// Tiny builds three variants of fanout for the fault checker: bin/fanout-shifted, whose wall clock can be moved;
// bin/fanout-tiny, which also has the thresholds in thresholds.txt; and bin/fanout-next, a made-up next release.
// `make tiny` runs it, from the root of the repository.
package main

import (
	_ "embed"
	"errors"
	"fmt"
	"os"

	"github.com/fanoutdb/fanout/test/overlay"
)

//go:embed thresholds.txt
var thresholds string

func main() {
	edits, err := overlay.Tiny(thresholds)
	if err == nil {
		err = errors.Join(overlay.Build("bin/fanout-shifted", ".", overlay.ShiftedClock), overlay.Build("bin/fanout-tiny", ".", edits),
			overlay.Build("bin/fanout-next", ".", overlay.Next))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "test/tiny:", err)
		os.Exit(1)
	}
}
