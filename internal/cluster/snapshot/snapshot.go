// Package snapshot holds the calls by which a backup reads one replica's files.
//
// A snapshot never changes while it is open, whatever the replica writes or compacts meanwhile.
// The messages are JSON, since a query node passes them between HTTP and the store unread.
package snapshot

// A store keeps one snapshot of a shard open: the last that was asked for, until it is closed or has been idle for some minutes.
const (
	MethodOpen  = "snapshot/open"  // an Open gets a Snapshot
	MethodRead  = "snapshot/read"  // a Read gets up to PieceBytes of a file, as they are
	MethodClose = "snapshot/close" // a Read with no Name gets nothing

	PieceBytes = 2 << 20
)

// An Open asks for a snapshot that has all entries of a shard's log up to Index.
type Open struct {
	Shard int
	Index uint64
}

// A Snapshot is a replica's state at one entry of its log.
type Snapshot struct {
	ID    string
	Base  []byte // that entry's place in the log, for replica.Restore
	Files []File
}

// A File is one of a snapshot. Two files of the same name have the same bytes, but for replica.ManifestFile.
type File struct {
	Name string
	Size int64
}

// A Read asks for the piece of a file that begins at Offset.
type Read struct {
	Shard    int
	ID, Name string
	Offset   int64
}
