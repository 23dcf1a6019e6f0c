package shard

import (
	"fmt"
	"time"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

const (
	// MaxAhead is how far past the present a sample may be.
	MaxAhead = 10 * time.Minute

	// formatVersion leads every log entry and every checkpoint's state.
	formatVersion = 3
)

// An Origin is what the sender of a batch says about it.
type Origin struct {
	Backfill bool
	// After is the Stamp of any receipt of this shard that the sender had before
	// it sent the batch, or 0. It shows that the batch is no older than that.
	After int64
	// Again says that all these records were in the batch that got that receipt.
	// What was too new then is refused, so that the second try is the last.
	Again bool
}

const (
	backfillFlag = 1 << iota
	againFlag
)

func (o Origin) Encode(e *wire.Encoder) {
	var flags byte
	if o.Backfill {
		flags |= backfillFlag
	}
	if o.Again {
		flags |= againFlag
	}
	e.Byte(flags)
	e.Varint(o.After)
}

// DecodeOrigin reads what Encode wrote.
func DecodeOrigin(d *wire.Decoder) Origin {
	flags := d.Byte()
	return Origin{Backfill: flags&backfillFlag != 0, Again: flags&againFlag != 0, After: d.Varint()}
}

// A header is all that applying an entry needs to know of its sender and its
// leader. The entry's records follow it; a tick has none.
type header struct {
	Origin
	offered  settings.Settings // the newest that the leader knew of
	writable int64             // every shard took writes through this time; 0 if unknown
}

func (h header) encode(e *wire.Encoder) {
	e.Byte(formatVersion)
	h.Origin.Encode(e)
	e.Varint(h.writable)
	h.offered.Encode(e)
}

func decodeHeader(d *wire.Decoder) header {
	checkVersion(d)
	return header{Origin: DecodeOrigin(d), writable: d.Varint(), offered: settings.Decode(d)}
}

func checkVersion(d *wire.Decoder) {
	if version := d.Byte(); version != formatVersion {
		d.Fail(fmt.Errorf("it has format version %d, and this build knows only %d: run the build that wrote it, or a later one", version, formatVersion))
	}
}
