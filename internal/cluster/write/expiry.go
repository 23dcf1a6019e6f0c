package write

import (
	"context"
	"math"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

// MethodExpiry is called only by query nodes of release 0.3.0, which raise retention only if shard 0 answers it.
const MethodExpiry = "expiry"

// ServeExpiry tells them that no shard has hours which others lack. From cluster version 4 on, reads hide such hours: see feed.Unevenness.
func ServeExpiry(context.Context, []byte) ([]byte, error) {
	var e wire.Encoder
	e.B = make([]byte, 5)   // the settings' version, their retention, and three bounds
	e.Varint(math.MaxInt64) // the oldest restored sample
	return e.B, nil
}
