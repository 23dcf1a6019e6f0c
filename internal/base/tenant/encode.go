package tenant

import "github.com/fanoutdb/fanout/internal/base/wire"

// Encode writes s into a hand-coded message.
func (s Scope) Encode(e *wire.Encoder) { e.String(s.text) }

// Decode reads what Encode wrote.
func Decode(d *wire.Decoder) Scope {
	s, err := FromKey(d.String())
	if err != nil {
		d.Fail(wire.ErrMalformed)
	}
	return s
}
