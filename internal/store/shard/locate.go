package shard

import (
	"context"
	"runtime/debug"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// Locate says which of some series have kin on the shard. It first commits the question's rows and epoch, if they are news.
// It needs no read index: what a fence has once shut out stays out, and a sender who is told of kin that have gone is turned back.
func (r *Replica) Locate(ctx context.Context, q *write.LocateQuestion) (*write.LocateAnswer, error) {
	if q.Vouch {
		return r.vouch(ctx, q)
	}
	if len(q.Digests) > 0 {
		present, err := r.machine.hasSeries(q.Digests)
		return &write.LocateAnswer{Present: present}, r.unavailableIfDamaged(err)
	}
	p := &write.Placement{Epoch: q.Epoch}
	for _, sought := range q.Keys {
		p.Rows = append(p.Rows, sought.Row)
	}
	if err := r.raiseFence(ctx, p); err != nil {
		return nil, err
	}
	answer, err := r.machine.locate(q)
	if err == nil && slices.Contains(answer.Present, false) {
		answer.Provisional = r.awaitTold(ctx) != nil
	}
	return answer, r.unavailableIfDamaged(err)
}

// vouch answers for some digests. A series that begins on another of its candidates has first raised this shard's fence.
func (r *Replica) vouch(ctx context.Context, q *write.LocateQuestion) (*write.LocateAnswer, error) {
	if _, err := r.ReadIndex(ctx); err != nil {
		return nil, err
	}
	if ahead := r.machine.fence.beyond(q); ahead != nil {
		return &write.LocateAnswer{Fence: ahead}, nil
	}
	if r.machine.shown.Load().closed {
		return nil, failure.New(failure.Unavailable, "shard %d: %w", r.ID, errCatchingUp)
	}
	present, err := r.machine.hasSeries(q.Digests)
	return &write.LocateAnswer{Present: present}, r.unavailableIfDamaged(err)
}

// beyond returns nil unless the fence has a later epoch than the asker, or a longer row.
func (f *fence) beyond(q *write.LocateQuestion) *write.Fence {
	f.mu.RLock()
	defer f.mu.RUnlock()
	ahead := &write.Fence{Epoch: f.epoch}
	for _, sought := range q.Keys {
		if own := f.rows[placement.IDOf(sought.Row.GetId())]; q.Epoch == f.epoch && own.Generations() > len(sought.Row.GetWindows()) {
			ahead.Rows = append(ahead.Rows, own.Proto())
		}
	}
	if q.Epoch >= f.epoch && ahead.Rows == nil {
		return nil
	}
	return ahead
}

// hasSeries answers for digests that are end to end.
func (m *Machine) hasSeries(digests []byte) (present []bool, err error) {
	const size = len(samples.Digest{})
	if len(digests)%size != 0 {
		return nil, failure.New(failure.BadData, "shard %d: a digest is cut short", m.config.Shard)
	}
	view, err := m.wholeView()
	if err != nil {
		return nil, err
	}
	defer view.Close()
	defer view.Catch(debug.SetPanicOnFault(true), &err)
	for digest := range slices.Chunk(digests, size) {
		_, has := view.Lookup((*samples.Digest)(digest))
		present = append(present, has)
	}
	return present, view.Verify()
}

// raiseFence returns once the replica has adopted what it can of some terms.
func (r *Replica) raiseFence(ctx context.Context, p *write.Placement) error {
	m := r.machine
	t, err := termsOf(p)
	if err != nil {
		return failure.New(failure.BadData, "shard %d: %w", r.ID, err)
	}
	if err := r.checkV4(); err != nil {
		return err
	}
	m.fence.mu.RLock()
	lacks := m.fence.lacks(t.epoch, t.rows)
	m.fence.mu.RUnlock()
	if lacks {
		_, err = r.propose(ctx, m.tickWith(p))
	}
	return err
}

// tickWith returns an entry with no records, which has the fence adopt some terms.
func (m *Machine) tickWith(p *write.Placement) []byte {
	var e wire.Encoder
	m.header(write.Origin{Placement: p}).encode(&e)
	return e.B
}

// checkV4 fails until the shard's log may have rows, pulses and exemplars.
func (r *Replica) checkV4() error {
	if r.machine.Version() < version.V4 {
		return failure.New(failure.Unavailable, "shard %d has yet to move to cluster version %d", r.ID, version.V4)
	}
	return nil
}

func (r *Replica) unavailableIfDamaged(err error) error {
	if isCorrupt(err) || err == errReplaced {
		return failure.New(failure.Unavailable, "shard %d: %w", r.ID, err)
	}
	return err
}

// locate answers a question whose rows are valid.
func (m *Machine) locate(q *write.LocateQuestion) (*write.LocateAnswer, error) {
	if ahead := m.fence.aheadOf(q); ahead != nil {
		return &write.LocateAnswer{Fence: ahead}, nil
	}
	if m.shown.Load().stage != Settled { // The question itself may have told it of rows.
		return nil, failure.New(failure.Unavailable, "shard %d: %w", m.config.Shard, errCatchingUp)
	}
	present, err := m.findKin(q.Keys)
	return &write.LocateAnswer{Present: present, Stamp: m.shown.Load().stamp, DeletedAt: m.lastDeletion.Load().stamp}, err
}

// aheadOf returns nil if the asker agrees with the fence.
func (f *fence) aheadOf(q *write.LocateQuestion) *write.Fence {
	f.mu.RLock()
	defer f.mu.RUnlock()
	ahead, agrees := &write.Fence{Epoch: f.epoch}, q.Epoch == f.epoch
	for _, sought := range q.Keys {
		row, _ := placement.RowOf(sought.Row)
		agrees = agrees && f.agrees(q.Epoch, row.ID, row)
		f.tell(ahead, row.ID, row)
	}
	if agrees {
		return nil
	}
	return ahead
}

// findKin says of each hash whether the shard has a series or a grave with it.
func (m *Machine) findKin(keys []*write.Sought) (present []bool, err error) {
	view, err := m.wholeView() // before the graves are read, since a deletion digs those first
	if err != nil {
		return nil, err
	}
	defer view.Close()
	defer view.Catch(debug.SetPanicOnFault(true), &err)
	unnamed := findWithoutJobs(view, keys)
	for _, sought := range keys {
		key, hashes := placement.IDOf(sought.Row.GetId()), hashesOf(sought.Hashes)
		kin := view.FindKin(key, string(sought.Job), hashes)
		m.fence.mu.RLock()
		for _, hash := range hashes {
			_, has := kin[hash]
			present = append(present, has || unnamed[family{key, hash}] || m.fence.hasGrave(key, hash))
		}
		m.fence.mu.RUnlock()
	}
	return present, view.Verify()
}

// findWithoutJobs looks at every series, if some asker knows only the ID of a key. That is so of a grave.
func findWithoutJobs(view *samples.View, keys []*write.Sought) (found map[family]bool) {
	found, sought := map[family]bool{}, map[topology.Hash]bool{}
	for _, s := range keys {
		for i := 0; len(s.Job) == 0 && i < len(s.Hashes); i++ {
			sought[topology.Hash(s.Hashes[i])] = true
		}
	}
	if len(sought) > 0 {
		keyOf := view.PlacementKeys()
		for id, hash := range view.Hashes(0) {
			if sought[hash] {
				found[family{keyOf(id).ID(), hash}] = true
			}
		}
	}
	return found
}

// wholeView is indexView for a caller that goes by which series are missing.
func (m *Machine) wholeView() (*samples.View, error) {
	next, view := m.shownIDs.Load().next, m.indexView()
	if view.Generation().Next < next {
		view.Close()
		return nil, errReplaced
	}
	return view, nil
}
