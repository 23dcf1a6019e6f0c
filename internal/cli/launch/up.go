package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// Config describes the cluster that Up runs.
type Config struct {
	Program string // the fanout binary; absolute
	Dir     string
	// Stores and Queries are 0 for what the folder has, or else the default.
	Stores, Queries int
	Listen          string // the first query node's address; port 0 is any free port
	// Flags follow each node's own name, paths and addresses.
	Flags map[topology.Role][]string
	// A query node on loopback also gets LocalFlags. One that other machines can reach gets ExposedFlags, and an admin port.
	LocalFlags, ExposedFlags []string
	Init                     InitFunc
	// MarksDir is where those flags have the nodes keep their marks, or "". Each run begins without any.
	MarksDir string
	// Configure, unless it is nil, is given a query node once all nodes are ready,
	// and before the cluster is published.
	Configure func(context.Context, *Node) error
	Logger    *slog.Logger
}

// Up runs the cluster in cfg.Dir, which it makes if need be, until ctx ends.
// It does not restart a node that dies once the cluster is ready.
func Up(ctx context.Context, cfg Config) error {
	if err := checkListen(cfg.Listen); err != nil {
		return err
	}
	f, err := openOrCreate(cfg)
	if err != nil {
		return err
	}
	defer f.Close()
	published := filepath.Join(f.Path, clusterFile)
	for _, outdated := range []string{published, filepath.Join(f.Path, resizeFolder, requestFile)} {
		if err := os.Remove(outdated); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	ports := NewPorts(f.Path)
	defer ports.Release()
	ports.hold(cfg.Listen)
	c, err := f.prepare(cfg, ports)
	if err != nil {
		return err
	}

	r := &run{cluster: c, log: cfg.Logger}
	defer os.Remove(published) // Only after the last node is gone.
	defer r.stop()
	if err = r.start(ctx); err == nil && cfg.Configure != nil {
		err = cfg.Configure(ctx, c.Role(topology.Query)[0])
	}
	if err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	if err := c.write(f.Path); err != nil {
		return err
	}
	r.log.Info("the cluster is ready", "url", c.Role(topology.Query)[0].URL(), "nodes", published)
	if admin := c.Role(topology.Query)[0].Admin; admin != "" {
		r.log.Info("other machines can reach --listen, so give `fanout settings` the address on loopback", "url", "http://"+admin)
	}
	for i, p := range r.processes {
		go r.watch(ctx, c.Nodes[i], p)
	}
	(&resizer{r, f, cfg, ports}).serve(ctx)
	return nil
}

func checkListen(addr string) error {
	if err := checkFree(addr); err != nil {
		return fmt.Errorf("cannot use --listen %s: %w; choose another host:port, or port 0 for any free one", addr, err)
	}
	return nil
}

func openOrCreate(cfg Config) (*Folder, error) {
	f, err := openFolder(cfg.Dir)
	if errors.Is(err, errNoCluster) {
		return Create(cfg.Dir, cmp.Or(cfg.Stores, defaultStores), cfg.Init)
	}
	if err != nil {
		return nil, err
	}
	if has := len(f.Topology.WithRole(topology.Store)); cfg.Stores != 0 && cfg.Stores != has {
		f.Close()
		return nil, fmt.Errorf("%s holds a cluster of %d stores, not %d: leave out --stores, and then run `fanout resize`; or choose another folder", cfg.Dir, has, cfg.Stores)
	}
	return f, nil
}
