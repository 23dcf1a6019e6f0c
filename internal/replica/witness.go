package replica

import (
	"slices"
	"strings"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// Before a replica founds or forks its shard, it must hear from every store on which the shard may be running: its witnesses.
// The disks in reach cannot say which those are, since they may be old. The topology can, since it records every store that
// it has ever given the shard (topology.Past). But a store's copy of it may be old too. So the replica also asks a few
// bystanders, and goes by the record only if all that it asks have the very same one. Otherwise it asks every store.

// bystanders is how many stores are asked although the shard has never been on them.
const bystanders = 3

// panelOf returns the witnesses that suffice if the topology's record is complete, or nil if it has no such record.
func (c *core) panelOf(shard int) []string {
	if c.recorded == 0 {
		return nil
	}
	t := c.topology
	panel := slices.DeleteFunc(t.MayHold(shard), func(name string) bool { return !c.lists(name) })
	size := len(panel) + c.bystanders
	// Each shard's are the next in the file, so that no store stands by for many.
	first := max(0, slices.IndexFunc(t.Nodes, func(n topology.Node) bool { return n.Name == t.Shards[shard][0] }))
	for i := 0; i < len(t.Nodes) && len(panel) < size; i++ {
		if n := t.Nodes[(first+i)%len(t.Nodes)]; n.Role == topology.Store && !n.Retired {
			panel = with(panel, n.Name)
		}
	}
	return panel
}

// witnesses returns the stores that the replica must hear from, if it is about to found or fork its shard.
func (s survey) witnesses() []string {
	if !s.recovers && !s.founds() && (s.log.seed.term == 0 || len(s.notRestored()) > 0) {
		return nil
	}
	asked := s.panel
	if asked == nil || s.doubts(asked) {
		asked = s.topology.Stores()
	}
	return without(asked, s.self)
}

// doubts reports whether there is any sign that the shard may be on a listed store outside a panel.
func (s survey) doubts(panel []string) bool {
	if _, planned := s.keptBirths().nextChild(s.topology, s.shard); planned {
		return true // the child may have been born, and its own children may be anywhere
	}
	outside := func(name string) bool { return !slices.Contains(panel, name) && s.lists(name) }
	leadsOutside := func(r *report) bool {
		return slices.ContainsFunc(slices.Concat(r.configuration.members(), r.configuration.electorate(), r.proposed.members()), outside)
	}
	return leadsOutside(s.log.report(s.phase)) || slices.ContainsFunc(s.peers, func(p *peer) bool {
		switch r := p.anyReport(s.shard); {
		case r == nil:
			return false
		case slices.Contains(panel, p.name):
			return p.recorded != s.recorded || leadsOutside(r)
		default:
			return !r.gone && s.lists(p.name)
		}
	})
}

// EditedTopology ends the Problem of a replica that waits for that reason, and EditedTopologyAdvice is the remedy.
const (
	EditedTopology       = "the topology was edited by hand"
	EditedTopologyAdvice = "A topology that fails its checksum makes every store wait for every other at the first start. Start them all, and let each connect to all the others. " +
		"With hundreds of stores that takes minutes, so if the cluster has no data yet, begin again on empty folders, with a file from `fanout topology` in which only addresses and zones are edited."
)

// fewStores is as many as a message names. To ask so few is no burden.
const fewStores = 6

// waitsForAnEdit reports whether the replica is about to found its shard, and waits for some
// store that it asks only because the topology has no record.
func (s survey) waitsForAnEdit(silent []string) bool {
	stranger := func(name string) bool { return !slices.Contains(s.wanted, name) }
	return s.recorded == 0 && s.founds() && slices.ContainsFunc(silent, stranger) && len(s.topology.Stores()) > fewStores
}

// someOf lists stores for people. It gives no count of the rest, since each change of a replica's status is reported.
func someOf(stores []string, conjunction string) string {
	if len(stores) > fewStores {
		stores = append(slices.Clip(stores[:fewStores-1]), "others")
	}
	return strings.Join(stores, " "+conjunction+" ")
}
