package witness

import (
	"context"
	"fmt"
	"slices"

	"github.com/fanoutdb/fanout/internal/lab/client"
)

// A Copy is all that a cluster held which was restored from a backup.
type Copy struct {
	Began int64 // when the backup did
	Reads []*Read
}

// ReadCopy reads everything from a cluster that was restored from a backup of the witness's.
func (w *Witness) ReadCopy(url string, began int64) error {
	c, restored := client.New(url), Copy{Began: began}
	defer c.Close()
	for k := range kinds {
		r := &Read{Question: everything(k, Now())}
		r.Exchange = exchange("the copy", timeout, func(ctx context.Context) (*client.Reply, error) { return c.Query(ctx, r.Query) })
		if !r.ok() {
			return fmt.Errorf("%s", r)
		}
		restored.Reads = append(restored.Reads, r)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.record.Copies = append(w.record.Copies, restored)
	return nil
}

// checkCopy demands every sample that was acknowledged before the backup began, and none that the cluster lacks.
func (j *judge) checkCopy(c Copy) {
	for _, r := range c.Reads {
		marks := j.decodeSums(r)
		for _, f := range j.byTime[r.Kind] {
			if marks[f.Cell] == f.Mark {
				j.Seen[seenRestored]++
				delete(marks, f.Cell)
			} else if f.acked < c.Began {
				j.Violate(Restorable, "%s, acknowledged at %s, is not in the backup of %s", f.Cell, clock(f.acked), clock(c.Began))
			}
		}
		for cell, mark := range marks {
			j.Violate(Restorable, "%s has the mark %d in the backup of %s, and not in the cluster", cell, mark, clock(c.Began))
		}
	}
}

// lessRollbacks returns the record without what an operator has chosen to give up. The writes of such a
// time are in doubt, and its answers, which may rightly show what is now gone, are not judged.
func (r *Record) lessRollbacks() *Record {
	undone := func(e *Exchange) bool {
		return slices.ContainsFunc(r.Wounds, func(w Wound) bool { return w.Undoes != Span{} && e.Done >= w.Undoes.From && e.Sent <= w.Undoes.To })
	}
	less := *r
	less.Reads = slices.DeleteFunc(slices.Clone(r.Reads), func(read *Read) bool { return undone(&read.Exchange) })
	less.Writes = slices.Clone(r.Writes)
	for i, w := range less.Writes {
		if undone(&w.Exchange) {
			inDoubt := *w
			inDoubt.Reply = client.Reply{Raw: []byte("rolled back")}
			less.Writes[i] = &inDoubt
		}
	}
	return &less
}
