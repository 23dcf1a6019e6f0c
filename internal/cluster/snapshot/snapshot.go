// Package snapshot holds the calls by which a backup or a peer reads one replica's files.
//
// A snapshot never changes while it is open, whatever the replica writes or compacts meanwhile.
// The messages are JSON, since a query node passes them between HTTP and the store unread.
package snapshot

import (
	"encoding/json"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/version"
)

// A store keeps one snapshot of a shard open for each reader: the last that was asked for, until it is closed or has been idle for some minutes.
// These methods are a backup's.
const (
	MethodOpen  = "snapshot/open"  // an Open gets a Snapshot
	MethodRead  = "snapshot/read"  // a Read gets up to PieceBytes of a file, as they are
	MethodClose = "snapshot/close" // a Read with no Name gets nothing

	PieceBytes = 2 << 20

	// ManifestFile is the one file of a snapshot whose name does not identify its bytes.
	ManifestFile = "manifest"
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
	// Children are the shards that had split off by then. The snapshot lacks their series.
	Children []int `json:",omitempty"`
	// Objects are those of the cluster's bucket that the files refer to. Only a backup is told.
	Objects []Object `json:",omitempty"`
	// Mark tells a backup how new the files may be. Version 1 did not send it.
	Mark version.Mark `json:",omitzero"`
}

// A File is one of a snapshot. Two files of the same name have the same bytes, but for ManifestFile.
type File struct {
	Name string
	Size int64
}

// An Object is a file in the cluster's bucket. A key always names the same bytes.
type Object struct {
	Key  string
	Size int64
	Sum  uint64 `json:",string"` // XXH64
}

// A Read asks for the piece of a file that begins at Offset.
type Read struct {
	Shard    int
	ID, Name string
	Offset   int64
	MaxBytes uint `json:",omitempty"` // if it is to be less than PieceBytes
	// Object, if it is given, is read in place of a file.
	Object Object `json:",omitzero"`
}

// Encode returns the bytes of a message.
func Encode[M Open | Snapshot | Read](message M) []byte {
	b, _ := json.Marshal(message) // it has only numbers, strings and bytes
	return b
}

// Decode reads a request.
func Decode[M Open | Read](b []byte) (request M, err error) {
	if len(b) > 1024 || json.Unmarshal(b, &request) != nil {
		err = failure.New(failure.BadData, "a request for a snapshot is malformed")
	}
	return request, err
}
