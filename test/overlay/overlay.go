// Package overlay lays edits over the source for one build, and leaves it as it is on disk.
//
// An edit that no longer fits the source is an error, so that no build lacks one unawares.
package overlay

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// SharedFolder is the environment variable that names a folder in which test processes share the programs that they build.
const SharedFolder = "FANOUT_TEST_PROGRAMS"

// An Edit replaces the only occurrence of Old in a file.
type Edit struct{ File, Old, New string }

// Write puts edited copies of files under root into dir, and returns the path to give to go's -overlay.
func Write(dir, root string, edits []Edit) (string, error) {
	root, err := filepath.Abs(root)
	if err != nil {
		return "", err
	}
	copies := map[string]string{}
	for _, e := range edits {
		path := filepath.Join(root, e.File)
		from, edited := copies[path]
		if !edited {
			from = path
		}
		source, err := os.ReadFile(from)
		if err != nil {
			return "", err
		}
		if n := strings.Count(string(source), e.Old); n != 1 {
			return "", fmt.Errorf("%s has %q %d times, not once: bring the edit up to date", e.File, e.Old, n)
		}
		copies[path] = filepath.Join(dir, strings.ReplaceAll(e.File, "/", "-"))
		if err := os.WriteFile(copies[path], []byte(strings.Replace(string(source), e.Old, e.New, 1)), 0o600); err != nil {
			return "", err
		}
	}
	text, err := json.Marshal(map[string]any{"Replace": copies})
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, text, 0o600)
}

// Build builds fanout, with edits to the repository at root, into the file out.
func Build(out, root string, edits []Edit, flags ...string) error {
	dir, err := os.MkdirTemp("", "fanout-overlay")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	path, err := Write(dir, root, edits)
	if err != nil {
		return err
	}
	args := slices.Concat([]string{"build", "-overlay", path, "-ldflags=-checklinkname=0", "-o", out}, flags, []string{"github.com/fanoutdb/fanout/cmd/fanout"})
	if output, err := exec.Command("go", args...).CombinedOutput(); err != nil {
		return fmt.Errorf("build %s: %w\n%s", out, err, output)
	}
	return nil
}
