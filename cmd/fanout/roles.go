package main

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/alecthomas/kingpin/v2"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/api/overrides"
	"github.com/fanoutdb/fanout/internal/api/response"
	"github.com/fanoutdb/fanout/internal/api/tenancy"
	"github.com/fanoutdb/fanout/internal/api/web"
	"github.com/fanoutdb/fanout/internal/base/fdtable"
	"github.com/fanoutdb/fanout/internal/base/hugepages"
	"github.com/fanoutdb/fanout/internal/base/load"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/ingest"
	"github.com/fanoutdb/fanout/internal/ingest/metadata"
	"github.com/fanoutdb/fanout/internal/ingest/otlp"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/rules"
	"github.com/fanoutdb/fanout/internal/store"
)

func storeCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	var base nodeFlags
	var f storeFlags
	base.add(cmd)
	f.add(cmd)
	flags := addSettingFlags(cmd, "Only a new cluster takes this from a store; see `fanout settings`.")
	return func(ctx context.Context) error {
		return base.run(ctx, topology.Store, func(n *node) (*service, error) { return f.open(n, flags) })
	}
}

func (f *storeFlags) open(n *node, flags settings.Values) (*service, error) {
	collectAbove(min(int64(n.memory)/16, 256<<20))
	if n.memory >= 512<<20 { // A smaller heap is near its limit, so the runtime would keep breaking huge pages up.
		go hugepages.Keep()
	}
	bucket, err := f.bucket.open()
	if err != nil {
		return nil, err
	}
	s, err := store.Open(store.Config{
		Dir: n.data, Name: n.name, Topology: n.current.Load(), Server: n.rpc, Peers: n.peers, Pool: n.pool,
		HeadBytes: int64(n.memory) / 4, Flags: flags, Now: n.now, Logger: n.log, Registerer: n.registry,
		CatchUpRate: f.catchUpRate, MarksDir: n.marksDir, Bucket: bucket,
	})
	if err != nil {
		return nil, err
	}
	return &service{ready: s.Ready, setTopology: s.SetTopology, close: s.Close}, nil
}

func queryCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	var base nodeFlags
	var f queryFlags
	base.add(cmd)
	f.add(cmd)
	cmd.Flag("enable-backfill", "Let clients change sealed history, through /api/v1/backfill.").BoolVar(&f.backfill)
	cmd.Flag("enable-settings", "Let clients change the cluster's settings, retention among them, and finish an upgrade.").BoolVar(&f.changeSettings)
	cmd.Flag("enable-topology", "Let clients hand a new topology to a cluster without credentials. With credentials, its signature is what lets them.").BoolVar(&base.enableTopology)
	cmd.Flag("admin-listen", "A second HTTP address, on loopback, at which the settings can be changed, and an upgrade finished, without --enable-settings.").PlaceHolder("[HOST]:PORT").SetValue(optional(&base.adminListen, loopbackAddress))
	return func(ctx context.Context) error {
		if err := f.check(); err != nil {
			return err
		}
		if base.users.HasTenants = f.access.HasTenants; len(base.users.Bindings) > 0 && !f.access.HasTenants {
			return errors.New("--tenant-users needs --tenants, without which every user sees the same series")
		}
		if f.rules.ExternalURL != nil {
			base.externalPath = f.rules.ExternalURL.Path
		}
		flags := map[string]string{}
		for _, flag := range cmd.Model().Flags {
			flags[flag.Name] = flag.String()
		}
		return base.run(ctx, topology.Query, func(n *node) (*service, error) { return f.open(n, flags) })
	}
}

func (f *queryFlags) open(n *node, flags map[string]string) (*service, error) {
	collectAbove(min(int64(n.memory)/3, 1<<30))
	go fdtable.Grow()
	n.pool.Limits, f.access.Users = f.limits, n.users
	if err := query.ResumeVersion(n.data, n.peers.Version()); err != nil {
		return nil, err
	}
	memoryPath := filepath.Join(n.data, feed.MemoryFile)
	var started atomic.Pointer[query.Node] // The file is read first, so that nothing is served without it.
	overridden, err := overrides.Open(overrides.Config{
		Path: f.overridesPath, CopyPath: filepath.Join(n.data, "overrides.yaml"), HasTenants: f.access.HasTenants, Bytes: int64(n.memory) / 32, Logger: n.log,
		Settings: func() settings.Settings {
			if reads := started.Load(); reads != nil {
				return reads.Settings()
			}
			return settings.Settings{}
		},
	})
	if err != nil {
		return nil, err
	}
	n.registry.MustRegister(prometheus.CollectorFunc(overridden.Collect))
	n.rpc.Handle(overrides.MethodStatement, overridden.ServeStatement)
	disk := new(response.Disk)
	reads := query.New(query.Config{
		Name: n.name, Topology: n.current.Load(), Peers: n.peers, Server: n.rpc, Pool: n.pool, CacheBytes: int64(n.memory) / 4,
		MemoryPath: memoryPath, Plan: f.plan, Timeout: f.timeout, Now: n.now, Registerer: n.registry,
		ShortOfCores: load.ShortOfCores, Disk: disk.Err, HasTenants: f.access.HasTenants, Budgets: overridden.Budgets,
	})
	started.Store(reads)
	if err := reads.MemoryError(); err != nil {
		reads.Close()
		return nil, err
	}
	if n.marksDir != "" {
		reads.KeepReceipts(n.marksDir, memoryPath)
	}
	described := metadata.Open(metadata.Config{
		Name: n.name, File: filepath.Join(n.data, "metadata.json"), Bytes: min(int64(n.memory)/128, 32<<20),
		Topology: n.current.Load, Peers: n.peers, Server: n.rpc, Pool: n.pool, Logger: n.log,
		Now: func() time.Time { earlier, _ := reads.Clocks(); return earlier },
	})
	traced := ingest.HeldExemplarsConfig{
		Dir: filepath.Join(n.data, "exemplars"), Bytes: min(int64(n.memory)/32, 512<<20),
		Watcher: reads.Watcher, QueryNodes: func() int { return len(n.current.Load().WithRole(topology.Query)) },
	}
	var tenants *tenancy.Directory
	var senders ingest.Tenants
	if f.access.HasTenants {
		tenants = tenancy.Open(reads, n.now, n.registry)
		senders = tenants
		overridden.OnChange(func(o *overrides.Overrides) { tenants.SetOverrides(o.Limits()) })
		n.rpc.Handle(tenancy.MethodSpent, tenants.ServeSpent)
	}
	writes := ingest.New(ingest.Config{
		Name: n.name, Topology: n.current.Load, Server: n.rpc, CoreWaits: load.CoreWaits, Starved: reads.GiveWay, AwaitVersion: reads.AwaitVersion, Settings: reads.Watcher.Settings,
		Splits: reads, Holders: reads.Holders, Pending: reads.HAPending, Histories: reads, Seal: reads, Tenants: senders, Relabeller: overridden.Relabeller, Peers: n.peers, Pool: n.pool, HA: f.ha, HASites: f.haSites, Metadata: described, Exemplars: traced,
		OTLP: otlp.Options{Naming: &f.otlp.OTLPConfig, StrategyChosen: f.otlp.strategyChosen, Lookback: f.plan.Lookback}, TurnedAway: n.turnedAway, Logger: n.log, Registerer: n.registry,
	})
	if f.rules.ExternalURL == nil {
		self, _ := n.current.Load().Node(n.name)
		f.rules.ExternalURL = &url.URL{Scheme: n.gate.Scheme(), Host: self.HTTP}
	}
	sole := f.access.SingleTenant
	if sole == api.FirstTenant {
		sole = ""
	}
	ruler, err := rules.Start(rules.Config{
		Options: f.rules, HasTenants: f.access.HasTenants, SoleTenant: sole, Name: n.name, Dir: filepath.Join(n.data, "alerts"), Topology: n.current.Load, Peers: n.peers, Server: n.rpc, Query: reads, Ingest: writes, Admin: writes.Admin(),
		Parser: f.plan.Features.Parser(), Pool: n.pool, Timeout: f.timeout, Logger: n.log, Registerer: n.registry,
	})
	if err != nil {
		return nil, err
	}
	running, stopChores := context.WithCancel(context.Background())
	var chores sync.WaitGroup
	chores.Go(func() {
		reads.PersistCache(running, filepath.Join(n.data, "cache"), api.ThisBuild().FanoutVersion, n.log)
	})
	chores.Go(func() { writes.Admin().KeepVersion(running, reads.Watcher, n.current.Load) })
	chores.Go(func() { writes.Admin().KeepCutting(running, reads.Watcher) })
	chores.Go(func() {
		overridden.Follow(running, reads, func(ctx context.Context, wish settings.Wish) error {
			return writes.Admin().Grant(ctx, reads.Watcher, wish)
		})
	})
	if tenants != nil {
		chores.Go(func() { tenants.CountSeries(running) })
	}
	mux := api.New(api.Config{
		Name: n.name, Topology: n.current.Load, Peers: n.peers, Server: n.rpc, Query: reads, Ingest: writes, Admin: writes.Admin(), Rules: ruler, Metadata: described,
		Parser: f.plan.Features.Parser(), Pool: n.pool, Tenants: tenants, Overrides: overridden,
		Keeper: n.keeper, EnableTopology: n.enableTopology,
		SpoolDir: n.data, SpoolDisk: disk, SpoolLimit: int64(f.spoolLimit), Timeout: f.timeout, SlowQuery: f.slow, ClientHeader: f.clientHeader,
		EnableBackfill: f.backfill, EnableCancel: f.cancel, EnableRulesAPI: f.rulesAPI, EnableAdminAPI: f.adminAPI, EnableSettings: f.changeSettings, Flags: flags,
		Lookback: f.plan.Lookback, Access: f.access.Access, ChecksClients: n.gate.ChecksClients, TurnedAway: n.turnedAway, Now: n.now, Logger: n.log, Registerer: n.registry,
	})
	web.Register(mux)
	return &service{
		mux:      mux,
		ready:    func() error { return cmp.Or(reads.Readiness(), overridden.Ready()) },
		holdSeal: reads.TurnedAway,
		setTopology: func(t *topology.Topology) error {
			reads.SetTopology(t)
			return nil
		},
		close: func() error {
			stopChores()
			ruler.Close()
			writes.Close()
			described.Close()
			if tenants != nil {
				tenants.Close()
			}
			reads.Close()
			chores.Wait() // The folder's lock goes next.
			return nil
		},
	}, nil
}
