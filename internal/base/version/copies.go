package version

import "os"

// CopiesOn has a cluster at version 4 store every HA sender's samples and choose among them when reading, so that none
// is lost. It is off until reads merge those copies everywhere; turn it on then (journal/710). Tests may set it, and
// FANOUT_HA_COPIES=1 sets it in a process.
var CopiesOn = os.Getenv("FANOUT_HA_COPIES") == "1"

// StoresCopies reports whether a cluster at this version stores the samples of every sender of an HA group.
func (v Cluster) StoresCopies() bool { return CopiesOn && v >= V4 }
