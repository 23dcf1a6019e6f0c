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

func (d *Document) saveIn(dataDir string) error { return writeChecked(SavedIn(dataDir), d.text) }

// Saved returns a data folder's copy, or nil if it has none. The node checked its signature before it saved it.
func Saved(dataDir string) (*Document, error) {
	text, err := readChecked(SavedIn(dataDir))
	if text == nil {
		return nil, err
	}
	return open(text, "")
}

// writeChecked replaces a file, whole or not at all.
func writeChecked(path string, text []byte) error {
	contents, dir := fmt.Appendf(nil, "%s\n%s", heading(text), text), filepath.Dir(path)
	if old, _ := os.ReadFile(path); !bytes.Equal(old, contents) {
		if err := renameio.WriteFile(path, contents, 0o644, renameio.WithTempDir(dir)); err != nil {
			return err
		}
	}
	return fsync.Path(dir)
}

// readChecked returns nil if there is no such file.
func readChecked(path string) ([]byte, error) {
	contents, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	first, text, _ := bytes.Cut(contents, []byte("\n"))
	if string(first) != heading(text) {
		return nil, fmt.Errorf("%s fails its checksum", path)
	}
	return text, nil
}
