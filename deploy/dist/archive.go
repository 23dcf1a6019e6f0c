package main

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
)

// A file is one entry of an archive. A folder's path ends in a slash.
type file struct {
	path    string
	mode    int64
	owner   int
	content []byte
}

// tarOf records no times, so that a build can be repeated.
func tarOf(files []file) []byte {
	var out bytes.Buffer
	w := tar.NewWriter(&out)
	for _, f := range files {
		inMemory(w.WriteHeader(&tar.Header{Name: f.path, Mode: f.mode, Uid: f.owner, Gid: f.owner, Size: int64(len(f.content))}))
		_, err := w.Write(f.content)
		inMemory(err)
	}
	inMemory(w.Close())
	return out.Bytes()
}

func gzipped(content []byte) []byte {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	_, err := w.Write(content)
	inMemory(errors.Join(err, w.Close()))
	return out.Bytes()
}

// inMemory takes the error of encoding into memory, which only a bug can cause.
func inMemory(err error) {
	if err != nil {
		panic(err)
	}
}
