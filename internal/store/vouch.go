package store

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard"
)

// A vouched replica meets a demand for as long as its samples have those contents. A repair installs older
// ones, and then replays the log. A split leaves fewer series.
type vouched struct {
	id       int
	db       *samples.DB
	contents *samples.Contents
	children int
	pin      uint64
	safeTime int64
	hidden   *retention.Floors
	heir     bool // it was not asked for, but has hashes of a shard that was
}

// childrenOf returns those of a shard's births in which it is the parent. They are the last.
func childrenOf(id int, births []topology.Birth) []topology.Birth {
	if i := slices.IndexFunc(births, func(b topology.Birth) bool { return b.Parent == id }); i >= 0 {
		return births[i:]
	}
	return nil
}

// vouchFor appends the replicas that together have just the hashes that a job asks of a shard, or else none.
//
// That is one replica, unless the shard has split since the job's pin. Its children have the same log up to their births,
// so while they are still on this store, they can all be read at that pin.
func (n *Node) vouchFor(job scatter.Job, s scatter.Shard, all []vouched) ([]vouched, scatter.Miss, error) {
	v, status, err := n.vouch(s, job.Demand)
	switch {
	case err != nil:
		return all, scatter.NoMiss, err
	case v.children < s.Children:
		return all, scatter.OtherRange, fmt.Errorf("%s has yet to split shard %d", n.config.Name, s.ID)
	case !job.Reaches(s.Pin, status.Applied, status.SafeTime):
		return all, scatter.NotReached, fmt.Errorf("%s: %s", n.config.Name, n.progress(status).Shortfall())
	}
	with := append(all, v)
	for unknown := slices.Clip(childrenOf(s.ID, status.Births)[s.Children:]); len(unknown) > 0; unknown = unknown[1:] {
		b := unknown[0]
		child, status, err := n.vouch(scatter.Shard{ID: b.Child, Pin: s.Pin}, job.Demand)
		if err != nil || s.Pin.Index == 0 || s.Pin.Index >= b.Index || !slices.Contains(status.Births, b) {
			return all, scatter.OtherRange, fmt.Errorf("%s has split shard %d since the read began", n.config.Name, s.ID)
		}
		child.heir = true
		with, unknown = append(with, child), append(unknown, childrenOf(b.Child, status.Births)...)
	}
	return with, scatter.NoMiss, nil
}

// vouch returns a shard's replica, and its status, if it meets a demand.
func (n *Node) vouch(s scatter.Shard, demand feed.Demand) (vouched, shard.Status, error) {
	r, err := n.serving(s.ID)
	if err != nil {
		return vouched{}, shard.Status{}, err
	}
	contents := r.Samples().Contents() // first: a replica stops serving before they are replaced
	status := r.Status()
	if p := n.progress(status); !demand.MetBy(p) {
		return vouched{}, status, fmt.Errorf("%s: %s", n.config.Name, p.Shortfall())
	}
	if !s.Allows(status.History) {
		return vouched{}, status, fmt.Errorf("%s has another history of shard %d than the query node has heard of", n.config.Name, s.ID)
	}
	hidden, err := n.retentions.Hidden(demand.Retention, status.Cuts, demand.HiddenBefore)
	if status.DeletedBefore > demand.HiddenBefore {
		err = retention.ErrDeleted
	}
	if err != nil {
		return vouched{}, status, fmt.Errorf("%s: %w", n.config.Name, err)
	}
	return vouched{
		id: s.ID, db: r.Samples(), contents: contents, children: len(childrenOf(s.ID, status.Births)),
		pin: cmp.Or(s.Pin.Index, status.Applied), safeTime: status.SafeTime, hidden: hidden,
	}, status, nil
}

// hasSplit reports whether a replica has split since it was vouched for.
func (v vouched) hasSplit(now shard.Status) bool {
	return len(childrenOf(v.id, now.Births)) > v.children
}
