package placement

// A Mode is the cluster's setting that says where new series go. Its number is stored.
type Mode int64

const (
	Hash    Mode = 1 + iota // all over the ring
	Windows                 // into their key's window
	Auto                    // as with Windows in a large cluster, and as with Hash in a small one
)

// DefaultMode is that of a cluster whose operator has chosen none.
const DefaultMode = Auto

// ModeNames has the name of each Mode.
var ModeNames = []string{Hash: "hash", Windows: "windows", Auto: "auto"}
