package samples

import (
	"errors"
	"math"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
)

// A copyReader lets compaction read the copies of a series together, from just the blocks that it works on.
type copyReader struct {
	view   *View
	reader Reader
	own    Reader // of one copy, as it is stored
}

// newCopyReader takes a layout of the blocks, the segments and the spans. The caller closes it.
func newCopyReader(l layout, next ID, turns *Turns) *copyReader {
	files := &viewFiles{sharedLayout: &sharedLayout{layout: l}, next: next, turns: turns}
	c := &copyReader{view: &View{viewState: &viewState{viewFiles: files, floor: math.MinInt64}}}
	c.renew()
	return c
}

// sources is View.sources for a pass over a block. That goes by metric, so each series' labels would be in another sector.
func (c *copyReader) sources() func(ID) pairs.Source {
	value := c.view.index().LabelOfAll(pairs.StoredLabel)
	return func(id ID) pairs.Source { return pairs.ParseSource(value(id)) }
}

// renew bounds the readers' memory.
func (c *copyReader) renew() {
	const mostBytes = 32 << 20
	c.reader, c.own = Reader{}, Reader{}
	account := budget.NewPool("compaction", mostBytes).Open()
	c.reader.ReserveFrom(account)
	c.own.ReserveFrom(account)
}

// forgive returns the error of a read if it is damage. Otherwise the series is so dense that it needs too much memory, and is left as it is.
func (c *copyReader) forgive(err error) error {
	if _, isDamage := errors.AsType[*CorruptError](err); isDamage {
		return err
	}
	c.renew()
	return c.view.lease.Err()
}

func (c *copyReader) close() { _ = c.view.lease.Close() } // a read that failed has said so
