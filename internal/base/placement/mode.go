package placement

// A Mode is the cluster's setting that says where new series go. Its number is stored.
type Mode int64

const (
	Hash    Mode = 1 + iota // all over the ring
	Windows                 // into their key's window
	Auto                    // as with Windows in a large cluster, and as with Hash in a small one
)

// DefaultMode is that of a cluster whose operator has chosen none.
//
// Auto has a query for one job ask two triples of stores instead of all. It is not the default until the whole fault
// suite has passed with Windows, and query nodes have been restarted under the full load at full size: see journal 890.
const DefaultMode = Hash

// ModeNames has the name of each Mode.
var ModeNames = []string{Hash: "hash", Windows: "windows", Auto: "auto"}
