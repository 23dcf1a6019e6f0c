package exporter

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"

	"github.com/fanoutdb/fanout/internal/storage/place"
)

const metaFile = "meta.json"

// A record lies beside the blocks, and says which of them a job has written. No other block is ever removed.
type record struct {
	to   place.Place
	key  string
	Days map[int64]*dayRecord // by the day's number
}

type dayRecord struct {
	// Blocks have every sample of Covers, or had when they were read, unless Sealed.
	Blocks []string
	Covers span
	Sealed bool
	// Spare blocks have been begun or replaced, and go when the day is next finished.
	Spare []string `json:",omitempty"`
}

func keyOf(job string) string {
	return fmt.Sprintf("fanout-export-%.8x.json", sha256.Sum256([]byte(job)))
}

// openRecord takes the names of a job, the present one first. It also finds out whether the place can be written.
func openRecord(ctx context.Context, to place.Place, names []string) (*record, error) {
	r := &record{to: to, key: keyOf(names[0]), Days: map[int64]*dayRecord{}}
	files, err := to.Children(ctx, "")
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, place.ErrBrokenLink) {
		return nil, err
	}
	i := slices.IndexFunc(names, func(name string) bool { return slices.Contains(files, keyOf(name)) })
	if i < 0 {
		return r, r.save(ctx)
	}
	var text bytes.Buffer
	found := keyOf(names[i])
	if err = to.Get(ctx, found, &text); err == nil {
		err = json.Unmarshal(text.Bytes(), r)
	}
	if err != nil {
		return nil, fmt.Errorf("read the progress in %s of %s: %w", found, to, err)
	}
	if err := r.save(ctx); err != nil || found == r.key {
		return r, err
	}
	return r, to.Remove(ctx, found)
}

func (r *record) save(ctx context.Context) error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return r.to.Put(ctx, r.key, bytes.NewReader(text), int64(len(text)))
}

// plan says whether some time of one day is done. If not, it adds the time of the blocks that will be replaced.
func (r *record) plan(wanted span) (_ span, done bool) {
	d := r.Days[dayOf(wanted.Start)]
	if d == nil || d.Covers == (span{}) {
		return wanted, false
	}
	both := span{min(wanted.Start, d.Covers.Start), max(wanted.End, d.Covers.End)}
	return both, both == d.Covers && d.Sealed && len(d.Spare) == 0
}

// An attempt writes one day's blocks. Those of earlier attempts stay until it has finished.
type attempt struct {
	*record
	day    *dayRecord
	covers span
	blocks []string
}

func (r *record) begin(s span) *attempt {
	if r.Days[dayOf(s.Start)] == nil {
		r.Days[dayOf(s.Start)] = new(dayRecord)
	}
	return &attempt{record: r, day: r.Days[dayOf(s.Start)], covers: s}
}

// add copies a block. Its meta.json goes last, since readers skip a folder without one.
func (a *attempt) add(ctx context.Context, b block) error {
	id := b.meta.ULID.String()
	a.day.Spare, a.blocks = append(a.day.Spare, id), append(a.blocks, id)
	if err := a.save(ctx); err != nil {
		return err
	}
	from := place.Folder(b.dir)
	files, err := from.List(ctx, "./")
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(files)) { // chunks/, index, meta.json
		if err := a.put(ctx, id+"/"+name, from.Path(name)); err != nil {
			return err
		}
	}
	return nil
}

// put keeps a file's mode in a folder, since Prometheus may run as another user.
func (r *record) put(ctx context.Context, key, path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err == nil {
		err = r.to.Put(ctx, key, f, info.Size())
	}
	if folder, ok := r.to.(place.Folder); ok && err == nil {
		_ = os.Chmod(folder.Path(key), info.Mode()) // Some file systems have no modes.
	}
	return err
}

func (a *attempt) finish(ctx context.Context, sealed bool) error {
	spare := slices.DeleteFunc(slices.Concat(a.day.Blocks, a.day.Spare), func(id string) bool { return slices.Contains(a.blocks, id) })
	*a.day = dayRecord{Blocks: a.blocks, Covers: a.covers, Sealed: sealed, Spare: spare}
	if err := a.save(ctx); err != nil || len(spare) == 0 {
		return err
	}
	for _, id := range spare {
		if err := a.remove(ctx, id); err != nil {
			return err
		}
	}
	a.day.Spare = nil
	return a.save(ctx)
}

func (r *record) remove(ctx context.Context, id string) error {
	files, err := r.to.List(ctx, id+"/")
	if err != nil {
		return err
	}
	keys := slices.Collect(maps.Keys(files))
	if i := slices.Index(keys, id+"/"+metaFile); i > 0 {
		keys[0], keys[i] = keys[i], keys[0]
	}
	for _, key := range keys {
		if err := r.to.Remove(ctx, key); err != nil {
			return err
		}
	}
	if folder, ok := r.to.(place.Folder); ok { // Prometheus warns of an empty one.
		return os.RemoveAll(folder.Path(id))
	}
	return nil
}
