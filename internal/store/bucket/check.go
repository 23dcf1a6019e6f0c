package bucket

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/gzip"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
	"github.com/fanoutdb/fanout/internal/store/shard"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// check fails unless a listing has just the samples and the labels that the replica has of its days. It reads back each object that is new.
func (k *Worker) check(ctx context.Context, r *shard.Replica, listing *shardpb.ColdPeriod) error {
	select {
	case k.checking <- struct{}{}:
		defer func() { <-k.checking }()
	case <-ctx.Done():
		return ctx.Err()
	}
	w, err := k.open(ctx, r, listing.Start, listing.AsOf)
	if err != nil {
		return err
	}
	defer w.close()
	var days []int64
	var blocks, others []samples.Object
	for day := listing.Start; day < listing.Through; day += samples.DayMillis {
		listed := dayIn(listing, day)
		if _, needed, err := w.Count(day); err != nil {
			return err
		} else if listed == nil && needed == 0 || listed != nil && w.isJust(listed) {
			continue
		}
		stubs, _ := w.Has(day)
		if days, blocks = append(days, day), append(blocks, stubs...); listed != nil {
			blocks, others = append(blocks, objectOf(listed.Block)), append(others, objectOf(listed.Stub), objectOf(listed.Labels))
		}
	}
	cells := slices.DeleteFunc(slices.Clone(listing.Cells), func(f *shardpb.ColdCells) bool {
		return slices.ContainsFunc(w.old.Cells, func(old *shardpb.ColdCells) bool { return old.Cells.Key == f.Cells.Key })
	})
	for _, f := range cells {
		others = append(others, objectOf(f.Cells), objectOf(f.Stub))
	}
	if err := w.get(ctx, others...); err != nil {
		return err
	}
	if err := w.getBlocks(ctx, blocks...); err != nil {
		return err
	}
	if err := k.checkMarker(ctx); err != nil { // The volume may have gone since the leader looked.
		return err
	}
	for _, day := range days {
		if err := w.checkDay(ctx, day, dayIn(listing, day)); err != nil {
			return fmt.Errorf("%s: %w", dateOf(day), err)
		}
	}
	for _, f := range cells {
		if err := w.checkStub(f.Cells, f.Stub); err != nil {
			return err
		}
	}
	return nil
}

// checkDay takes nil for a day that is to have no samples.
func (w *workspace) checkDay(ctx context.Context, day int64, listed *shardpb.ColdDay) error {
	if listed == nil {
		return w.Compare(ctx, day)
	}
	b := w.blocks[listed.Block.Key]
	if b.MaxT() != listed.MaxT {
		return samples.ErrDiffers
	}
	if err := w.Compare(ctx, day, b); err != nil {
		return err
	}
	if err := w.checkLabels(ctx, b, listed.Labels); err != nil {
		return err
	}
	return w.checkStub(listed.Block, listed.Stub)
}

// checkStub makes the stub of a downloaded object, which verifies all of that, and compares it with the listed one.
func (w *workspace) checkStub(whole, stub *shardpb.Object) error {
	path, err := samples.WriteStubOf(w.pathOf(whole.Key), w.dir, objectOf(whole))
	if err != nil {
		return err
	}
	if own, err := mapped.Describe(path, mapped.StubName(whole.Key)); err != nil || own == objectOf(stub) {
		return err
	}
	return fmt.Errorf("%s is not the stub of its object", stub.Key)
}

// checkLabels lets a file have more series than the replica, which may have forgotten some since.
func (w *workspace) checkLabels(ctx context.Context, b samples.Block, file *shardpb.Object) error {
	in, err := os.Open(w.pathOf(file.Key))
	if err != nil {
		return err
	}
	defer in.Close()
	unpacked, err := gzip.NewReader(in)
	var hashes []uint64
	for lines := bufio.NewReader(unpacked); err == nil; {
		var line string
		line, err = lines.ReadString('\n')
		hashes = append(hashes, xxhash.Sum64String(line))
	}
	if !errors.Is(err, io.EOF) {
		return fmt.Errorf("%s: %w", file.Key, err)
	}
	slices.Sort(hashes)
	return w.EachSeries(ctx, b, func(id samples.ID, ls labels.Labels) error {
		if _, found := slices.BinarySearch(hashes, xxhash.Sum64String(lineOf(id, ls))); !found {
			return fmt.Errorf("%s lacks the labels of series %d", file.Key, id)
		}
		return nil
	})
}
