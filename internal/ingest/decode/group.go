package decode

import (
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

// MaxNameBytes limits the name of an HA group, and of each of its senders.
const MaxNameBytes = 512

// MostHALabels is the most pairs that a node may have, which is the number of bits in a pairSet.
const MostHALabels = 8

// An HALabelPair is one way for a sender to name itself and its group.
type HALabelPair struct {
	Replica string // names the sender, and is dropped from a series that has both
	Cluster string // names the group
}

// A pairSet has a bit for each pair of Source.HA.
type pairSet uint8

// pairsOf returns the pairs in which a label names the sender, and those in which it names the group.
func pairsOf(h []HALabelPair, name string) (replicaOf, clusterOf pairSet) {
	for i, pair := range h {
		switch name {
		case pair.Replica:
			replicaOf |= 1 << i
		case pair.Cluster:
			clusterOf |= 1 << i
		}
	}
	return replicaOf, clusterOf
}

// OwnerHash puts a tenant into the hashes of its HA groups. That of a series has none.
var OwnerHash = topology.HashName(tenant.ShownLabel)
