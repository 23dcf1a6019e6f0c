package main

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/alecthomas/kingpin/v2"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
	"github.com/fanoutdb/fanout/internal/lab/usage"
)

// A server is what a command talks to: by default, the cluster that runs in dir.
type server struct {
	dir, topologyFile string
	urls              []string

	cluster *launch.Cluster // nil unless it runs in dir
	shards  int             // zero if not known
	meter   usage.Meter
}

func serverFlags(cmd *kingpin.CmdClause) *server {
	s := &server{}
	s.flags(cmd)
	cmd.GetFlag("dir").Required()
	return s
}

func (s *server) flags(cmd *kingpin.CmdClause) {
	cmd.Flag("dir", "The folder that was seeded. It names the dataset, and notes how far that has been written.").StringVar(&s.dir)
	cmd.Flag("url", "A server that holds that dataset, in place of the cluster running in the folder. May be repeated.").StringsVar(&s.urls)
	cmd.Flag("topology", "The topology file of a cluster on other machines that holds that dataset.").ExistingFileVar(&s.topologyFile)
}

// find fills in the URLs, and what else can be known about the server.
func (s *server) find() (err error) {
	for _, text := range s.urls {
		if u, err := url.Parse(text); err != nil || u.Host == "" || !strings.HasPrefix(u.Scheme, "http") {
			return fmt.Errorf("--url %s: give a server's root, such as http://127.0.0.1:9090", text)
		}
	}
	given := len(s.urls) > 0
	add := func(role topology.Role, url string, probe usage.Probe) {
		s.meter.Add(string(role), probe)
		if role == topology.Query && !given {
			s.urls = append(s.urls, url)
		}
	}
	if s.topologyFile != "" {
		t, err := topology.Load(s.topologyFile)
		if err != nil {
			return err
		}
		for _, n := range t.Nodes {
			add(n.Role, "http://"+n.HTTP, usage.OfURL("http://"+n.HTTP))
		}
		s.shards = len(t.Shards)
		return nil
	}
	if given {
		for _, url := range s.urls {
			add("server", url, usage.OfURL(url))
		}
		return nil
	}
	if s.cluster, err = launch.ReadCluster(s.dir); err != nil {
		return err
	}
	for i := range s.cluster.Nodes {
		n := &s.cluster.Nodes[i] // its PID changes if a cold run starts it anew
		add(n.Role, n.URL(), func(ctx context.Context) (time.Duration, int64, error) { return usage.OfPID(n.PID)(ctx) })
	}
	s.shards = len(s.cluster.Shards)
	return nil
}

// contents is what a server's folder says that it holds.
type contents struct {
	ledger  *ledger.Ledger
	fleet   *dataset.Fleet
	written ledger.Progress
}

func (s *server) open() (held contents, err error) {
	if held.ledger, held.fleet, err = ledger.Open(s.dir); err != nil {
		return held, err
	}
	if held.written, err = held.ledger.Progress(ledger.Whole); err != nil {
		return held, err
	}
	return held, s.find()
}

// settled returns the latest time whose samples any replica that answers must have.
func (held contents) settled() int64 {
	return min(held.written.Acknowledged.Complete(), time.Now().Add(-time.Minute).UnixMilli())
}
