package api

import (
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/snapshot"
	"github.com/fanoutdb/fanout/internal/query"
)

// A BackupPoint is the data of POST /api/v1/backup. Snapshots that reach these
// indexes have every write that was acknowledged before Time, but for those in SetAside.
type BackupPoint struct {
	Cluster string       `json:"cluster"`
	Time    time.Time    `json:"time"`
	Shards  []ShardPoint `json:"shards"` // one for each of the topology's; zero if it has yet to split off
	// Splits make the last of the Shards.
	Splits []topology.Split `json:"splits,omitempty"`
	// SetAside names the parcels of HA samples that were waiting in their deciding shards, in order.
	// What becomes of them may lie beyond the indexes.
	SetAside []uint64 `json:"setAside,omitempty"`
}

// A ShardPoint is one shard's part of a BackupPoint.
type ShardPoint struct {
	Index  uint64   `json:"index"`
	Root   uint64   `json:"root,string"` // the history that `fanout init` began, and from which the shard's descends
	Stores []string `json:"stores"`      // those that answer now
}

// BackupVersionHeader has the newest cluster version that the command which takes a backup knows.
const BackupVersionHeader = "X-Fanout-Cluster-Version"

// checkBackupCommand refuses a command that might leave out of its catalogue what a restore needs. Releases 0.1.0 and 0.2.0
// state no version.
func checkBackupCommand(stated string, cluster version.Cluster) error {
	if known, _ := strconv.Atoi(stated); known < int(cluster) {
		return failure.New(failure.BadData, "this `fanout backup` is older than the cluster, whose version is %d, so its backup might not restore: take backups with the release that the cluster runs", cluster)
	}
	return nil
}

func (s *server) beginBackup(c *call) error {
	return s.read(c, "", func(ctx context.Context) (query.Stats, error) {
		t := s.Topology()
		point := BackupPoint{Cluster: t.Cluster, Time: s.Now().UTC(), Shards: make([]ShardPoint, len(t.Shards)), Splits: t.Splits}
		anybody, _ := tenant.Parse(tenant.Anonymous, "") // It reads no series.
		options := query.Options{Tenants: anybody, Strong: true, Client: c.client, Payer: c.payer}
		read, err := s.Query.Begin(ctx, minTime, point.Time.UnixMilli(), options, c.account) // It fails soon without a quorum, and says why.
		if err == nil {
			point.SetAside, err = s.Ingest.SetAside(ctx)
		}
		if err == nil { // These indexes have what became of each parcel that is not listed.
			read, err = s.Query.Begin(ctx, minTime, point.Time.UnixMilli(), options, c.account)
		}
		if err != nil {
			return query.Stats{}, err
		}
		if err := checkBackupCommand(c.Header.Get(BackupVersionHeader), s.Peers.Version().Get()); err != nil {
			return query.Stats{}, err
		}
		view := s.Query.View() // The pin may have children that were born since the read began.
		for shard := range read.Pin.Layout.All() {
			if shard >= len(t.Shards) || !view.Layout.Has(shard) {
				return query.Stats{}, failure.New(failure.Unavailable, "shard %d has split off, and %s does not have the topology that lists it: try again once it has", shard, s.Name)
			}
			p := ShardPoint{Index: read.Pin.Shards[shard].Index, Root: view.Roots[shard]}
			for _, holder := range view.Shards[shard] {
				if holder.Fit {
					p.Stores = append(p.Stores, holder.Store)
				}
			}
			point.Shards[shard] = p
		}
		return read.Stats(), c.replyWith(point)
	})
}

// relaySnapshot passes one of the calls of package snapshot to a store.
func (s *server) relaySnapshot(c *call) error {
	method, peer := "snapshot/"+c.PathValue("call"), s.Peers.Get(c.Form.Get("store"))
	if peer == nil || !slices.Contains([]string{snapshot.MethodOpen, snapshot.MethodRead, snapshot.MethodClose}, method) {
		return failure.New(failure.BadData, "there is no such store, or no such call")
	}
	if err := c.account.Reserve(snapshot.PieceBytes); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.Context(), s.Timeout)
	defer cancel()
	reply, err := peer.Call(ctx, method, []byte(c.Form.Get("request")))
	if err != nil {
		return err
	}
	c.header.Set("Content-Type", "application/octet-stream")
	_, err = c.body.Write(reply)
	return err
}
