package response

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
)

// hungAfter is far longer than it takes to create a file, or to write to one without a sync.
const hungAfter = 5 * time.Second

var errDiskHangs = failure.New(failure.Unavailable, "this node's disk hangs, and large replies need it: ask another query node, and replace the disk")

// A Disk runs a node's calls to its disk, so that no request waits for one that hangs. Its zero value is ready for use.
type Disk struct {
	hung atomic.Int64 // calls
}

// Err returns an error for as long as some call hangs.
func (d *Disk) Err() error {
	if d.hung.Load() > 0 {
		return errDiskHangs
	}
	return nil
}

// await waits for a call until it hangs, ctx ends or the deadline passes, if that is not zero. The call goes on regardless. None begins while another hangs.
func (d *Disk) await(ctx context.Context, deadline time.Time, call func() error) error {
	if err := d.Err(); err != nil {
		return err
	}
	outcomes := make(chan error, 2)
	hang := time.AfterFunc(hungAfter, func() {
		d.hung.Add(1)
		outcomes <- errDiskHangs
	})
	go func() {
		err := call()
		if !hang.Stop() {
			d.hung.Add(-1)
		}
		outcomes <- err
	}()
	var late <-chan time.Time
	if !deadline.IsZero() {
		const slack = time.Second // for a sound disk, when the answer has come just in time
		late = time.After(max(time.Until(deadline), slack))
	}
	select {
	case err := <-outcomes:
		return err
	case <-ctx.Done():
		return ctx.Err()
	case <-late:
		return context.DeadlineExceeded
	}
}
