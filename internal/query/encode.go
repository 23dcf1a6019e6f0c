package query

import (
	"time"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
)

// encode has only the sender of the Options: what another node may reuse depends on the call.
func (r Request) encode(e *wire.Encoder) {
	e.String(r.Text)
	for _, v := range [...]int64{r.Start, r.End, r.Step, int64(r.Lookback)} {
		e.Varint(v)
	}
	r.sender().Encode(e)
}

func decodeRequest(d *wire.Decoder) Request {
	r := Request{Text: d.String(), Start: d.Varint(), End: d.Varint(), Step: d.Varint(), Lookback: time.Duration(d.Varint())}
	sender := scatter.DecodeSender(d)
	r.Client, r.Rule = sender.Client, sender.Rule
	if span := r.End - r.Start; r.Step < 0 || r.Step > 0 && (r.End < r.Start || span < 0 || span/r.Step > MaxSteps) {
		d.Fail(wire.ErrMalformed)
	}
	return r
}
