package replica

import (
	"slices"
	"strings"
)

// Before a replica founds or forks its shard, it must hear from every store on which the shard may be running: its witnesses.
// Neither the disks in reach nor their topologies can say which those are, since all may be old. So they are all listed
// stores, unless a roll call (rollcall.go) has shown that no shard is anywhere but where the topology wants it.

// witnesses returns the stores that the replica must hear from, if it is about to found or fork its shard.
func (s survey) witnesses() []string {
	if !s.recovers && !s.beginsFromDisk() {
		return nil
	}
	asked := s.wanted
	if !s.goesByRoll() {
		asked = s.topology.Stores()
	}
	return without(asked, s.self)
}

// beginsFromDisk reports whether the replica is about to begin a history from what `fanout init` or `restore` has left.
func (s survey) beginsFromDisk() bool {
	return s.founds() || s.log.seed.term != 0 && len(s.notRestored()) == 0
}

// goesByRoll reports whether the roll call speaks for all stores but the wanted ones.
func (s survey) goesByRoll() bool {
	return !s.recovers && s.beginsFromDisk() && s.roll.counts && !s.doubts(s.wanted)
}

// uncalled returns the stores that the replica awaits by way of the roll call.
func (s survey) uncalled() []string {
	if !s.goesByRoll() {
		return nil
	}
	return s.roll.awaited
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
			return leadsOutside(r)
		default:
			return !r.gone && s.lists(p.name)
		}
	})
}

// fewStores is as many as a message names. To ask so few is no burden.
const fewStores = 6

// someOf lists stores for people. It gives no count of the rest, since each change of a replica's status is reported.
func someOf(stores []string, conjunction string) string {
	if len(stores) > fewStores {
		stores = append(slices.Clip(stores[:fewStores-1]), "others")
	}
	return strings.Join(stores, " "+conjunction+" ")
}
