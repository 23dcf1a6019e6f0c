package query

import (
	"time"

	"github.com/fanoutdb/fanout/internal/wire"
)

// encode leaves out the Options: what another node may reuse depends on the call.
func (r Request) encode(e *wire.Encoder) {
	e.String(r.Text)
	for _, v := range [...]int64{r.Start, r.End, r.Step, int64(r.Lookback)} {
		e.Varint(v)
	}
}

func decodeRequest(d *wire.Decoder) Request {
	return Request{Text: d.String(), Start: d.Varint(), End: d.Varint(), Step: d.Varint(), Lookback: time.Duration(d.Varint())}
}

func (s Stats) encode(e *wire.Encoder) {
	e.Varint(s.CachedSteps)
	s.Work.encode(e)
	e.Count(len(s.Stages))
	for _, stage := range s.Stages {
		e.String(stage.Fragment)
		e.Int(stage.Steps)
		e.Varint(int64(stage.Seconds * float64(time.Second)))
		stage.Work.encode(e)
	}
}

func decodeStats(d *wire.Decoder) Stats {
	s := Stats{CachedSteps: d.Varint(), Work: decodeWork(d)}
	n := d.Count()
	if n > maxStages {
		d.Fail(wire.ErrMalformed)
		return s
	}
	for range n {
		s.Stages = append(s.Stages, Stage{Fragment: d.String(), Steps: d.Int(), Seconds: time.Duration(d.Varint()).Seconds(), Work: decodeWork(d)})
	}
	return s
}

func (w Work) encode(e *wire.Encoder) {
	for _, v := range [...]int64{w.Fragments, w.Hedges, w.Series, w.NetworkBytes} {
		e.Varint(v)
	}
}

func decodeWork(d *wire.Decoder) Work {
	return Work{Fragments: d.Varint(), Hedges: d.Varint(), Series: d.Varint(), NetworkBytes: d.Varint()}
}
