package query

import (
	"time"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// encode has, of the Options, only who asks: what another node may reuse depends on the call.
func (r Request) encode(e *wire.Encoder) {
	e.Uint64(thisBuild)
	e.String(r.Text)
	for _, v := range [...]int64{r.Start, r.End, r.Step, int64(r.Lookback), int64(r.Finer.Start), int64(r.Finer.End), int64(r.Finer.Step)} {
		e.Varint(v)
	}
	r.Tenants.Encode(e)
	e.String(r.Client)
	e.Bool(r.Rule)
	e.Bool(r.Renewal)
}

func decodeRequest(d *wire.Decoder) Request {
	if d.Uint64() != thisBuild {
		d.Fail(errOtherBuild)
	}
	r := Request{Text: d.String(), Start: d.Varint(), End: d.Varint(), Step: d.Varint(), Lookback: time.Duration(d.Varint())}
	r.Finer = plan.Finer{Start: time.Duration(d.Varint()), End: time.Duration(d.Varint()), Step: time.Duration(d.Varint())}
	r.Tenants, r.Client, r.Rule, r.Renewal = tenant.Decode(d), d.String(), d.Bool(), d.Bool()
	if span := r.End - r.Start; r.Step < 0 || r.Step > 0 && (r.End < r.Start || span < 0 || span/r.Step > MaxSteps) {
		d.Fail(wire.ErrMalformed)
	}
	return r
}
