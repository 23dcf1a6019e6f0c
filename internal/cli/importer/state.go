package importer

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/google/renameio/v2"
)

// state counts, for each block, the series that the cluster has in full. A
// block never changes, and its series come in the order of their labels.
type state struct {
	path   string
	series map[string]uint64
}

func loadState(path string) (*state, error) {
	s := &state{path: path, series: map[string]uint64{}}
	b, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	}
	if err == nil {
		err = json.Unmarshal(b, &s.series)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w; remove it to start again, or choose another --state", path, err)
	}
	return s, nil
}

func (s *state) record(block string, series uint64) error {
	s.series[block] = series
	b, err := json.MarshalIndent(s.series, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(s.path, b, 0o644)
}
