package blocks

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/oklog/ulid/v2"
)

// Blocks returns the blocks that have the raw samples from start until before end, oldest first. They may overlap.
func (s *Survey) Blocks(start, end int64) ([]*Block, error) {
	slices.SortFunc(s.found, func(a, b *Block) int { return cmp.Or(cmp.Compare(a.MinTime, b.MinTime), cmp.Compare(a.ID, b.ID)) })
	var raw, downsampled []*Block
	var deleted int
	for _, b := range s.found {
		switch {
		case b.deleted || b.Compaction.Deletable:
			deleted++
		case b.Version != 1 || b.Thanos.Version > 1:
			return nil, fmt.Errorf("%s has a version of %s that this build does not know", b, metaFile)
		case !b.Overlaps(start, end):
		case b.Thanos.Downsample.Resolution != 0:
			downsampled = append(downsampled, b)
		default:
			raw = append(raw, b)
		}
	}
	chosen := withoutCompacted(raw)
	for _, b := range chosen {
		if err := b.checkFiles(); err != nil {
			return nil, err
		}
	}
	s.noteOnlyDownsampled(downsampled, chosen, start, end)
	s.Logger.Info("found blocks", "toImport", len(chosen), "markedForDeletion", deleted, "downsampled", len(downsampled), "compactedIntoOthers", len(raw)-len(chosen))
	return chosen, nil
}

// checkFiles finds a block that was copied only in part.
func (b *Block) checkFiles() error {
	least := map[string]int64{"index": 1, "chunks/000001": int64(min(b.Stats.NumChunks, 1))}
	for _, f := range b.Thanos.Files {
		if f.Path == "index" || strings.HasPrefix(f.Path, "chunks/") {
			least[f.Path] = max(f.Size, 1)
		}
	}
	for name, size := range least {
		if b.files[name] < size {
			return fmt.Errorf("%s is damaged: its file %s is missing or cut short", b, name)
		}
	}
	return nil
}

// withoutCompacted leaves out the blocks that went into another. They may have samples that were deleted from it.
func withoutCompacted(all []*Block) []*Block {
	madeFrom := map[ulid.ULID][]*Block{}
	for _, b := range all {
		sources := slices.Clone(b.Compaction.Sources)
		for _, rewrite := range b.Thanos.Rewrites {
			sources = append(sources, rewrite.Sources...)
		}
		for _, id := range sources {
			madeFrom[id] = append(madeFrom[id], b)
		}
	}
	hasSourcesOf := func(a, b *Block) bool {
		return !slices.ContainsFunc(b.Compaction.Sources, func(id ulid.ULID) bool { return !slices.Contains(madeFrom[id], a) })
	}
	// One of Mimir's shards or Cortex's partitions names all its sources, but has only some of their series. A shard has a label of its own.
	covers := func(a, b *Block) bool {
		return a.Folder == b.Folder && maps.Equal(a.Thanos.Labels, b.Thanos.Labels) && a.Thanos.Extensions.Partitions.Count <= 1 &&
			a.MinTime <= b.MinTime && a.MaxTime >= b.MaxTime && hasSourcesOf(a, b)
	}
	return slices.DeleteFunc(slices.Clone(all), func(b *Block) bool {
		return len(b.Compaction.Sources) > 0 && slices.ContainsFunc(madeFrom[b.Compaction.Sources[0]], func(other *Block) bool {
			return covers(other, b) && (!covers(b, other) || other.ULID.Compare(b.ULID) > 0)
		})
	})
}

// noteOnlyDownsampled finds the times whose raw blocks have expired.
func (s *Survey) noteOnlyDownsampled(downsampled, raw []*Block, start, end int64) {
	first, last := end, start
	for _, d := range downsampled {
		covered, needed := max(d.MinTime, start), min(d.MaxTime, end)
		for _, b := range raw {
			if b.MinTime <= covered && b.MaxTime > covered && maps.Equal(b.Thanos.Labels, d.Thanos.Labels) {
				covered = b.MaxTime
			}
		}
		if covered < needed {
			first, last = min(first, covered), max(last, needed)
		}
	}
	if first < last {
		s.Gaps = append(s.Gaps, fmt.Sprintf("Some history between %s and %s is only in downsampled blocks, which have no raw samples, and was left out.",
			time.UnixMilli(first).UTC().Format(time.RFC3339), time.UnixMilli(last).UTC().Format(time.RFC3339)))
	}
}
