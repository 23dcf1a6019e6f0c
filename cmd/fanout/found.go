package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"os"
	"strconv"
	"time"

	"github.com/alecthomas/kingpin/v2"
	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/typed"
	"github.com/fanoutdb/fanout/internal/cli/backup"
	"github.com/fanoutdb/fanout/internal/cli/client"
	"github.com/fanoutdb/fanout/internal/store"
)

// A node's RPC port lies rpcOffset above its HTTP port, unless its topology is edited.
const storePort, queryPort, rpcOffset = 9095, 9090, 100

func topologyCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	var stores, queries []string
	cmd.Flag("store", "A store's HTTP address (port 9095 unless given; RPC is 100 higher). Stores take zones a, b and c in turn.").
		PlaceHolder("HOST[:PORT]").SetValue(addresses(&stores))
	cmd.Flag("query", "A query node's HTTP address (port 9090 unless given; RPC is 100 higher).").
		PlaceHolder("HOST[:PORT]").SetValue(addresses(&queries))
	var release string
	var storePods, queryPods int
	cmd.Flag("kubernetes", "In place of addresses: the name of the Helm release whose pods the nodes will be.").PlaceHolder("RELEASE").SetValue(parsed(&release, helmRelease))
	cmd.Flag("stores", "With --kubernetes, the number of stores.").PlaceHolder("3").SetValue(count{&storePods, topology.Replicas})
	cmd.Flag("queries", "With --kubernetes, the number of query nodes.").PlaceHolder("2").SetValue(count{&queryPods, 1})
	var shards int
	cmd.Flag("shards", "The number of shards to begin with. `fanout rebalance` splits them as the cluster grows.").
		PlaceHolder("STORES").SetValue(count{&shards, 1})

	return withOptionalClient(cmd, "In place of the other flags: a query node, whose topology is printed.", func(ctx context.Context, c *client.Client) error {
		if c != nil {
			if release != "" || len(stores)+len(queries)+storePods+queryPods+shards > 0 {
				return errors.New("--url prints a running cluster's topology, so it goes with no flag that describes a new one")
			}
			t, err := runningTopology(ctx, c)
			if err == nil {
				_, err = os.Stdout.Write(t.Text())
			}
			return err
		}
		if shards > topology.MaxShards {
			return fmt.Errorf("--shards: a cluster may have at most %d", topology.MaxShards)
		}
		var t *topology.Topology
		var err error
		switch {
		case release != "" && len(stores)+len(queries) == 0:
			t, err = podTopology(release, cmp.Or(storePods, topology.Replicas), cmp.Or(queryPods, 2))
		case release == "" && storePods+queryPods == 0 && len(stores) > 0:
			t, err = hostTopology(stores, queries)
		default:
			err = errors.New("give either addresses, with --store and --query, or --kubernetes, with --stores and --queries")
		}
		if err != nil {
			return err
		}
		for i := 0; len(t.Shards) < shards; i++ {
			t.Shards = append(t.Shards, t.Shards[i])
		}
		if shards > 0 {
			t.Shards = t.Shards[:shards]
		}
		if err := cmp.Or(t.Validate(), checkAddressesDiffer(t.Nodes)); err != nil {
			return err
		}
		t.Record(nil)
		_, err = os.Stdout.Write(t.Text())
		return err
	})
}

func hostTopology(stores, queries []string) (*topology.Topology, error) {
	t, err := topology.New(len(stores), len(queries))
	if err != nil {
		return nil, err
	}
	for i, addr := range append(stores, queries...) {
		if err := setAddresses(&t.Nodes[i], addr); err != nil {
			return nil, err
		}
	}
	return t, nil
}

// addresses is a flag that takes nodes' addresses. One that is given twice stays, to be refused later.
func addresses(all *[]string) each {
	return func(text string) error {
		given, err := typed.List(func(addr string) (string, error) { return addr, setAddresses(new(topology.Node), addr) })(text)
		*all = append(*all, given...)
		return err
	}
}

// setAddresses reads a node's HTTP address, and its RPC address if that is given.
func setAddresses(n *topology.Node, addr string, rpc ...string) error {
	port := storePort
	if n.Role == topology.Query {
		port = queryPort
	}
	host, port, err := typed.Address(addr, port)
	if err != nil {
		return err
	}
	n.HTTP = net.JoinHostPort(host, strconv.Itoa(port))
	port += rpcOffset
	if len(rpc) > 0 {
		if host, port, err = typed.Address(rpc[0], port); err != nil {
			return err
		}
	}
	if port > math.MaxUint16 {
		return fmt.Errorf("%q leaves no room for the RPC port, which is %d higher", addr, rpcOffset)
	}
	n.RPC = net.JoinHostPort(host, strconv.Itoa(port))
	return nil
}

func checkAddressesDiffer(nodes []topology.Node) error {
	users := map[string]string{}
	for _, n := range nodes {
		for _, addr := range []string{n.HTTP, n.RPC} {
			if other, taken := users[addr]; taken {
				return fmt.Errorf("%s and %s would both listen on %s: give one of them another port", other, n.Name, addr)
			}
			users[addr] = n.Name
		}
	}
	return nil
}

func initCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	var id identityFlags
	id.add(cmd)
	cmd.Flag("topology", "The new cluster's topology.").PlaceHolder("FILE").Required().SetValue(parsed(&id.topology, typed.Path))
	return onlyIf(cmd, &id.data, func(ctx context.Context) error {
		t, _, err := id.load(topology.Store)
		if err != nil {
			return err
		}
		if err := checkNotRunningOtherwise(ctx, t); err != nil {
			return fmt.Errorf("%w, and new shards would be a second history of its data: give %s the current topology, and start it on an empty folder, without init", err, id.name)
		}
		lock, err := id.lockData()
		if err != nil {
			return err
		}
		defer lock.Close()
		if err := store.Init(id.data, t, id.name); err != nil {
			return err
		}
		fmt.Printf("%s is ready for %s of cluster %s. Never run init for it again: a replaced disk starts empty, and fills from its peers.\n", id.data, id.name, t.Cluster)
		return nil
	})
}

// onlyIf adds the flag of that name to a command that fills a data folder.
func onlyIf(cmd *kingpin.CmdClause, data *string, fill func(context.Context) error) func(context.Context) error {
	var marker string
	cmd.Flag("only-if", "For a step that runs before every start: succeed and do nothing, unless this file exists and the folder is empty or has an unfinished restore.").
		PlaceHolder("FILE").SetValue(parsed(&marker, typed.Path))
	return func(ctx context.Context) error {
		if marker == "" {
			return fill(ctx)
		}
		if _, err := os.Stat(marker); errors.Is(err, os.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		entries, err := os.ReadDir(*data)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		if len(entries) > 0 && !store.IsHalfRestored(*data) && !backup.IsHalfRestored(*data) {
			return nil
		}
		return fill(ctx)
	}
}

// placementHeader is where a node's health probe gives its topology's Placement. The probe is open to anyone, and that names no store.
const placementHeader = "Fanout-Placement"

// checkNotRunningOtherwise fails if a node of t runs with its shards in other places, so that t is out of date. A node that does not
// answer is no obstacle, since none of a new cluster's would.
func checkNotRunningOtherwise(ctx context.Context, t *topology.Topology) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	client, own := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}, t.Placement()
	probes, ctx := errgroup.WithContext(ctx)
	for _, n := range t.Nodes {
		probes.Go(func() error {
			if theirs := askPlacement(ctx, &client, n); theirs != "" && theirs != own {
				return fmt.Errorf("%s is running with the shards on other stores", n.Name)
			}
			return nil
		})
	}
	return probes.Wait()
}

// askPlacement returns nothing if the node does not say.
func askPlacement(ctx context.Context, client *http.Client, n topology.Node) string {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.HTTP+"/-/healthy", nil)
	if err != nil {
		return ""
	}
	response, err := client.Do(request)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	return response.Header.Get(placementHeader)
}
