package rulefile

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/fsync"
)

// A Shelf keeps the last good text of rules on disk, by name, for a node that starts while the present one is bad or
// out of reach. It writes in the background, so a disk that fails or hangs costs only that. A nil Shelf keeps nothing.
type Shelf struct {
	dir    string
	logger *slog.Logger

	mu      sync.Mutex
	unsaved map[string][]byte // by file; nil removes it
	saving  bool
}

const shelfFormat = 1

// shelfFile matches the files that a shelf writes. Any other in its folder is somebody else's.
var shelfFile = regexp.MustCompile(`^[0-9a-f]{16}\.kept(\.draft)?$`)

// NewShelf returns that in a folder, which need not exist.
func NewShelf(dir string, logger *slog.Logger) *Shelf {
	return &Shelf{dir: dir, logger: logger, unsaved: map[string][]byte{}}
}

func fileFor(name string) string { return fmt.Sprintf("%016x.kept", xxhash.Sum64String(name)) }

func shelfHeader(text []byte) []byte {
	return fmt.Appendf(nil, "%d %016x", shelfFormat, xxhash.Sum64(text))
}

// Get returns nil unless there is a sound text.
func (s *Shelf) Get(name string, readFile func(path string) ([]byte, error)) []byte {
	if s == nil {
		return nil
	}
	all, err := readFile(filepath.Join(s.dir, fileFor(name)))
	if header, text, _ := bytes.Cut(all, []byte("\n")); err == nil && bytes.Equal(header, shelfHeader(text)) {
		return text
	}
	return nil
}

// Put replaces a text, which must not change afterwards.
func (s *Shelf) Put(name string, text []byte) {
	if s != nil {
		s.saveSoon(fileFor(name), text)
	}
}

// keepOnly removes all texts but some, and that of the stored groups.
func (s *Shelf) keepOnly(names []string) {
	if s == nil {
		return
	}
	wanted := map[string]bool{}
	for _, name := range append(slices.Clip(names), AllStored) {
		wanted[fileFor(name)] = true
	}
	files, _ := os.ReadDir(s.dir) // The first text makes the folder.
	for _, file := range files {
		if shelfFile.MatchString(file.Name()) && !wanted[file.Name()] {
			s.saveSoon(file.Name(), nil)
		}
	}
}

func (s *Shelf) saveSoon(file string, text []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unsaved[file] = text; !s.saving {
		s.saving = true
		go s.save()
	}
}

func (s *Shelf) save() {
	for {
		s.mu.Lock()
		unsaved := s.unsaved
		s.unsaved, s.saving = map[string][]byte{}, len(unsaved) > 0
		s.mu.Unlock()
		if len(unsaved) == 0 {
			return
		}
		for file, text := range unsaved {
			if err := s.saveOne(filepath.Join(s.dir, file), text); err != nil {
				s.logger.Warn("cannot keep a copy of the rules on disk", "err", err)
			}
		}
	}
}

func (s *Shelf) saveOne(path string, text []byte) error {
	if len(text) == 0 {
		if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	draft := path + ".draft"
	if err := errors.Join(os.MkdirAll(s.dir, 0o755), os.WriteFile(draft, slices.Concat(shelfHeader(text), []byte("\n"), text), 0o600), fsync.Path(draft)); err != nil {
		_ = os.Remove(path) // No text is better than an outdated one.
		return err
	}
	return os.Rename(draft, path)
}
