package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/alecthomas/kingpin/v2"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/typed"
	"github.com/fanoutdb/fanout/internal/cli/client"
	"github.com/fanoutdb/fanout/internal/store"
)

func rebalanceCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	path := localPath(cmd.Flag("topology", "The topology to rewrite. Without --url, copy it to every machine afterwards.").PlaceHolder("FILE").Required())
	add := cmd.Flag("add", "A new store: its name, its zone, and its HTTP address (RPC is 100 higher, unless given).").
		PlaceHolder("NAME,ZONE,HOST[:PORT][,RPC]").Strings()
	retire := cmd.Flag("retire", "A store to move every shard off. Keep it running, if it can, until it holds none.").PlaceHolder("NAME").Strings()
	remove := cmd.Flag("remove", "A retired store to strike from the topology, once it holds nothing or has stopped for good. Backfills no longer wait for it.").PlaceHolder("NAME").Strings()
	split := cmd.Flag("split", "Split shards if new stores would otherwise get unequal shares. A split cannot be taken back.").Default("true").Bool()
	authority := authorityFlag(cmd)
	wait := cmd.Flag("wait", "With --url: show the progress and the time left, until the shards have split and moved. Start the new stores meanwhile.").Bool()

	return withOptionalClient(cmd, "A query node. It is handed the new topology, and gives it to all the others.", func(ctx context.Context, c *client.Client) error {
		old, err := topology.Load(*path)
		if err != nil {
			return err
		}
		var h *handOver
		if c != nil {
			if h, err = beginHandOver(ctx, c, *path, old); err != nil {
				return err
			}
		} else if *authority != "" {
			return errors.New("--authority signs what is handed to a node, so it needs --url")
		} else if *wait {
			return errors.New("--wait asks a query node, so it needs --url")
		}
		edited := *old
		if edited.Nodes, err = editStores(old, *add, *retire, *remove); err != nil {
			return err
		}
		rebalanced := edited.Rebalanced
		if *split {
			rebalanced = edited.RebalancedWithSplits
		}
		next, err := rebalanced()
		if err != nil {
			return err
		}
		if h != nil { // first, so that after a refusal the same command can be run again
			if err := h.finish(ctx, next, *authority); err != nil {
				return err
			}
		}
		if err := next.Save(*path); err != nil {
			return err
		}
		printChanges(old, next)
		fmt.Printf("%s is now version %d. Run `fanout certs` again for new stores, and start them with empty folders, without init; `fanout status` shows the replicas move.\n", *path, next.Version)
		if *wait {
			return client.AwaitPlacement(ctx, next, printProgress, c)
		}
		return nil
	})
}

// printChanges lists the splits and moves from one topology to the next, and the stores that get nothing.
func printChanges(old, next *topology.Topology) {
	used := map[string]bool{}
	for shard, holders := range next.Shards {
		switch {
		case shard >= len(old.Shards):
			fmt.Printf("shard %d: splits off shard %d -> %s\n", shard, next.SplitOf(shard).Parent, strings.Join(holders, " "))
		case !slices.Equal(holders, old.Shards[shard]):
			fmt.Printf("shard %d: %s -> %s\n", shard, strings.Join(old.Shards[shard], " "), strings.Join(holders, " "))
		}
		for _, name := range holders {
			used[name] = true
		}
	}
	for _, n := range next.WithRole(topology.Store) {
		if !n.Retired && !used[n.Name] {
			fmt.Printf("%s stays empty, since zone %s has more stores than the %d shards.\n", n.Name, n.Zone, len(next.Shards))
		}
	}
}

func editStores(t *topology.Topology, add, retire, remove []string) ([]topology.Node, error) {
	nodes := slices.Clone(t.Nodes)
	for _, spec := range add {
		n, err := parseStore(spec, t)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, n)
	}
	for _, name := range retire {
		i := slices.IndexFunc(nodes, func(n topology.Node) bool { return n.Name == name && n.Role == topology.Store })
		if i < 0 {
			return nil, fmt.Errorf("--retire: the topology has no store named %q", name)
		}
		nodes[i].Retired = true
	}
	for _, name := range remove {
		if n, _ := t.Node(name); !n.Retired {
			return nil, fmt.Errorf("--remove: %q is not a retired store: --retire it first, and wait for its replicas to move", name)
		}
		nodes = slices.DeleteFunc(nodes, func(n topology.Node) bool { return n.Name == name })
	}
	for i := max(0, len(nodes)-len(add)); i < len(nodes); i++ {
		for _, other := range nodes[:i] {
			if other.Retired || other.RPC == "" { // A store may take the address of one that it replaces.
				continue
			}
			if err := checkAddressesDiffer([]topology.Node{other, nodes[i]}); err != nil {
				return nil, fmt.Errorf("--add: %w", err)
			}
		}
	}
	return nodes, nil
}

func parseStore(spec string, t *topology.Topology) (topology.Node, error) {
	parts := strings.Split(spec, ",")
	if len(parts) < 3 || len(parts) > 4 {
		return topology.Node{}, fmt.Errorf("--add %q is not NAME,ZONE,HOST[:PORT][,RPC]", spec)
	}
	n := topology.Node{Name: strings.TrimSpace(parts[0]), Role: topology.Store, Zone: strings.TrimSpace(parts[1])}
	if strings.ContainsAny(n.Name, `"'`) {
		return n, fmt.Errorf("--add: the name %s has a quote, so leave that out", n.Name)
	}
	if !slices.ContainsFunc(t.WithRole(topology.Store), func(s topology.Node) bool { return s.Zone == n.Zone }) {
		return n, fmt.Errorf("--add: no store is in zone %q, and replicas move only within a zone", n.Zone)
	}
	if err := setAddresses(&n, parts[2], parts[3:]...); err != nil {
		return n, fmt.Errorf("--add: %w", err)
	}
	return n, nil
}

func shardNumber(text string) (uint64, error) {
	n, err := typed.ID(text)
	if n >= topology.MaxShards {
		return 0, fmt.Errorf("no cluster has a shard %d", n)
	}
	return n, err
}

const recoverRisk = "Acknowledged writes that none of the running stores has are lost for good, even if another comes back. " +
	"Nothing is lost if two of the shard's stores have their own, latest disks. " + recoverAftercare

const recoverAftercare = "If a store was taken out of the topology for this, empty its data folder before it returns there: " +
	"that folder knows nothing of the recovery."

func recoverCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	data := localPath(cmd.Flag("data", "The data folder of the store that has the most of the shard. Every store that the shard has ever been on must be running, and a few others that a refusal names.").PlaceHolder("DIR").Required())
	var shards []uint64
	cmd.Flag("shard", "A shard that has stopped. Repeat it for each.").PlaceHolder("N").Required().SetValue(list(&shards, typed.List(shardNumber)))
	return func(ctx context.Context) error {
		refusals := make([]error, len(shards))
		var asking sync.WaitGroup
		for i, shard := range shards {
			asking.Go(func() {
				if err := store.Recover(ctx, *data, int(shard)); err != nil {
					refusals[i] = fmt.Errorf("shard %d was not recovered: %w", shard, err)
				} else {
					fmt.Printf("Shard %d goes on from the stores in reach.\n", shard)
				}
			})
		}
		asking.Wait()
		if slices.Contains(refusals, nil) {
			fmt.Println(recoverAftercare)
		}
		return errors.Join(refusals...)
	}
}
