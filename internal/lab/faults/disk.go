package faults

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// mount puts a small disk of its own at dir.
func mount(dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return run("mount", "-t", "tmpfs", "-o", "size=96m", "fanout-lab", dir)
}

func canMount(dir string) error {
	dir = filepath.Join(dir, "trial")
	defer os.Remove(dir)
	if err := mount(dir); err != nil {
		return err
	}
	return run("umount", dir)
}

const ballast = "ballast"

// fill takes all the room that is left on dir's disk.
func fill(dir string) error {
	f, err := os.OpenFile(filepath.Join(dir, ballast), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer f.Close()
	for block := make([]byte, 1<<16); err == nil; {
		_, err = f.Write(block)
	}
	if errors.Is(err, syscall.ENOSPC) {
		return nil
	}
	return err
}

// files lists the files under dir that are not empty, and whose names end in suffix. It leaves out
// copies that were set aside, since harm to those is no fault of the store's disk that it could meet.
func files(dir, suffix string) (paths []string, err error) {
	err = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if path == filepath.Join(dir, "set-aside") {
			return filepath.SkipDir
		}
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 && strings.HasSuffix(path, suffix) {
			paths = append(paths, path)
		}
		return err
	})
	return paths, err
}

func rewrite(path string, edit func([]byte) []byte) error {
	b, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return os.WriteFile(path, edit(b), 0o644)
}

// tear cuts the end off a stopped store's log, and may leave noise in its place.
func tear(dir string, random *rand.Rand) error {
	segments, err := files(dir, ".wal")
	if len(segments) == 0 {
		return errors.Join(err, fmt.Errorf("%s has no log", dir))
	}
	return rewrite(slices.Max(segments), func(b []byte) []byte {
		b = b[:len(b)-1-random.IntN(min(len(b), 1<<(4+random.IntN(14))))]
		for range random.IntN(2) * random.IntN(4096) {
			b = append(b, byte(random.Uint32()))
		}
		return b
	})
}

// flip changes one bit in one of a stopped store's files, and says which.
func flip(dir string, random *rand.Rand) (string, error) {
	suffixes := []string{".wal", ".wal", ".block", ".block", ".block", ".index", ".spans", "manifest", "identity.json"}
	paths, err := files(dir, suffixes[random.IntN(len(suffixes))])
	if err == nil && len(paths) == 0 {
		paths, err = files(dir, ".wal")
	}
	if len(paths) == 0 {
		return "", errors.Join(err, fmt.Errorf("%s has no log", dir))
	}
	path := paths[random.IntN(len(paths))]
	return path, rewrite(path, func(b []byte) []byte {
		b[random.IntN(len(b))] ^= 1 << random.IntN(8)
		return b
	})
}
