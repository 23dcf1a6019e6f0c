package ingest

import (
	"fmt"
	"slices"
	"strings"

	"github.com/fanoutdb/fanout/internal/base/typed"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
)

// By default, HA groups are known by Mimir's labels, and by prometheus-operator's.
const DefaultReplicaLabels, DefaultClusterLabels = "__replica__,prometheus_replica", "cluster,prometheus"

// HALabels are the pairs of labels by which the senders of HA groups are known. Every query node must have the same.
// A series is in the group that the first pair names of which it has both labels.
type HALabels []decode.HALabelPair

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
	if len(replicas) > decode.MostHALabels {
		return nil, fmt.Errorf("--ha-replica-label has %d names, and may have %d", len(replicas), decode.MostHALabels)
	}
	if len(replicas) > len(clusters) && replicaLabels != DefaultReplicaLabels {
		return nil, fmt.Errorf("--ha-cluster-label needs a name for each of the %d in --ha-replica-label, in the same order; a name may be repeated", len(replicas))
	}
	var pairs HALabels
	for i := range min(len(replicas), len(clusters)) {
		if slices.Contains(clusters[:min(len(replicas), len(clusters))], replicas[i]) {
			return nil, fmt.Errorf("the label %q is in both --ha-replica-label and --ha-cluster-label", replicas[i])
		}
		pairs = append(pairs, decode.HALabelPair{Replica: replicas[i], Cluster: clusters[i]})
	}
	return pairs, nil
}

// CheckSites refuses the names of --ha-site-labels that would put the senders of a pair into different groups.
func (h HALabels) CheckSites(sites []string) error {
	for _, pair := range h {
		if slices.Contains(sites, pair.Replica) {
			return fmt.Errorf("the label %q is in both --ha-replica-label and --ha-site-labels", pair.Replica)
		}
	}
	return nil
}
