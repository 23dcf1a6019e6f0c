// Package place keeps files in a folder or an S3 bucket, for history, backups and imports.
//
// A file is stored whole or not at all, and a read that succeeds has given every byte once.
package place

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/fanoutdb/fanout/internal/base/fsync"
	"github.com/fanoutdb/fanout/internal/base/typed"
)

// ErrBrokenLink comes from Children, with all the names. A caller that looks only for certain ones can go on.
var ErrBrokenLink = errors.New("a link leads nowhere")

// A Place keeps files by key.
type Place interface {
	fmt.Stringer
	// At returns the place at a relative path, which may be "..".
	At(path string) Place
	// Put stores a file durably, and whole or not at all.
	Put(ctx context.Context, key string, r io.Reader, size int64) error
	// Get fails with fs.ErrNotExist if there is no such file.
	Get(ctx context.Context, key string, w io.Writer) error
	// GetRange is Get for so many bytes from an offset on, of which the file must have all.
	GetRange(ctx context.Context, key string, offset, size int64, w io.Writer) error
	// List returns the sizes of the files under a prefix that ends in a slash, by key.
	List(ctx context.Context, prefix string) (map[string]int64, error)
	// Children returns the sorted names directly under such a prefix, or under "". Those of folders end in a slash.
	Children(ctx context.Context, prefix string) ([]string, error)
	Remove(ctx context.Context, key string) error
}

// Open opens a folder or a bucket. What at leaves unsaid about a bucket is found where AWS's own tools look.
func Open(ctx context.Context, at typed.Location) (Place, error) {
	if at.Folder != "" {
		return Folder(at.Folder), nil
	}
	return openBucket(ctx, at)
}

// A Folder is a Place on this machine.
type Folder string

func (f Folder) String() string         { return string(f) }
func (f Folder) Path(key string) string { return filepath.Join(string(f), filepath.FromSlash(key)) }

func (f Folder) At(path string) Place { return Folder(f.Path(path)) }

func (f Folder) Put(_ context.Context, key string, r io.Reader, _ int64) error {
	dir := filepath.Dir(f.Path(key))
	if err := fsync.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	out, err := renameio.NewPendingFile(f.Path(key), renameio.WithTempDir(dir))
	if err != nil {
		return err
	}
	defer out.Cleanup()
	if _, err := io.Copy(out, r); err != nil {
		return err
	}
	if err := out.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return fsync.Path(dir)
}

func (f Folder) Get(_ context.Context, key string, w io.Writer) error {
	in, err := os.Open(f.Path(key))
	if err != nil {
		return err
	}
	defer in.Close()
	_, err = io.Copy(w, in)
	return err
}

func (f Folder) GetRange(_ context.Context, key string, offset, size int64, w io.Writer) error {
	in, err := os.Open(f.Path(key))
	if err != nil {
		return err
	}
	defer in.Close()
	if _, err = io.CopyN(w, io.NewSectionReader(in, offset, size), size); err == io.EOF {
		return fmt.Errorf("%s: %w", in.Name(), ErrCutShort)
	}
	return err
}

// ErrCutShort is the error of a GetRange beyond the end of a file.
var ErrCutShort = errors.New("it is shorter than it should be")

func (f Folder) List(_ context.Context, prefix string) (map[string]int64, error) {
	sizes := map[string]int64{}
	return sizes, fs.WalkDir(os.DirFS(string(f)), path.Clean(prefix), func(key string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil && !entry.IsDir() {
			if info, err = os.Stat(f.Path(key)); err == nil {
				sizes[key] = info.Size()
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func (f Folder) Children(_ context.Context, prefix string) (names []string, err error) {
	entries, err := os.ReadDir(f.Path(prefix))
	for _, entry := range entries {
		name, isFolder := entry.Name(), entry.IsDir()
		if entry.Type() == fs.ModeSymlink {
			info, broken := os.Stat(f.Path(prefix + name))
			if broken != nil && err == nil { // It may stand for anything. The folder itself does exist, so this is no fs.ErrNotExist.
				err = fmt.Errorf("%w: %v", ErrBrokenLink, broken)
			}
			isFolder = broken == nil && info.IsDir()
		}
		if isFolder {
			name += "/"
		}
		names = append(names, name)
	}
	return names, err
}

func (f Folder) Remove(_ context.Context, key string) error { return os.Remove(f.Path(key)) }
