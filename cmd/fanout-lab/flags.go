package main

import (
	"fmt"
	"math"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kingpin/v2"

	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/usage"
	"github.com/fanoutdb/fanout/internal/launch"
	"github.com/fanoutdb/fanout/internal/topology"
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
	cmd.Flag("dir", "The folder that was seeded. It names the dataset, and notes how far that has been written.").Required().StringVar(&s.dir)
	cmd.Flag("url", "A server that holds that dataset, in place of the cluster running in the folder. May be repeated.").StringsVar(&s.urls)
	cmd.Flag("topology", "The topology file of a cluster on other machines that holds that dataset.").ExistingFileVar(&s.topologyFile)
	return s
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
	for _, n := range s.cluster.Nodes {
		add(topology.Role(n.Role), n.URL(), usage.OfPID(n.PID))
	}
	s.shards = len(s.cluster.Shards)
	return nil
}

// fleetFlags name a new dataset.
type fleetFlags struct {
	spec                  dataset.Spec
	history, shortHistory time.Duration
}

func newFleetFlags(cmd *kingpin.CmdClause, history string) *fleetFlags {
	f := &fleetFlags{}
	cmd.Flag("dataset", "The fleet's size: small has 80,000 series, medium a million, and standin 20 million.").Default("small").EnumVar(&f.spec.Size, dataset.Sizes...)
	cmd.Flag("seed", "What the fleet is drawn from.").Default("1").Uint64Var(&f.spec.Seed)
	cmd.Flag("history", "How far back the long families go.").Default(history).DurationVar(&f.history)
	cmd.Flag("short-history", "How far back shipment_events_total and app_metric_* go, within that.").Default("1h").DurationVar(&f.shortHistory)
	return f
}

func (f *fleetFlags) fleet(end int64) (*dataset.Fleet, error) {
	if min(f.history, f.shortHistory) < time.Second {
		return nil, fmt.Errorf("--history and --short-history must be at least a second")
	}
	f.spec.End, f.spec.History, f.spec.ShortHistory = end, f.history.Milliseconds(), min(f.history, f.shortHistory).Milliseconds()
	return dataset.New(f.spec)
}

// A moment is a flag's time in Unix milliseconds, or zero if it was not given.
type moment int64

func momentFlag(cmd *kingpin.CmdClause, name, help string) *moment {
	m := new(moment)
	cmd.Flag(name, help+" Unix seconds, RFC 3339, or a time from now such as +10m.").PlaceHolder("TIME").SetValue(m)
	return m
}

func (m *moment) String() string { return strconv.FormatInt(int64(*m), 10) }

func (m *moment) Set(text string) error {
	if seconds, err := strconv.ParseFloat(text, 64); err == nil {
		*m = moment(math.Round(seconds * 1000))
	} else if t, err := time.Parse(time.RFC3339, text); err == nil {
		*m = moment(t.UnixMilli())
	} else if d, err := time.ParseDuration(text); err == nil {
		*m = moment(time.Now().Add(d).UnixMilli())
	} else {
		return fmt.Errorf("%q is not Unix seconds, RFC 3339 or a time from now", text)
	}
	return nil
}
