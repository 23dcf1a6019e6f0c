// Package version names the cluster versions that this build can run.
//
// One number covers every format on disk, every message between nodes and every rule by which a log entry is applied.
// A build speaks, writes and decides as the cluster's version, even if it knows a newer one. So its predecessor can run
// beside it, and replace it again, until `fanout upgrade --finish` raises the cluster's version.
package version

// Cluster is a cluster version. The zero value means that none is known.
type Cluster uint8

const (
	V1 Cluster = 1 // release 0.1.0
	V2 Cluster = 2 // release 0.2.0
	V3 Cluster = 3 // release 0.3.0
	V4 Cluster = 4 // release 0.4.0-pre, which is commit 8d057ec8
	V5 Cluster = 5 // release 0.4.0
)

const (
	// Oldest is the oldest version that this build speaks and writes. It reads the stored data of every version.
	Oldest = V3
	// Newest is the version at which this build starts a new cluster, and to which it can raise an older one.
	Newest = V5
)

// Prerelease tells apart the builds whose formats differ although their Newest is the same. Raise it with each such change
// until Newest is released. A build refuses the nodes of another pre-release, and leaves its data untouched.
const Prerelease = 15

// prereleases has the value of Prerelease with which each version was released.
var prereleases = [Newest + 1]int{V1: 0, V2: 4, V3: 10, V4: 13, Newest: Prerelease}
