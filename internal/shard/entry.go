package shard

import (
	"errors"
	"fmt"
	"time"

	"github.com/fanoutdb/fanout/internal/wire"
)

const (
	// DefaultLateWindow is what a Prometheus that is cut off can buffer.
	DefaultLateWindow = 2 * time.Hour
	// MinLateWindow makes a window final as soon as it is sure to be fresh.
	MinLateWindow    = 30 * time.Second
	DefaultRetention = 30 * 24 * time.Hour
	// MaxAhead is how far past the leader's clock a sample may be.
	MaxAhead = 10 * time.Minute

	// formatVersion leads every log entry and every checkpoint's state.
	formatVersion = 2
)

// Limits say which samples a shard admits. Only the leader's count: they travel
// in each entry, so replicas agree even while their flags differ.
type Limits struct {
	LateWindow, Retention time.Duration
	MaxSeries             int // in one shard; 0 is no limit
}

func (l Limits) Validate() error {
	switch {
	case l.LateWindow < MinLateWindow:
		return fmt.Errorf("--late-window is %s, but must be at least %s", l.LateWindow, MinLateWindow)
	case l.Retention < l.LateWindow:
		return fmt.Errorf("--retention is %s, but must be at least --late-window, %s", l.Retention, l.LateWindow)
	case l.MaxSeries < 0 || l.MaxSeries >= 1<<31:
		return errors.New("--max-series must be below 2^31, and not negative: use 0 for no limit")
	}
	return nil
}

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
	Limits
	writable int64 // every shard took writes through this time; 0 if unknown
}

func (h header) encode(e *wire.Encoder) {
	e.Byte(formatVersion)
	h.Origin.Encode(e)
	e.Varint(h.writable)
	e.Varint(h.LateWindow.Milliseconds())
	e.Varint(h.Retention.Milliseconds())
	e.Int(h.MaxSeries)
}

func decodeHeader(d *wire.Decoder) header {
	checkVersion(d)
	return header{
		Origin:   DecodeOrigin(d),
		writable: d.Varint(),
		Limits: Limits{
			LateWindow: time.Duration(d.Varint()) * time.Millisecond,
			Retention:  time.Duration(d.Varint()) * time.Millisecond,
			MaxSeries:  d.Int(),
		},
	}
}

func checkVersion(d *wire.Decoder) {
	if version := d.Byte(); version != formatVersion {
		d.Fail(fmt.Errorf("it has format version %d, and this build knows only %d: run the build that wrote it, or a later one", version, formatVersion))
	}
}
