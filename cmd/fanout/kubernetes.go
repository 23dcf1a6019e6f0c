package main

import (
	"fmt"
	"regexp"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// A pod's name and its labels may have 63 characters, and the chart and Kubernetes add up to 23 to the release's name.
var releasePattern = regexp.MustCompile(`^[a-z]([a-z0-9-]{0,38}[a-z0-9])?$`)

func helmRelease(text string) (string, error) {
	if !releasePattern.MatchString(text) {
		return "", fmt.Errorf("%q cannot begin the names of pods: use up to 40 small letters, digits and hyphens, with a letter first", text)
	}
	return text, nil
}

// podTopology lays out a cluster whose nodes have the names and addresses of the pods of deploy/helm/fanout.
func podTopology(release string, stores, queries int) (*topology.Topology, error) {
	if max(stores, queries) > topology.MaxShards {
		return nil, fmt.Errorf("--stores and --queries may each be at most %d", topology.MaxShards)
	}
	t, err := topology.New(stores, queries)
	if err != nil {
		return nil, err
	}
	pods, ordinals := map[string]string{}, map[string]int{}
	for i := range t.Nodes {
		n := &t.Nodes[i]
		set := fmt.Sprintf("%s-%s-%s", release, n.Role, n.Zone)
		pod := fmt.Sprintf("%s-%d", set, ordinals[set])
		ordinals[set]++
		pods[n.Name] = pod
		host := fmt.Sprintf("%s.%s-nodes", pod, release)
		n.Name, n.HTTP, n.RPC = pod, host+":9090", host+":9190"
	}
	for _, holders := range t.Shards {
		for i, name := range holders {
			holders[i] = pods[name]
		}
	}
	return t, nil
}
