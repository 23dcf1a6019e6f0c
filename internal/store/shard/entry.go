package shard

import (
	"fmt"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// formatVersion leads every log entry and every checkpoint's state.
const formatVersion = 15

// A header is all that applying an entry needs to know of its sender and its
// leader. The entry's records follow it; a tick has none.
type header struct {
	write.Origin
	offered  settings.Settings // the newest that the leader knew of
	writable int64             // every shard took writes through this time; 0 if unknown
	proposer uint64            // see timeline
	room                       // the leader's, for elections
	ids      numbering         // that the entry's ids are in
}

func (h header) encode(e *wire.Encoder) {
	e.Byte(formatVersion)
	h.Origin.Encode(e)
	e.Varint(h.writable)
	e.Varint(h.room.bytes)
	e.Bool(h.cramped)
	e.Uint64(h.proposer)
	h.offered.Encode(e)
	h.ids.encode(e)
}

func decodeHeader(d *wire.Decoder) header {
	checkVersion(d)
	return header{Origin: write.DecodeOrigin(d), writable: d.Varint(), room: room{d.Varint(), d.Bool()}, proposer: d.Uint64(), offered: settings.Decode(d), ids: decodeNumbering(d)}
}

func checkVersion(d *wire.Decoder) {
	if version := d.Byte(); version != formatVersion {
		d.Fail(fmt.Errorf("it has format version %d, and this build knows only %d: run the build that wrote it, or a later one", version, formatVersion))
	}
}
