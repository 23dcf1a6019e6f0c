package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/typed"
	"github.com/fanoutdb/fanout/internal/cli/client"
	"github.com/fanoutdb/fanout/internal/cli/remoteread"
)

// A Cluster is where an import goes.
type Cluster struct {
	Send   func(ctx context.Context, body []byte) error // to /api/v1/backfill
	Stored *remoteread.Server
	// Target names the cluster and its shards' histories, in the state file.
	Target string
	// Removals changes whenever the cluster may have given up samples: with a deletion of series, or a change of its settings.
	Removals  string
	Retention time.Duration // the longest that the series may have; 0 if it is not known
	// RetentionsDiffer says that some series may have a shorter one.
	RetentionsDiffer bool
	// SendersLag is how late the samples of an HA sender may still come: the late window, or 0 if no such sender writes.
	SendersLag time.Duration
	// LateWindow is how late those of any sender may.
	LateWindow time.Duration
	// LiveTenant is the one tenant that senders have named, if any has.
	LiveTenant string
	// Tenant is the one that gets the series, in a cluster with tenants.
	Tenant string
	// Relabelling is what the cluster does to the series of that tenant's live senders, or nil.
	Relabelling *Relabelling
	// HAGroups has, for each replica label that the cluster drops from live series, the labels of which they must also have one.
	HAGroups map[string][]string
}

// Connect asks a query node about its cluster.
func Connect(ctx context.Context, c *client.Client) (Cluster, error) {
	cluster := Cluster{Send: c.Backfill, Stored: remoteread.New(*c), HAGroups: map[string][]string{}}
	var flags map[string]string
	var settings api.Settings
	var status api.ClusterStatus
	_, err := c.Get(ctx, "status/cluster", nil, &status)
	if err != nil {
		return cluster, err
	}
	targets, err := targetsOf(status, c)
	if err != nil {
		return cluster, err
	}
	cluster.Target, cluster.Removals = targets[0], removalsOf(status)
	if _, err := c.Get(ctx, "status/flags", nil, &flags); err != nil {
		return cluster, err
	}
	if flags["enable-backfill"] == "false" {
		return cluster, fmt.Errorf("%s takes no history: start that query node with --enable-backfill", c.URL.Redacted())
	}
	replicas, _ := typed.List(typed.LabelName)(flags["ha-replica-label"]) // The node has checked both, and either may be empty.
	groups, _ := typed.List(typed.LabelName)(flags["ha-cluster-label"])
	for i := range min(len(replicas), len(groups)) {
		cluster.HAGroups[replicas[i]] = append(cluster.HAGroups[replicas[i]], groups[i])
	}
	if _, err := c.Get(ctx, "settings", nil, &settings); err != nil {
		return cluster, err
	}
	cluster.LiveTenant, cluster.RetentionsDiffer = settings.Tenant, settings.LongestRetention != settings.ShortestRetention
	if settings.AllTenants == nil && len(settings.Tenants) == 1 { // It has answered as to that tenant, whoever has named it.
		cluster.Tenant = slices.Collect(maps.Keys(settings.Tenants))[0]
	}
	if cluster.Relabelling, err = readRelabelling(ctx, c, cmp.Or(cluster.Tenant, cluster.LiveTenant, tenant.Anonymous)); err != nil {
		return cluster, fmt.Errorf("read the tenant's relabelling: %w", err)
	}
	if cluster.Retention, err = typed.Duration(cmp.Or(settings.LongestRetention, settings.Values["retention"]), 0); err != nil {
		return cluster, errors.New("the query node does not know the cluster's retention yet: run the same command again once `fanout status` succeeds")
	}
	if cluster.LateWindow, err = typed.Duration(settings.Values["late-window"], 0); err != nil {
		return cluster, err
	}
	var pairs []api.HAGroup
	if _, err := c.Get(ctx, "status/ha", nil, &pairs); err != nil {
		return cluster, err
	}
	for _, group := range pairs {
		if slices.ContainsFunc(group.Senders, func(s api.HASender) bool { return s.Role != "silent" }) {
			cluster.SendersLag = cluster.LateWindow
		}
	}
	return cluster, nil
}

// horizon is the time of the oldest sample that the cluster keeps.
func (c Cluster) horizon(now time.Time) int64 {
	if c.Retention == 0 {
		return math.MinInt64
	}
	return now.Add(-c.Retention).UnixMilli()
}

// Targets name a cluster and the history of each shard. A `restore` or a `recover` changes that, and so voids all progress.
// The first name is the present one. A split only adds shards, so those from before any splits are among the rest.
func Targets(ctx context.Context, c *client.Client) ([]string, error) {
	var status api.ClusterStatus
	if _, err := c.Get(ctx, "status/cluster", nil, &status); err != nil {
		return nil, err
	}
	return targetsOf(status, c)
}

func removalsOf(status api.ClusterStatus) string {
	deletions := map[int]int64{}
	for _, store := range status.Stores {
		for _, r := range store.Replicas {
			deletions[r.Shard] = max(deletions[r.Shard], r.DeletedAt)
		}
	}
	return digest(deletions, status.Settings.Version)
}

func targetsOf(status api.ClusterStatus, c *client.Client) (names []string, _ error) {
	histories := make([]string, max(status.Shards, 0))
	for _, store := range status.Stores {
		for _, r := range store.Replicas {
			if r.Serving && r.Shard >= 0 && r.Shard < len(histories) {
				histories[r.Shard] = max(histories[r.Shard], r.History)
			}
		}
	}
	if shard := slices.Index(histories, ""); shard >= 0 {
		return nil, fmt.Errorf("no replica of shard %d is serving: run the same command again once `fanout status` succeeds", shard)
	}
	if name := c.Header.Get(tenant.Header); name != "" { // What one tenant has been sent is no progress of another's.
		status.Cluster += " as " + name
	}
	for shards := len(histories); shards >= 0; shards-- {
		names = append(names, fmt.Sprintf("%s at %016x", status.Cluster, xxhash.Sum64String(strings.Join(histories[:shards], " "))))
	}
	return names, nil
}
