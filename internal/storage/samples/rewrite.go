package samples

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// A rewrite copies the samples of some blocks and heads to one new block for each day. It is the work of a flush or a merge.
type rewrite struct {
	blocks   []*block
	heads    []*head              // that are no longer written to
	mint     int64                // earlier samples are left out
	live     *spans               // and so are the series that it lacks, unless it is nil
	retired  *retention.Floors    // and those that it has retired on the last day of the inputs
	segments []*index.SegmentFile // with the series' names
	next     ID                   // is beyond all the series
	pacer    *pacer
	thinning thinning // for blocks of one day, and no heads
}

// write hands the new blocks to files. The caller keeps all the inputs open.
func (db *DB) write(ctx context.Context, job rewrite, files *draft) (blocks []*block, err error) {
	defer catchAnyPanic(&err)
	err = mapped.WithScratch(db.dir, func(scratch *mapped.Scratch) error {
		var lease mapped.Lease
		defer lease.Close()
		var leased []*leasedBlock
		for _, b := range job.blocks {
			if err := b.Verify(); err != nil { // which also reads it ahead
				return err
			}
			leased = append(leased, b.read(&lease))
		}
		w := newBlockWriter(db.dir, scratch)
		defer w.abort()
		w.mainDay, w.mainEntries = job.expect()
		room := db.reserveScratch(int64(w.mainEntries) * scratchEntryBytes)
		defer db.options.Memory.Release(room)
		scratch.Allow(int(room))
		var r Reader
		r.reset(leased, job.heads, job.mint, math.MaxInt64)
		present := seriesIn(leased, job.heads, math.MinInt64, math.MaxInt64, job.next)
		thinner := job.newThinner(present, scratch)
		if thinner != nil {
			defer thinner.close()
			w.thinned = &thinner.times
		}
		segments := readSegments(job.segments, &lease)
		isRetired := retiredIn(w.mainDay, job.retired, segments)
		for id := range job.pacer.over(inBlockOrder(segments, present, db.layout.Load().undo.turns.Load(), job.times())) {
			if job.live != nil && !job.live.alive(id) || isRetired(id) {
				continue
			}
			dropped, err := thinner.drops(id)
			if err != nil {
				return err
			}
			if err := cmp.Or(ctx.Err(), r.copyTo(w, id, dropped)); err != nil {
				return err
			}
		}
		blocks, err = w.finish(files)
		return err
	})
	return blocks, err
}

// reserveScratch reserves memory for the tables of a new file, if it can be spared, and returns how much: all or none.
// Tables in working files cost page faults and writes, and must be made twice to be trusted.
func (db *DB) reserveScratch(bytes int64) int64 {
	if bytes > db.options.HeadBytes()/2 || !db.options.Memory.ReserveOwn(bytes) {
		return 0
	}
	return bytes
}

// scratchEntryBytes is what a block's tables take for each entry while they are made.
const scratchEntryBytes = 42

// times returns those from the first sample of the inputs to the last.
func (job rewrite) times() timeRange {
	times := timeRange{math.MaxInt64, math.MinInt64}
	for _, b := range job.blocks {
		times = times.cover(timeRange{b.minT, b.maxT})
	}
	for _, h := range job.heads {
		times = times.cover(timeRange{h.minT.Load(), h.maxT.Load()})
	}
	return times
}

// expect returns the last day of the inputs, and how many entries its new block is likely to have at most.
func (job rewrite) expect() (day int64, entries int) {
	day = math.MinInt64
	for _, b := range job.blocks {
		day, entries = max(day, b.day), max(entries, b.series)
	}
	for _, h := range job.heads {
		day, entries = max(day, floorTo(h.maxT.Load(), dayMillis)), max(entries, h.used)
	}
	return day, entries + entries/8
}

// claim reports whether the DB has all of some blocks, and no other rewrite has claimed any. If so, the caller may replace
// them, and then calls unclaim. A flush and a merge run at once, and would otherwise both copy the same samples.
func (db *DB) claim(blocks []*block) bool {
	db.claiming.Lock()
	defer db.claiming.Unlock()
	current := db.layout.Load().blocks
	if slices.ContainsFunc(blocks, func(b *block) bool { return b.claimed || !slices.Contains(current, b) }) {
		return false
	}
	for _, b := range blocks {
		b.claimed = true
	}
	return true
}

func (db *DB) unclaim(blocks []*block) {
	db.claiming.Lock()
	defer db.claiming.Unlock()
	for _, b := range blocks {
		b.claimed = false
	}
}
