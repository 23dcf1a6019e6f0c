package api

import (
	"context"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/upgrade"
)

const (
	// finishTimeout allows for the spread of a setting, and then for a checkpoint on every replica.
	finishTimeout = time.Minute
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
	if nodes.Finished() != nil {
		ctx, cancel := context.WithTimeout(c.Context(), settingsTimeout)
		defer cancel()
		if err := s.Admin.RaiseVersion(ctx, s.Query.Watcher, nodes.Target()); err != nil {
			return err
		}
		s.Logger.Info("a client has finished an upgrade", "client", c.RemoteAddr, "clusterVersion", nodes.Target())
	}
	for deadline := time.Now().Add(finishTimeout); nodes.Finished() != nil; nodes = s.surveyVersions(c.Context()) {
		if time.Now().After(deadline) || c.Context().Err() != nil {
			return failure.New(failure.Unavailable, "the cluster's version has been raised, but %w; finish the upgrade again to wait for them", nodes.Finished())
		}
		time.Sleep(finishPoll)
	}
	return c.replyWith(upgradeOf(nodes))
}
