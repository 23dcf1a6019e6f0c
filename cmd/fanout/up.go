package main

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/alecthomas/kingpin/v2"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/typed"
	"github.com/fanoutdb/fanout/internal/cli/client"
	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/internal/store"
)

func upCommand(cmd *kingpin.CmdClause) func(context.Context) error { return upBy(cmd, launch.Up) }

func upBy(cmd *kingpin.CmdClause, start func(context.Context, launch.Config) error) func(context.Context) error {
	cfg := launch.Config{Init: store.Init}
	var memory, queryMemory size
	cmd.Flag("dir", "The cluster's folder. A cluster that is already there starts again, with its data.").Required().SetValue(parsed(&cfg.Dir, typed.Path))
	cmd.Flag("stores", "How many stores, and shards, a new cluster has.").PlaceHolder("6").SetValue(count{&cfg.Stores, topology.Replicas})
	cmd.Flag("queries", "How many query nodes run.").PlaceHolder("2").SetValue(count{&cfg.Queries, 1})
	cmd.Flag("listen", "The first query node's address. Port 0 is any free port.").Default("127.0.0.1:9090").SetValue(parsed(&cfg.Listen, typed.ListenAddress))
	cmd.Flag("memory-limit", "The memory of each node.").Default("1GiB").SetValue(&memory)
	cmd.Flag("query-memory-limit", "The memory of each query node, if not --memory-limit.").PlaceHolder("SIZE").SetValue(&queryMemory)
	exposed := &relay{cmd: cmd}
	const evenIfExposed = ", even if --listen is not on loopback. Whoever reaches it can then destroy all data."
	exposed.Flag("enable-settings", "Let clients change the settings"+evenIfExposed).Bool()
	exposed.Flag("enable-backfill", "Let clients change sealed history, even if --listen is not on loopback.").Bool()
	exposed.Flag("enable-topology", "Let clients hand over a topology"+evenIfExposed).Bool()

	var (
		common  commonFlags
		stores  storeFlags
		queries queryFlags
	)
	toAll, toStores, toQueries := &relay{cmd: cmd}, &relay{cmd: cmd}, &relay{cmd: cmd}
	values := addSettingFlags(toStores, "If given, it changes the cluster's setting.")
	stores.add(toStores)
	queries.add(toQueries)
	common.add(toAll)

	return func(ctx context.Context) (err error) {
		for i, pattern := range queries.rules.Files { // A node's argv must work from any folder.
			if queries.rules.Files[i], err = filepath.Abs(pattern); err != nil {
				return err
			}
		}
		if path := &queries.overridesPath; *path != "" {
			if *path, err = filepath.Abs(*path); err == nil {
				_, err = readOverrides(*path, queries.access.HasTenants)
			}
			if err != nil {
				return err
			}
		}
		if err := cmp.Or(checkNewCluster(cfg.Dir, values), stores.bucket.check(values), queries.check()); err != nil {
			return err
		}
		if cfg.Program, err = os.Executable(); err != nil {
			return err
		}
		queryMemory = cmp.Or(queryMemory, memory)
		cfg.Flags = map[topology.Role][]string{
			topology.Store: slices.Concat([]string{"--memory-limit", memory.String()}, toStores.args(), toAll.args()),
			topology.Query: slices.Concat([]string{"--memory-limit", queryMemory.String()}, toQueries.args(), toAll.args()),
		}
		cfg.LocalFlags, cfg.ExposedFlags = []string{"--enable-backfill", "--enable-settings", "--enable-topology"}, exposed.args()
		cfg.Logger, cfg.MarksDir = common.logger(), common.marksDir
		cfg.Configure = func(ctx context.Context, query *launch.Node) error { return configure(ctx, query, values, cfg.Logger) }
		return start(ctx, cfg)
	}
}

// checkNewCluster refuses settings that do not fit the defaults, unless dir holds a cluster with others.
func checkNewCluster(dir string, values settings.Values) error {
	if _, err := os.Stat(filepath.Join(dir, launch.TopologyFile)); err == nil {
		return nil
	}
	return settings.Defaults().With(values).Validate()
}

// configure finishes any upgrade of a cluster that has just started, and changes its settings.
func configure(ctx context.Context, query *launch.Node, values settings.Values, log *slog.Logger) error {
	c := query.AdminClient()
	err := patiently(log, "still finishing the upgrade", func() error { return c.Post(ctx, finishUpgradePath, nil) })
	if status, ok := errors.AsType[*client.StatusError](err); ok && status.Code == http.StatusUnprocessableEntity {
		log.Warn("the upgrade is not finished, so the cluster goes on at the version of the last release", "reason", err)
		err = nil
	}
	if err != nil || len(values) == 0 {
		return err
	}
	return patiently(log, "still changing the cluster's settings", func() error { return c.Patch(ctx, "settings", settingParams(values), nil) })
}

// patiently repeats a request for as long as the cluster is unavailable.
func patiently(log *slog.Logger, warning string, request func() error) error {
	for ; ; time.Sleep(time.Second) {
		err := request()
		if status, ok := errors.AsType[*client.StatusError](err); !ok || status.Code != http.StatusServiceUnavailable {
			return err
		}
		log.Warn(warning, "reason", err)
	}
}

// A relay defines flags on a command, and can repeat those that were given.
type relay struct {
	cmd   *kingpin.CmdClause
	given []*kingpin.FlagClause
}

func (r *relay) Flag(name, help string) *kingpin.FlagClause {
	f := r.cmd.Flag(name, help)
	return f.Action(func(*kingpin.ParseContext) error {
		if !slices.Contains(r.given, f) {
			r.given = append(r.given, f)
		}
		return nil
	})
}

func (r *relay) args() []string {
	var args []string
	for _, f := range r.given {
		m := f.Model()
		switch l, repeated := m.Value.(interface{ texts() []string }); {
		case repeated:
			for _, value := range l.texts() {
				args = append(args, "--"+m.Name, value)
			}
		case !m.IsBoolFlag():
			args = append(args, "--"+m.Name, m.String())
		case m.String() == "true":
			args = append(args, "--"+m.Name)
		}
	}
	return args
}
