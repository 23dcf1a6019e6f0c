package wire

import (
	"fmt"

	"google.golang.org/protobuf/proto"
)

// Marshal encodes a control message, or a piece of state. Equal messages give equal bytes.
// A field of type string must hold valid UTF-8, so text that comes from users belongs in a field of type bytes.
func Marshal(m proto.Message) []byte {
	b, err := proto.MarshalOptions{Deterministic: true}.Marshal(m)
	if err != nil {
		panic(err)
	}
	return b
}

// Unmarshal is the inverse of Marshal. It skips the fields that this build does not know.
func Unmarshal(b []byte, m proto.Message) error {
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(b, m); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return nil
}

// Message writes a protobuf message among other values.
func (e *Encoder) Message(m proto.Message) { e.Bytes(Marshal(m)) }

// Message reads into m what Encoder.Message wrote.
func (d *Decoder) Message(m proto.Message) {
	if err := Unmarshal(d.Bytes(), m); err != nil {
		d.Fail(err)
	}
}
