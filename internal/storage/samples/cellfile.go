package samples

import (
	"fmt"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

var cellsFormat = fmt.Sprintf("fanout cells 1, table %d", chunk.TableVersion)

// The sections of a cell file.
const (
	cellTables = iota
	cellEntries
	cellBases
	cellPages
	cellSources
	cellLineSums
	cellsSections
)

// A cellFile has a table of cells (see chunk.TableEncoder) for each series of some blocks, which are of consecutive
// days. A query that the tables suit reads them in place of the blocks, and leaves those on the disk.
//
// It holds nothing that its blocks lack, and blocks never change. It is dropped in the same commit as any of
// them (see standing), so it cannot fall behind. A sample that comes late is in another block, or in a head.
type cellFile struct {
	*mapped.File
	sources    []string                    // the names of its blocks, by day
	blocks     []*block                    // beside sources
	pageGroups atomic.Pointer[[]pageGroup] // see ranking
}

// A cellEntry leads to one series' table. So a reader knows which pages it will need before it has any.
type cellEntry struct {
	start       uint32 // in tableUnits
	sum         uint32 // see mapped.Sum
	size        uint16 // in tableUnits
	reach       chunk.Reach
	first, last uint16 // its times, in cells from the start of the file's first day, rounded down. See also byTerms
}

// tableUnit is what a table is padded to. Its checksum is slow on any rest.
const tableUnit = 16

// A leasedCells is a cellFile as one reader sees it: see leasedBlock.
type leasedCells struct {
	*cellFile
	use    *mapped.Use
	tables []byte // unverified; in the order of their metrics
	ranking
	entries mapped.Table[cellEntry] // by rank. Every series of the blocks has one, though it may have no table
}

func (f *cellFile) read(u *mapped.Use) leasedCells {
	l, sums := leasedCells{cellFile: f, use: u, tables: f.Section(cellTables)}, f.Section(cellLineSums)
	l.groups = &f.pageGroups
	l.entries = mapped.TableOf[cellEntry](u, cellEntries, &sums)
	l.bases = mapped.TableOf[ID](u, cellBases, &sums)
	l.pages = mapped.TableOf[directoryPage](u, cellPages, &sums)
	return l
}

// unchecked returns an entry's table, which only mapped.Use.CopySummed may read.
func (l *leasedCells) unchecked(e cellEntry) []byte {
	return l.tables[int(e.start)*tableUnit:][:int(e.size)*tableUnit]
}

func (f *cellFile) overlaps(mint, maxt int64) bool {
	return max(f.blocks[0].minT, mint) <= min(f.blocks[len(f.blocks)-1].maxT, maxt)
}

// openCellFile is openBlock for a cell file. Its blocks are nil unless they are among the given ones.
func openCellFile(path string, blocks []*block) (_ *cellFile, err error) {
	file, err := mapped.Open(path, cellsFormat, cellsSections)
	if err != nil {
		return nil, err
	}
	defer func() { idleUnlessFailed(file, err) }()
	for i := cellEntries; i < cellsSections; i++ {
		if err := file.VerifySection(i); err != nil {
			return nil, err
		}
	}
	defer mapped.Catch(debug.SetPanicOnFault(true), &err)
	f, sources := &cellFile{File: file}, make([]byte, len(file.Section(cellSources)))
	mapped.Copy(sources, file, file.Section(cellSources))
	d := wire.NewDecoder(sources)
	for range d.Count() {
		f.sources = append(f.sources, d.String())
	}
	f.blocks = make([]*block, len(f.sources))
	for _, b := range blocks {
		if i := slices.Index(f.sources, mapped.Unstubbed(filepath.Base(b.Path()))); i >= 0 {
			f.blocks[i] = b
		}
	}
	return f, d.Finish()
}

// standing returns those of l's cell files that still have all their blocks.
func (l *layout) standing() []*cellFile {
	gone := func(b *block) bool {
		return b == nil || !slices.Contains(l.blocks[sort.Search(len(l.blocks), func(i int) bool { return l.blocks[i].day >= b.day }):], b)
	}
	return slices.DeleteFunc(slices.Clone(l.cells), func(f *cellFile) bool { return slices.ContainsFunc(f.blocks, gone) })
}

// cellsOf returns the file that has the tables of one of l's blocks, or nil.
func (l *layout) cellsOf(b *block) *cellFile {
	from := sort.Search(len(l.cells), func(i int) bool { return l.cells[i].blocks[0].day >= floorTo(b.day, cellPeriod) })
	for _, f := range l.cells[from:] {
		if f.blocks[0].day > b.day {
			break
		}
		if slices.Contains(f.blocks, b) {
			return f
		}
	}
	return nil
}
