package importer

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"github.com/fanoutdb/fanout/internal/cli/remoteread"
)

// state is the file that records progress. Its keys are digests of all that
// decides which samples are sent, so an import with other options has its own progress.
type state struct {
	path  string
	mu    sync.Mutex
	saved time.Time

	// Series counts, for each part, the series that the cluster has in full.
	Series map[string]uint64
	// Pivots has the selections that were too large, and Halved the parts that were cut in time for lack of a pivot.
	Pivots map[string]remoteread.Pivot
	Halved map[string]bool
	// Began has the time of the first run of each import, until it is finished.
	Began map[string]int64
	// EmptyUntil has, for each unfinished import from a server, the time before which the server had nothing.
	EmptyUntil map[string]int64
	// LabelsChecked has the folders of Prometheus whose labels have passed checkLiveLabels.
	LabelsChecked map[string]bool
}

// allSeries is the count of a part that is finished.
const allSeries = math.MaxUint64

func digest(values ...any) string {
	sum := sha256.Sum256(fmt.Appendln(nil, values...))
	return fmt.Sprintf("%x", sum[:12])
}

// loadState also finds out whether the file can be written.
func loadState(path string) (*state, error) {
	s := &state{path: path}
	b, err := os.ReadFile(path)
	if err == nil {
		err = s.decode(b)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read the progress in %s: %w; choose another --state", path, err)
	}
	return s, s.save()
}

// decode refuses another program's file, which saving would destroy.
func (s *state) decode(text []byte) error {
	if json.Unmarshal(text, new(map[string]uint64)) == nil {
		return nil // Release 0.1.0 wrote it, and counted in another way.
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	return decoder.Decode(s)
}

// get reads from one of the state's tables.
func get[V any](s *state, table *map[string]V, key string) V {
	s.mu.Lock()
	defer s.mu.Unlock()
	return (*table)[key]
}

// set changes one of the state's tables, where the zero value deletes. It saves the file once a second.
func set[V comparable](s *state, table *map[string]V, key string, value V) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if *table == nil {
		*table = map[string]V{}
	}
	if value == *new(V) {
		delete(*table, key)
	} else {
		(*table)[key] = value
	}
	if time.Since(s.saved) > time.Second {
		_ = s.save() // A failure costs only progress, and the last save reports it.
	}
}

// finish forgets an import. The keys of progress do not say whose they are, so they go with the last unfinished one.
func (s *state) finish(key string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.Began, key)
	if len(s.Began) == 0 {
		s.Series, s.Halved, s.EmptyUntil = nil, nil, nil
	}
}

func (s *state) save() error {
	b, err := json.MarshalIndent(s, "", "  ")
	if err == nil {
		err = renameio.WriteFile(s.path, b, 0o600)
	}
	s.saved = time.Now()
	if err != nil {
		return fmt.Errorf("record progress: %w; choose another --state", err)
	}
	return nil
}
