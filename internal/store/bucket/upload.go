package bucket

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
	"github.com/fanoutdb/fanout/internal/store/shard"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

const (
	// quietMillis is how long a period must have gone without a backfill before it is uploaded.
	quietMillis = 30_000
	// turnLength is how long a shard's uploads go on before they are listed, and another shard has a turn. Each listing costs a checkpoint.
	turnLength = 15 * time.Second
	// countPeriod is how often a leader looks for days of which half the series have expired.
	countPeriod = 6 * time.Hour
	// A period that fails may leave objects behind each time, so its pauses grow long.
	longestPeriodPause, longestShardPause = time.Hour, 30 * time.Second
	// checkWait bounds another replica's check of one period.
	checkWait = 30 * time.Minute
)

var errTooSoon = errors.New("the checkpoint is too early for those days")

// An uploader works on the shards that the store leads. All that it remembers only spares work.
type uploader struct {
	*Worker
	shards map[int]*ledShard
}

type ledShard struct {
	pause
	periods map[int64]pause
	counted map[int64]time.Time // when each period was last looked at
	began   time.Time
	checker string // the store that made the last check
}

func newUploader(k *Worker) *uploader { return &uploader{k, map[int]*ledShard{}} }

func (u *uploader) look() {
	led := map[int]*ledShard{}
	for _, r := range u.Replicas() {
		if r.Cold() == nil || !leads(r) {
			continue
		}
		s := u.shards[r.ID]
		if s == nil {
			s = &ledShard{periods: map[int64]pause{}, counted: map[int64]time.Time{}, began: time.Now()}
		}
		if led[r.ID] = s; !s.isOver() {
			continue
		}
		if err := u.takeTurn(r, s); err == nil {
			s.pause = pause{}
		} else if leads(r) {
			s.pause = s.longer(longestShardPause)
			u.fail("upload", "cold days stay on the stores for now", err, "shard", r.ID)
		}
	}
	u.shards = led
}

func leads(r *shard.Replica) bool { s := r.Status(); return s.Leader && s.Serving }

// through returns the end of the cold days of a period.
func through(c *shardpb.Cold, start int64) int64 { return min(c.Before, start+samples.PeriodMillis) }

func owesPurge(c *shardpb.Cold, p *shardpb.ColdPeriod) bool {
	return len(p.Days) > 0 && p.AsOf < c.PurgedAt
}

// isOutdated reports whether a period needs a new listing, though that may have the same objects.
func isOutdated(c *shardpb.Cold, p *shardpb.ColdPeriod) bool {
	return owesPurge(c, p) || !shard.IsClean(p) || p.Through < through(c, p.Start) ||
		slices.ContainsFunc(p.Days, func(d *shardpb.ColdDay) bool { return d.Series == 0 })
}

// due returns the periods to work on, the oldest first.
func (s *ledShard) due(r *shard.Replica, c *shardpb.Cold) (periods []*shardpb.ColdPeriod) {
	starts, now := r.Samples().Periods(), r.Status().Now
	for _, p := range c.Periods {
		starts = append(starts, p.Start)
	}
	slices.Sort(starts)
	for _, start := range slices.Compact(starts) {
		switch p := shard.PeriodOf(c, start); {
		case start >= c.Before || start+samples.PeriodMillis <= c.Deleted || !s.periods[start].isOver():
		case !isOutdated(c, p) && time.Since(cmp.Or(s.counted[start], s.began)) < countPeriod:
		case now < p.WrittenStamp+quietMillis && !owesPurge(c, p):
		case awaitsSwap(r, p): // or the days that are listed would be uploaded again
		default:
			periods = append(periods, p)
		}
	}
	return periods
}

// takeTurn uploads and lists some of a shard's periods.
func (u *uploader) takeTurn(r *shard.Replica, s *ledShard) error {
	c, began := r.Cold(), time.Now()
	if c == nil {
		return nil
	}
	if err := save(u.ctx, r, c.MovedAt); err != nil { // Until then, the head may have samples of the days that have become cold.
		return err
	}
	due := s.due(r, c)
	if len(due) == 0 {
		return nil
	}
	if err := u.checkOrMark(u.ctx); err != nil {
		return err
	}
	var err error
	upload := u.turn.begin(r.ID)
	defer u.turn.end()
	contents := r.Samples().Contents()
	var listings []*shardpb.ColdPeriod
	for i := 0; i < len(due) && err == nil && time.Since(began) < turnLength && leads(r); i++ {
		start := due[i].Start
		var listing *shardpb.ColdPeriod
		if listing, err = u.upload(r, s, start, max(c.Fence, c.SurveyedAt, c.PurgedAt, due[i].WrittenAt, due[i].ListedAt)); errors.Is(err, errTooSoon) {
			s.periods[start], err = s.periods[start].longer(longestShardPause), nil
			continue
		} else if err != nil {
			s.periods[start], err = s.periods[start].longer(longestPeriodPause), fmt.Errorf("the days from %s: %w", dateOf(start), err)
			break
		}
		delete(s.periods, start)
		if s.counted[start] = time.Now(); listing != nil {
			listings = append(listings, listing)
		}
	}
	if len(listings) == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(u.ctx, logWait)
	defer cancel()
	return errors.Join(err, r.Offload(ctx, contents, upload, listings))
}

// upload returns a period's new listing once that has been checked, or nil if it needs none.
func (u *uploader) upload(r *shard.Replica, s *ledShard, start int64, index uint64) (*shardpb.ColdPeriod, error) {
	w, err := u.open(u.ctx, r, start, index)
	if err != nil {
		return nil, err
	}
	defer w.close()
	d := &draft{workspace: w, shard: r.ID, files: map[string]*shardpb.Object{}}
	d.listing = &shardpb.ColdPeriod{Start: start, AsOf: w.Applied, Through: through(w.cold, start), Cells: w.old.Cells}
	if d.listing.Through <= start || !w.CanThin(d.listing.Through) && r.Settings().HAHistory != settings.KeepAll {
		return nil, errTooSoon
	}
	if err := d.make(u.ctx); err != nil {
		return nil, err
	}
	if d.hasOldBlocks() && !isOutdated(w.cold, w.old) {
		return nil, nil
	}
	u.turn.add(d.files)
	if err := u.put(u.ctx, d.files); err != nil {
		return nil, err
	}
	return d.listing, u.haveChecked(r, s, d.listing)
}

// haveChecked returns once another replica has read a listing's objects back, and found its own samples in them.
func (u *uploader) haveChecked(r *shard.Replica, s *ledShard, listing *shardpb.ColdPeriod) error {
	others := slices.DeleteFunc(r.Status().Holders.Stores(), func(name string) bool { return name == u.Name })
	if i := slices.Index(others, s.checker); i > 0 {
		others[0], others[i] = others[i], others[0]
	}
	problems := []error{errors.New("no other replica has confirmed the objects")}
	for _, store := range others {
		ctx, cancel := context.WithTimeout(u.ctx, checkWait)
		_, err := u.Call(ctx, store, wire.Marshal(&shardpb.BucketCall{Shard: uint32(r.ID), Check: listing}))
		if cancel(); err == nil {
			s.checker = store
			return nil
		}
		problems = append(problems, fmt.Errorf("%s: %w", store, err))
	}
	return errors.Join(problems...)
}

// A draft is a listing that is being made.
type draft struct {
	*workspace
	shard   int
	listing *shardpb.ColdPeriod
	files   map[string]*shardpb.Object // to upload, by path
}

func (d *draft) hasOldBlocks() bool {
	return slices.EqualFunc(d.listing.Days, d.old.Days, func(a, b *shardpb.ColdDay) bool { return a.Block.Key == b.Block.Key })
}

// make keeps the days that are as they should be, and writes the others. If there are any, it writes the cell files again too.
func (d *draft) make(ctx context.Context) error {
	for day := d.listing.Start; day < d.listing.Through; day += samples.DayMillis {
		listed, err := d.makeDay(ctx, day)
		if err != nil {
			return err
		}
		if listed != nil {
			d.listing.Days = append(d.listing.Days, listed)
		}
	}
	if d.hasOldBlocks() {
		return nil
	}
	var objects []samples.Object
	for _, day := range d.listing.Days {
		objects = append(objects, objectOf(day.Block))
	}
	if err := d.getBlocks(ctx, objects...); err != nil {
		return err
	}
	var blocks []samples.Block
	for _, o := range objects {
		blocks = append(blocks, d.blocks[o.Key])
	}
	files, err := d.Tabulate(ctx, blocks)
	d.listing.Cells = nil
	for i := 0; i < len(files) && err == nil; i++ {
		listed := &shardpb.ColdCells{FirstDay: files[i].FirstDay}
		listed.Cells, listed.Stub, err = d.addWithStub(listed.FirstDay, files[i].File)
		d.listing.Cells = append(d.listing.Cells, listed)
	}
	return err
}

// makeDay returns nil if a day has nothing to keep. An object is written again once it has been backfilled,
// or half of its series have gone, or any has and there is a purge.
func (d *draft) makeDay(ctx context.Context, day int64) (*shardpb.ColdDay, error) {
	all, needed, err := d.Count(day)
	if err != nil || needed == 0 {
		return nil, err
	}
	if old := dayIn(d.old, day); old != nil && d.isJust(old) && 2*needed > int(old.Series) && (needed == all || !owesPurge(d.cold, d.old)) {
		return &shardpb.ColdDay{Day: day, MaxT: old.MaxT, Series: cmp.Or(old.Series, uint32(needed)), Block: old.Block, Stub: old.Stub, Labels: old.Labels}, nil
	}
	stubs, _ := d.Has(day)
	if err := d.getBlocks(ctx, stubs...); err != nil {
		return nil, err
	}
	b, written, err := d.Rewrite(ctx, day)
	if err != nil || !written {
		return nil, err
	}
	listed := &shardpb.ColdDay{Day: day, MaxT: b.MaxT(), Series: uint32(needed)}
	if listed.Block, listed.Stub, err = d.addWithStub(day, b.File); err != nil {
		return nil, err
	}
	d.blocks[listed.Block.Key] = b
	stem, _, _ := strings.Cut(listed.Block.Key[strings.LastIndex(listed.Block.Key, "/")+1:], ".")
	path := d.pathOf(stem + labelsSuffix)
	if err := d.writeLabels(ctx, b, path); err != nil {
		return nil, err
	}
	listed.Labels, err = d.add(day, path)
	return listed, err
}

func dayIn(p *shardpb.ColdPeriod, day int64) *shardpb.ColdDay {
	if i := slices.IndexFunc(p.Days, func(d *shardpb.ColdDay) bool { return d.Day == day }); i >= 0 {
		return p.Days[i]
	}
	return nil
}

// isJust reports whether all that the checkpoint has of a day is the stub of a listed block.
func (w *workspace) isJust(d *shardpb.ColdDay) bool {
	stubs, local := w.Has(d.Day)
	return !local && len(stubs) == 1 && stubs[0] == objectOf(d.Block)
}

// add has a file uploaded.
func (d *draft) add(day int64, path string) (*shardpb.Object, error) {
	o, err := mapped.Describe(path, d.keyOf(d.shard, day, path))
	d.files[path] = &shardpb.Object{Key: o.Key, Size: o.Size, Sum: o.Sum}
	return d.files[path], err
}

func (d *draft) addWithStub(day int64, f *mapped.File) (whole, stub *shardpb.Object, err error) {
	if whole, err = d.add(day, f.Path()); err != nil {
		return nil, nil, err
	}
	path, err := f.WriteStub(d.dir, objectOf(whole))
	if err != nil {
		return nil, nil, err
	}
	stub, err = d.add(day, path)
	return whole, stub, err
}

// lineOf returns a series' line in a file of labels.
func lineOf(id samples.ID, ls labels.Labels) string { return fmt.Sprintln(id, ls) }

func (d *draft) writeLabels(ctx context.Context, b samples.Block, path string) error {
	out, err := os.Create(path)
	if err != nil {
		return err
	}
	buffer := bufio.NewWriter(out)
	packed := gzip.NewWriter(buffer)
	err = d.EachSeries(ctx, b, func(id samples.ID, ls labels.Labels) error {
		_, err := packed.Write([]byte(lineOf(id, ls)))
		return err
	})
	return cmp.Or(err, packed.Close(), buffer.Flush(), out.Close())
}
