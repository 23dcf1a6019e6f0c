package samples

import (
	"cmp"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fanoutdb/fanout/internal/storage/samples/index"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// Contents stands for what a DB holds from an Open, Restore, Reload or Clear to the next.
// Once any read has found damage in them, no other is believed.
type Contents struct{ damage atomic.Pointer[CorruptError] }

// Contents returns the same pointer for as long as the DB has only been written to. Whoever judges
// a DB before reading it compares them afterwards.
func (db *DB) Contents() *Contents { return db.layout.Load().contents }

// Err returns the first damage that was found, or nil.
func (c *Contents) Err() error {
	if err := c.damage.Load(); err != nil {
		return err
	}
	return nil
}

// report notes damage to a file of the DB, and ignores other errors. It tells the owner of the first.
func (db *DB) report(in *Contents, err error) {
	corrupt, ok := errors.AsType[*CorruptError](err)
	if !ok || filepath.Dir(corrupt.Path) != filepath.Clean(db.dir) || !in.damage.CompareAndSwap(nil, corrupt) || in != db.Contents() {
		return
	}
	db.options.Logger.Error("stored samples are corrupt", "err", err)
	db.options.Metrics.CountCorruption()
	if db.options.OnCorrupt != nil {
		go db.options.OnCorrupt(err)
	}
}

// Report takes an error that a read has met. If it is damage to the view's DB, the owner is told.
func (v *View) Report(err error) {
	if err != nil && v.db != nil { // A tableMerger's view has none, and leaves that to its caller.
		v.db.report(v.contents, err)
	}
}

// Verify returns nil unless one of the view's reads has failed, or any read of the same contents has met damage.
func (v *View) Verify() error {
	err := v.lease.Err()
	v.Report(err)
	return cmp.Or(v.contents.Err(), err)
}

// Catch is mapped.Catch, and then Report. The view may be nil.
func (v *View) Catch(wasPanicking bool, err *error) {
	debug.SetPanicOnFault(wasPanicking)
	if cause := recover(); cause != nil {
		*err = mapped.Damage(cause)
	}
	if v != nil {
		v.Report(*err)
	}
}

// Catch is View.Catch for the writer. It sets err to any damage that has been found, by whomever,
// since the writer may have acted on it.
func (db *DB) Catch(wasPanicking bool, err *error) {
	debug.SetPanicOnFault(wasPanicking)
	contents := db.Contents()
	if cause := recover(); cause != nil && contents.Err() == nil { // wrong bytes may lead to any panic
		*err = mapped.Damage(cause)
		db.report(contents, *err)
	}
	if damage := contents.Err(); damage != nil {
		*err = damage
	}
}

// scrubParts is how many flushes it takes to verify every file again: about a day's worth.
const scrubParts = 256

// scrub finds damage to what nobody reads, while the other replicas still have good copies.
func (db *DB) scrub(part uint) {
	v := db.View()
	defer v.Close()
	for _, f := range append(v.spanFile.files(), v.files()...) {
		v.Report(f.VerifyPart(part, scrubParts))
	}
}

const (
	patrolInterval = 4 * time.Second
	patrolBytes    = 1 << 20 // verified at each turn: 20 GiB a day
)

// A patrol goes round the folder by the clock, so that an idle shard is watched too. It opens the files
// by their names, as a restart would: a mapping reads on when its file has been deleted or replaced.
type patrol struct {
	left []string // of this round, from last to first
	part uint     // of the last of those
}

func (db *DB) patrol(p *patrol) {
	db.committing.Lock() // or files might be replaced meanwhile
	defer db.committing.Unlock()
	m := db.durable.Load()
	if db.closed || len(m.files) == 0 || db.Contents().Err() != nil || db.checkNames() != nil {
		return
	}
	if len(p.left) == 0 {
		p.left = append(slices.Clone(m.files), manifestName)
		rand.Shuffle(len(p.left), func(i, j int) { p.left[i], p.left[j] = p.left[j], p.left[i] }) // a round may outlast the process
	}
	for verified := int64(0); verified < patrolBytes && len(p.left) > 0; {
		name, parts := p.left[len(p.left)-1], uint(0)
		if name == manifestName || slices.Contains(m.files, name) {
			f, err := openByName(filepath.Join(db.dir, name))
			if err == nil {
				parts = uint(f.Size()/patrolBytes + 1)
				verified, err = verified+f.Size()/int64(parts), f.VerifyPart(min(p.part, parts-1), parts)
				f.Release()
			}
			db.report(db.Contents(), err)
		}
		if p.part++; p.part >= parts {
			p.left, p.part = p.left[:len(p.left)-1], 0
		}
	}
}

func openByName(path string) (*mapped.File, error) {
	switch filepath.Ext(path) {
	case blockSuffix:
		return mapped.Open(path, blockFormat, blockSections)
	case cellsSuffix:
		return mapped.Open(path, cellsFormat, cellsSections)
	case indexSuffix:
		return mapped.Open(path, index.SegmentFormat, index.SegmentSections)
	case spansSuffix:
		return mapped.Open(path, spansFormat, spansSections)
	}
	return mapped.Open(path, manifestFormat, 1)
}

// checkNames reports damage if the folder lacks a file of the checkpoint. The caller holds db.committing.
func (db *DB) checkNames() error {
	entries, err := os.ReadDir(db.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil // which shows nothing
	}
	names := db.durable.Load().files
	if len(names) > 0 { // or there has been no checkpoint
		names = append(slices.Clone(names), manifestName)
	}
	for _, name := range names {
		if _, found := slices.BinarySearchFunc(entries, name, func(e fs.DirEntry, name string) int { return strings.Compare(e.Name(), name) }); !found {
			err := &CorruptError{Path: filepath.Join(db.dir, name), Reason: "it is missing"}
			db.report(db.Contents(), err)
			return err
		}
	}
	return nil
}
