package replica

import "github.com/fanoutdb/fanout/internal/base/topology"

// SplitsIn returns the splits that the base of a snapshot records, by child.
func SplitsIn(encoded []byte) (map[int]topology.Split, error) {
	b, err := parseBase(encoded)
	splits := map[int]topology.Split{}
	for _, born := range b.configuration.births {
		splits[born.Child] = topology.Split{Parent: born.parent, From: born.From}
	}
	return splits, err
}
