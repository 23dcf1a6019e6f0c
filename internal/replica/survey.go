package replica

import (
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// reports are what the other stores have said about one shard, as of one moment.
type reports struct {
	shard int
	peers []*peer // by name
	now   time.Duration
}

func (g *Group) reports() reports { return reports{g.shard, g.core.peers, g.core.host.uptime()} }

// of returns what a store last said, unless that was of another history.
func (rs reports) of(name string) *report {
	if i, met := findPeer(rs.peers, name); met {
		return rs.peers[i].reports[rs.shard]
	}
	return nil
}

// lastWord returns what a store last said, of whatever history.
func (rs reports) lastWord(name string) *report {
	if i, met := findPeer(rs.peers, name); met {
		return rs.peers[i].anyReport(rs.shard)
	}
	return nil
}

// recent and recentWord are of and lastWord, but return nil for a store that has since fallen silent.
func (rs reports) recent(name string) *report     { return rs.unlessSilent(name, rs.of(name)) }
func (rs reports) recentWord(name string) *report { return rs.unlessSilent(name, rs.lastWord(name)) }

func (rs reports) unlessSilent(name string, r *report) *report {
	if i, _ := findPeer(rs.peers, name); r != nil && rs.peers[i].isHeard(rs.now) {
		return r
	}
	return nil
}

// A survey is what a replica knows when it decides whom to wait for, and which history to follow: its own log, the
// topology, and its peers' reports. The methods of a survey only decide. They change nothing, and the Group acts on their answers.
//
// A survey is good until the next change to any of those, so it is never kept.
type survey struct {
	reports
	self     string
	log      *log
	phase    phase
	applied  uint64
	newest   configuration // see Group.newestConfiguration
	wanted   []string
	topology *topology.Topology
	roll     *rollCall
	recovers bool     // an operator has asked this replica to
	marked   position // see Group.marked
	current  bool     // see rejoin
}

func (g *Group) survey() survey {
	marked, _ := g.marked()
	return survey{g.reports(), g.core.name, g.log, g.phase, g.applied, g.newestConfiguration(), g.wanted, g.core.topology, g.core.roll, g.recovery.term != 0, marked, g.current}
}

func (s survey) lists(store string) bool {
	_, listed := s.topology.Node(store)
	return listed
}

// listedStores returns the shard's stores, by its configuration or by the topology, except those that the topology has removed.
func (s survey) listedStores() []string {
	return slices.DeleteFunc(slices.Concat(s.newest.members(), s.wanted), func(name string) bool { return !s.lists(name) })
}

// history returns a configuration of the history that the replica is in.
func (s survey) history() configuration { return s.log.history(s.newest) }
