package api

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/upgrade"
)

const (
	// finishTimeout allows for the spread of a setting, and then for a checkpoint on every replica.
	finishTimeout = time.Minute
	// sweepsTimeout is how long an upgrade waits for the sweeps and parcels of HA groups, both before the version rises and after.
	sweepsTimeout = 90 * time.Second
	// finishPoll spaces the surveys while nodes move to a new version.
	finishPoll = 200 * time.Millisecond
)

// Upgrade is the data of /api/v1/upgrade.
type Upgrade struct {
	ClusterVersion version.Cluster `json:"clusterVersion"`
	Finished       bool            `json:"finished"`
	Nodes          upgrade.Survey  `json:"nodes"`
}

func upgradeOf(nodes upgrade.Survey) Upgrade {
	return Upgrade{ClusterVersion: nodes.Version(), Finished: nodes.Finished() == nil, Nodes: nodes}
}

func (s *server) surveyVersions(ctx context.Context) upgrade.Survey {
	return upgrade.Ask(ctx, s.Peers, s.Topology().Nodes)
}

func (s *server) showUpgrade(c *call) error {
	return c.replyWith(upgradeOf(s.surveyVersions(c.Context())))
}

// finishUpgrade raises the cluster's version, and waits until every node has moved to it. It can be repeated after any failure.
func (s *server) finishUpgrade(c *call) error {
	nodes := s.surveyVersions(c.Context())
	if err := nodes.CanFinish(); err != nil {
		return failure.New(failure.Unavailable, "nothing was changed, since %w", err)
	}
	if !nodes.Version().StoresCopies() && nodes.Target().StoresCopies() {
		if err := s.prepareForCopies(c.Context()); err != nil {
			return err
		}
	}
	if nodes.Finished() != nil {
		ctx, cancel := context.WithTimeout(c.Context(), settingsTimeout)
		defer cancel()
		err := s.Admin.RaiseVersion(ctx, s.Query.Watcher, nodes.Target())
		if s.logOutcome(c.Request, err, "a client has finished an upgrade", "clusterVersion", nodes.Target()) != nil {
			return err
		}
	}
	for deadline := time.Now().Add(finishTimeout); nodes.Finished() != nil; nodes = s.surveyVersions(c.Context()) {
		if time.Now().After(deadline) || c.Context().Err() != nil {
			return failure.New(failure.Unavailable, "the cluster's version has been raised, but %w; finish the upgrade again to wait for them", nodes.Finished())
		}
		time.Sleep(finishPoll)
	}
	if !nodes.Version().StoresCopies() {
		return c.replyWith(upgradeOf(nodes))
	}
	if shards := s.awaitSweeps(c.Context()); len(shards) > 0 {
		return failure.New(failure.Unavailable, "the cluster's version has been raised, but shards %v have yet to decide on HA samples from before; finish the upgrade again to wait for them", shards)
	}
	return c.replyWith(upgradeOf(nodes))
}

// prepareForCopies fails unless the stores have the memory for every HA sender's samples. It then lets handovers end, since a series
// would otherwise count beside its successor for minutes. A large group may never be without any, and those end after the upgrade.
func (s *server) prepareForCopies(ctx context.Context) error {
	stores, err := upgrade.AskPairs(ctx, s.Peers, s.Topology().WithRole(topology.Store))
	if err = cmp.Or(err, upgrade.CheckRoom(stores)); err != nil {
		return failure.New(failure.KindOf(err), "nothing was changed, since %v", err)
	}
	s.awaitSweeps(ctx)
	return ctx.Err()
}

// awaitSweeps returns the shards that have had sweeps or parcels of HA groups for all the time that it has waited.
func (s *server) awaitSweeps(ctx context.Context) (shards []int) {
	ctx, cancel := context.WithTimeout(ctx, sweepsTimeout)
	defer cancel()
	for shards = s.Query.HAPending(); len(shards) > 0 && sleep.For(ctx, finishPoll); {
		still := s.Query.HAPending()
		shards = slices.DeleteFunc(shards, func(shard int) bool { return !slices.Contains(still, shard) })
	}
	return shards
}
