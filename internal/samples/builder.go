package samples

import (
	"fmt"
	"math"
	"os"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/samples/index"
)

// A Builder writes a DB's folder directly, as compaction would leave it: one
// block a day and one index segment. The files never change, so replicas may
// share them by hard links.
type Builder struct {
	dir    string
	index  index.Builder
	spans  spans
	blocks *blockWriter
	key    []byte
}

// NewBuilder builds in dir, which must be empty or missing.
func NewBuilder(dir string) (*Builder, error) {
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty: remove it, or choose another folder", dir)
	}
	return &Builder{dir: dir, blocks: newBlockWriter(dir)}, os.MkdirAll(dir, 0o755)
}

// Add takes the whole of a series that has not been added before, and keeps
// none of its arguments. Series that are queried together are read fastest if
// they are added together.
func (b *Builder) Add(ls labels.Labels, ts []int64, vs []float64) error {
	if b.key = AppendKey(b.key[:0], ls); !index.ValidKey(b.key) {
		return fmt.Errorf("series %s: %w", ls, ErrBadKey)
	}
	for i := 1; i < len(ts); i++ {
		if ts[i] <= ts[i-1] {
			return fmt.Errorf("series %s: the sample at %d follows the one at %d", ls, ts[i], ts[i-1])
		}
	}
	id := ID(b.index.Len())
	b.index.Add(id, b.key)
	b.spans.create(id)
	if len(ts) > 0 {
		b.spans.include(id, b.spans.get(id), ts[0])
		b.spans.include(id, b.spans.get(id), ts[len(ts)-1])
	}
	b.blocks.addFloats(id, ts, vs)
	for _, d := range b.blocks.days {
		if err := d.Err(); err != nil {
			b.blocks.abort()
			return err
		}
	}
	return nil
}

// Finish completes the folder as checkpoint c.
func (b *Builder) Finish(c Checkpoint) error {
	files := new(draft)
	defer files.close()
	blocks, err := b.blocks.finish(files)
	if err != nil {
		return err
	}
	segments, err := writeSegment(b.dir, &b.index, files)
	if err != nil {
		return err
	}
	spansPath := newPath(b.dir, spansSuffix)
	if err := b.spans.write(spansPath); err != nil {
		return err
	}
	files.paths = nil
	_, err = newManifest(c, math.MinInt64, spansPath, &layout{segments: segments, blocks: blocks}).write(b.dir)
	return err
}
