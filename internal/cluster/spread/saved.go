package spread

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
	"github.com/google/renameio/v2"

	"github.com/fanoutdb/fanout/internal/base/fsync"
)

// SavedIn returns the path at which a node keeps the last topology that it was handed.
func SavedIn(dataDir string) string { return filepath.Join(dataDir, "handed-topology.yaml") }

// heading is the first line of a saved copy. Half of a YAML file may be valid, so it has a checksum.
func heading(text []byte) string {
	return fmt.Sprintf("# The node keeps this copy. Do not edit it. Checksum: %016x", xxhash.Sum64(text))
}

// saveIn replaces a data folder's copy, whole or not at all.
func (d *Document) saveIn(dataDir string) error {
	contents := fmt.Appendf(nil, "%s\n%s", heading(d.text), d.text)
	if old, _ := os.ReadFile(SavedIn(dataDir)); !bytes.Equal(old, contents) {
		if err := renameio.WriteFile(SavedIn(dataDir), contents, 0o644, renameio.WithTempDir(dataDir)); err != nil {
			return err
		}
	}
	return fsync.Path(dataDir)
}

// Saved returns a data folder's copy, or nil if it has none. The node checked its signature before it saved it.
func Saved(dataDir string) (*Document, error) {
	contents, err := os.ReadFile(SavedIn(dataDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	first, text, _ := bytes.Cut(contents, []byte("\n"))
	if string(first) != heading(text) {
		return nil, fmt.Errorf("%s fails its checksum", SavedIn(dataDir))
	}
	return open(text, "")
}
