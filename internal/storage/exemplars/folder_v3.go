package exemplars

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/fsync"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// Under cluster version 3, a query node saves the exemplars that it holds in a folder. internal/store/shard/FORMAT.md describes the files.

const (
	fileName                                     = "%016x.v1"
	frameHeaderBytes, frameBytes, mostFrameBytes = 12, 64 << 10, 8 << 20
)

// listFolder returns the paths of the files in order, and the number for another.
func listFolder(dir string) (paths []string, next uint64, _ error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil, 0, nil
	}
	for _, entry := range entries {
		var n uint64
		if _, err := fmt.Sscanf(entry.Name(), fileName, &n); err == nil && entry.Name() == fmt.Sprintf(fileName, n) {
			paths, next = append(paths, filepath.Join(dir, entry.Name())), n+1
		}
	}
	return paths, next, err
}

// ReadFolder passes on the exemplars of each file, up to its first bad frame.
func ReadFolder(dir string, add func(Item)) (hasFiles bool, _ error) {
	paths, _, problem := listFolder(dir)
	for _, path := range paths {
		file, err := os.Open(path)
		if err == nil {
			readFile(bufio.NewReader(file), add)
			err = file.Close()
		}
		problem = cmp.Or(problem, err)
	}
	return len(paths) > 0, problem
}

func readFile(file io.Reader, add func(Item)) {
	var spelled [][]byte
	for records := readFrame(file); records != nil; records = readFrame(file) {
		for d := wire.NewDecoder(records); len(d.B) > 0; {
			number := d.Int()
			if number == 0 {
				spelled = append(spelled, samples.AppendKey(nil, d.Labels()))
				number = len(spelled)
			}
			d.Varint() // the stamp
			serial, e := uint32(d.Uvarint()), Exemplar{d.Labels(), d.Varint(), d.Uint64()}
			if d.Err() != nil || number > len(spelled) {
				return
			}
			add(Item{spelled[number-1], serial, e})
		}
	}
}

// readFrame returns nil at the end of a file, or of its sound part.
func readFrame(file io.Reader) []byte {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(file, header[:]); err != nil {
		return nil
	}
	records := make([]byte, min(binary.LittleEndian.Uint32(header[:]), mostFrameBytes))
	if _, err := io.ReadFull(file, records); err != nil || xxhash.Sum64(records) != binary.LittleEndian.Uint64(header[4:]) {
		return nil
	}
	return records
}

// WriteFolder replaces a folder's files by one with a ring's exemplars, or by none if the ring is empty. It
// removes the old files even if it cannot write the new one, so that a full disk stops no purge.
func WriteFolder(dir string, r *Ring) (unwritten, unremoved error) {
	old, next, unremoved := listFolder(dir)
	if r.Bytes() > 0 {
		unwritten = writeFile(filepath.Join(dir, fmt.Sprintf(fileName, next)), r)
	}
	for _, path := range old {
		unremoved = cmp.Or(unremoved, os.Remove(path), fsync.Path(dir))
	}
	_ = os.Remove(dir) // if it is empty
	return unwritten, unremoved
}

func writeFile(path string, r *Ring) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	var e wire.Encoder
	out, numbers := bufio.NewWriter(file), map[*byte]int{} // The writer keeps its first error.
	endFrame := func() {
		_, _ = out.Write(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(nil, uint32(len(e.B))), xxhash.Sum64(e.B)))
		_, _ = out.Write(e.B)
		e.B = e.B[:0]
	}
	for item := range r.All() {
		series := &item.Series[0] // which the items of one series share
		e.Int(numbers[series])
		if numbers[series] == 0 {
			e.Labels(samples.KeyLabels(item.Series))
			numbers[series] = len(numbers) + 1
		}
		e.Varint(math.MaxInt64) // Release 0.3.0 drops an exemplar whose stamp is before its series' creation.
		e.Uvarint(uint64(item.Serial))
		e.Labels(item.Labels)
		e.Varint(item.T)
		e.Uint64(item.Bits)
		if len(e.B) >= frameBytes {
			endFrame()
		}
	}
	endFrame()
	if err = cmp.Or(out.Flush(), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path)) // The node's other files need the room more.
	}
	return nil
}
