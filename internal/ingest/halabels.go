package ingest

import (
	"fmt"
	"slices"
	"strings"

	"github.com/fanoutdb/fanout/internal/base/typed"
)

// By default, HA groups are known by Mimir's labels, and by prometheus-operator's.
const DefaultReplicaLabels, DefaultClusterLabels = "__replica__,prometheus_replica", "cluster,prometheus"

// mostHALabels is the number of bits in a pairSet.
const mostHALabels = 8

// HALabels are the pairs of labels by which the senders of HA groups are known. Every query node must have the same.
// A series is in the group that the first pair names of which it has both labels.
type HALabels []HALabelPair

// An HALabelPair is one way for a sender to name itself and its group.
type HALabelPair struct {
	Replica string // names the sender, and is dropped from a series that has both
	Cluster string // names the group
}

// A pairSet has a bit for each pair of some HALabels.
type pairSet uint8

// ParseHALabels pairs two lists of label names by position. An empty list means that there are no HA groups.
func ParseHALabels(replicaLabels, clusterLabels string) (HALabels, error) {
	if strings.TrimSpace(replicaLabels) == "" || strings.TrimSpace(clusterLabels) == "" {
		return nil, nil
	}
	replicas, err := typed.List(typed.LabelName)(replicaLabels)
	if err != nil {
		return nil, fmt.Errorf("--ha-replica-label: %w", err)
	}
	clusters, err := typed.List(typed.LabelName)(clusterLabels)
	if err != nil {
		return nil, fmt.Errorf("--ha-cluster-label: %w", err)
	}
	if len(replicas) > mostHALabels {
		return nil, fmt.Errorf("--ha-replica-label has %d names, and may have %d", len(replicas), mostHALabels)
	}
	if len(replicas) > len(clusters) && replicaLabels != DefaultReplicaLabels {
		return nil, fmt.Errorf("--ha-cluster-label needs a name for each of the %d in --ha-replica-label, in the same order; a name may be repeated", len(replicas))
	}
	var pairs HALabels
	for i := range min(len(replicas), len(clusters)) {
		if slices.Contains(clusters[:min(len(replicas), len(clusters))], replicas[i]) {
			return nil, fmt.Errorf("the label %q is in both --ha-replica-label and --ha-cluster-label", replicas[i])
		}
		pairs = append(pairs, HALabelPair{replicas[i], clusters[i]})
	}
	return pairs, nil
}

// pairsOf returns the pairs in which a label names the sender, and those in which it names the group.
func (h HALabels) pairsOf(name string) (replicaOf, clusterOf pairSet) {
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
