package api

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fanoutdb/fanout/internal/base/release"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/replica"
)

// Build is the data of /api/v1/status/buildinfo.
type Build struct {
	Application string `json:"application"`
	// Version is that of the Prometheus whose PromQL and API this is, since
	// clients read it to learn what they may ask.
	Version       string `json:"version"`
	FanoutVersion string `json:"fanoutVersion"`
	Revision      string `json:"revision"`
	Branch        string `json:"branch"`
	BuildUser     string `json:"buildUser"`
	BuildDate     string `json:"buildDate"`
	GoVersion     string `json:"goVersion"`
	// Features tells Grafana, in Mimir's words, that it may edit rules.
	Features map[string]string `json:"features,omitempty"`
}

// ThisBuild describes the running program.
func ThisBuild() Build {
	b := Build{Application: "Fanout", FanoutVersion: release.Version(), GoVersion: runtime.Version()}
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return b
	}
	for _, dep := range info.Deps {
		// Prometheus 3.16.0 is the module v0.316.0.
		if rest, ok := strings.CutPrefix(dep.Version, "v0.3"); ok && dep.Path == "github.com/prometheus/prometheus" {
			b.Version = "3." + strings.TrimPrefix(rest, "0")
		}
	}
	for _, setting := range info.Settings {
		switch setting.Key {
		case "vcs.revision":
			b.Revision = setting.Value
		case "vcs.time":
			b.BuildDate = setting.Value
		}
	}
	return b
}

func (s *server) buildInfo(c *call) error {
	build := ThisBuild()
	if s.EnableRulesAPI {
		build.Features = map[string]string{"ruler_config_api": "true"}
	}
	return c.replyWith(build)
}

func (s *server) runtimeInfo(c *call) error {
	return c.replyWith(map[string]any{
		"startTime":           s.started,
		"serverTime":          s.Now(),
		"reloadConfigSuccess": true,
		"goroutineCount":      runtime.NumGoroutine(),
		"GOMAXPROCS":          runtime.GOMAXPROCS(0),
		"GOMEMLIMIT":          debug.SetMemoryLimit(-1),
	})
}

// ClusterStatus is the data of /api/v1/status/cluster: the cluster as one query node sees it.
type ClusterStatus struct {
	Cluster         string        `json:"cluster"`
	TopologyVersion int           `json:"topologyVersion"`
	Node            string        `json:"node"`
	NodeProblem     string        `json:"nodeProblem,omitempty"` // why that node is not ready
	Shards          int           `json:"shards"`
	Stores          []StoreStatus `json:"stores"`
	Settings        Settings      `json:"settings"`
	// UnbornShards have yet to split off their parents, and are not counted in Shards.
	UnbornShards []int `json:"unbornShards,omitempty"`
	// SilentQueryNodes names the topology's query nodes that this one does not hear.
	SilentQueryNodes []string `json:"silentQueryNodes,omitempty"`
	// PeerProblems says, by query node, why one that it hears could not take its place.
	PeerProblems map[string]string `json:"peerProblems,omitempty"`
	// SealAheadSeconds is how far the highest seal of any shard is past that node's clock, if it is.
	SealAheadSeconds float64 `json:"sealAheadSeconds,omitempty"`
	// AlertProblems says, by query node, why alerts reach no Alertmanager.
	AlertProblems map[string][]string `json:"alertProblems,omitempty"`
}

// StoreStatus is what was last heard from a store.
type StoreStatus struct {
	Name      string          `json:"name"`
	Zone      string          `json:"zone"`
	Reachable bool            `json:"reachable"`
	Replicas  []ReplicaStatus `json:"replicas"`
	// IgnoredFlags describes those of its flags that disagree with the cluster's settings.
	IgnoredFlags []string `json:"ignoredFlags,omitempty"`
	// SetAside has the paths of the copies that it keeps until an operator deletes them.
	SetAside []string `json:"setAside,omitempty"`
}

// ReplicaStatus describes a replica that a store has, or that the topology says it should have.
type ReplicaStatus struct {
	Shard   int  `json:"shard"`
	Serving bool `json:"serving"` // false while it catches up, and while its store is unreachable
	Leader  bool `json:"leader"`
	// History changes with each `restore` or `recover`. It is set while the replica serves.
	History string `json:"history,omitempty"`
	// DeletedAt is when series were last deleted from it, in Unix milliseconds. It is set while the replica serves.
	DeletedAt int64 `json:"deletedAt,omitempty"`
	// LagSeconds is how far its safe time trails the clock, if it has one.
	LagSeconds *float64 `json:"lagSeconds,omitempty"`
	Problem    string   `json:"problem,omitempty"` // in the replica's own words
	// SyncSeconds is how long its store's log has lately taken to sync.
	SyncSeconds float64 `json:"syncSeconds,omitempty"`
	// Stalled says that it leads, and that writes take seconds.
	Stalled bool `json:"stalled,omitempty"`
}

// stalledLag is how far a leader's last entry may trail its clock. An idle one makes two a second.
const stalledLag = 3 * time.Second

// Health sorts shards by the worst that is wrong with them.
type Health struct {
	Lost       []int // no replica serves, so every query fails
	Leaderless []int // writes wait
	Short      []int // a replica is missing, lags or cannot write, and nothing fails
	Moving     []int // more than three stores have it, or should; or it has yet to split off
	Whole      []int
}

// Health judges every shard.
func (c ClusterStatus) Health() Health {
	type tally struct{ holders, serving, sound, leaders, current int }
	shards := make([]tally, c.Shards+len(c.UnbornShards))
	for _, s := range c.Stores {
		for _, r := range s.Replicas {
			t := &shards[r.Shard]
			t.holders++
			if r.Serving {
				t.serving++
			}
			if r.Serving && r.Problem == "" {
				t.sound++
			}
			if r.Leader {
				t.leaders++
			}
			if r.Serving && r.LagSeconds != nil && *r.LagSeconds < stalledLag.Seconds() {
				t.current++
			}
		}
	}
	var h Health
	for shard, t := range shards {
		switch {
		case slices.Contains(c.UnbornShards, shard):
			h.Moving = append(h.Moving, shard)
		case t.serving == 0:
			h.Lost = append(h.Lost, shard)
		case t.leaders == 0 && (t.current == 0 || t.serving >= topology.Replicas): // or else a leader that is out of reach feeds a follower
			h.Leaderless = append(h.Leaderless, shard)
		case t.sound < topology.Replicas:
			h.Short = append(h.Short, shard)
		case t.holders > topology.Replicas:
			h.Moving = append(h.Moving, shard)
		default:
			h.Whole = append(h.Whole, shard)
		}
	}
	return h
}

var shardsMetric = prometheus.NewDesc("fanout_shards", "Shards, by their state as this query node sees it.", []string{"state"}, nil)

func (s *server) collectHealth(metrics chan<- prometheus.Metric) {
	h := s.cluster().Health()
	for state, shards := range map[string][]int{"lost": h.Lost, "leaderless": h.Leaderless, "short": h.Short, "moving": h.Moving, "whole": h.Whole} {
		metrics <- prometheus.MustNewConstMetric(shardsMetric, prometheus.GaugeValue, float64(len(shards)), state)
	}
}

func (s *server) clusterStatus(c *call) error {
	status := s.cluster()
	status.PeerProblems = s.peerProblems(c.Context(), status)
	status.Settings.RetentionNotes = s.retentionNotes(c.tenants)
	if !c.tenants.IsZero() { // These may name other tenants.
		status.AlertProblems, status.Settings.Tenant = nil, ""
	}
	return c.replyWith(status)
}

func (s *server) cluster() ClusterStatus {
	t, layout := s.Topology(), s.Query.Layout()
	status := ClusterStatus{Cluster: t.Cluster, TopologyVersion: t.Version, Node: s.Name, Shards: layout.Len(), Settings: s.settings()}
	for shard := range max(len(t.Shards), layout.Span()) {
		if !layout.Has(shard) {
			status.UnbornShards = append(status.UnbornShards, shard)
		}
	}
	status.SilentQueryNodes = s.Query.SilentQueryNodes()
	status.AlertProblems = s.Rules.DeliveryProblems()
	if err := s.Query.Readiness(); err != nil {
		status.NodeProblem = err.Error()
	}
	for _, heard := range s.Query.Stores() {
		store := storeStatus(heard, t)
		store.Replicas = slices.DeleteFunc(store.Replicas, func(r ReplicaStatus) bool { return !layout.Has(r.Shard) })
		status.Stores = append(status.Stores, store)
		for _, r := range heard.Shards {
			if heard.Reachable && r.Serving {
				status.SealAheadSeconds = max(status.SealAheadSeconds, float64(r.Seal-s.Now().UnixMilli())/1000)
			}
		}
	}
	return status
}

func storeStatus(heard feed.StoreStatus, t *topology.Topology) StoreStatus {
	store := StoreStatus{Name: heard.Name, Zone: heard.Zone, Reachable: heard.Reachable, Replicas: []ReplicaStatus{}, IgnoredFlags: heard.IgnoredFlags, SetAside: heard.SetAside}
	placed := t.ShardsOn(heard.Name)
	for _, r := range heard.Shards {
		if !heard.Reachable && !slices.Contains(placed, r.Shard) {
			continue // a retired store that has stopped would hold its shards for ever
		}
		status := ReplicaStatus{Shard: r.Shard, Serving: r.Serving && heard.Reachable, Leader: r.Leader && heard.Reachable}
		if heard.Reachable {
			status.Problem, status.SyncSeconds = cmp.Or(r.Problem, r.Risk), r.SyncTime.Seconds()
			status.Stalled = r.Leader && (r.SyncTime >= replica.SlowSync || r.Lag > stalledLag.Milliseconds())
		}
		if status.Serving {
			status.History, status.DeletedAt = fmt.Sprintf("%x", r.History), r.DeletedAt
		}
		if r.SafeTime > 0 {
			status.LagSeconds = new(float64(r.Lag+heard.Age.Milliseconds()) / 1000)
		}
		store.Replicas = append(store.Replicas, status)
	}
	for _, shard := range placed {
		if !slices.ContainsFunc(store.Replicas, func(r ReplicaStatus) bool { return r.Shard == shard }) {
			store.Replicas = append(store.Replicas, ReplicaStatus{Shard: shard})
		}
	}
	slices.SortFunc(store.Replicas, func(a, b ReplicaStatus) int { return a.Shard - b.Shard })
	return store
}
