package otlp

import (
	"unsafe"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
)

const (
	requestResource              = 1<<3 | asBytes
	resourceItself, resourcePart = 1<<3 | asBytes, 2<<3 | asBytes // A part has the metrics of one scope.
	scopeMetric                  = 2<<3 | asBytes

	// siftingCopies bounds the memory that sifting takes, as a multiple of the message. Only tiny metrics come near it.
	siftingCopies = 12
)

// usualMetrics are those that have been taken out of one resource.
type usualMetrics struct {
	place    int // of the resource in the request
	resource []byte
	metrics  [][]byte
	times    []int64 // of their points
}

// nextOf takes from a list the metrics of the resource at some place, which may be none.
func nextOf(list *[]usualMetrics, place int) (own usualMetrics) {
	if len(*list) > 0 && (*list)[0].place == place {
		own, *list = (*list)[0], (*list)[1:]
	}
	return own
}

// A sifter copies a message in protobuf, but for its usual metrics.
type sifter struct {
	*reader
	rest   []byte
	taken  []usualMetrics
	broken bool
}

// sift returns the usual metrics of a message, and a message with all else. That has the same resources and scopes.
func (o *Receiver) sift(message []byte, account *budget.Account) (rest []byte, taken []usualMetrics, err error) {
	most := siftingCopies * int64(len(message))
	if o.settings.PromoteScopeMetadata || most > account.Ceiling()/2 {
		return message, nil, nil
	}
	if err := decode.AwaitMemory(account, most); err != nil {
		return nil, nil, err
	}
	s, place := sifter{reader: newReader(o)}, 0
	s.copyFields(message, requestResource, func(resource []byte) bool {
		s.siftResource(place, resource)
		place++
		return true
	})
	if s.broken || s.taken == nil {
		account.Release(most)
		return message, nil, nil
	}
	account.Release(max(most-s.bytes(), 0))
	return s.rest, s.taken, nil
}

func (s *sifter) bytes() int64 {
	size := cap(s.rest) + cap(s.taken)*int(unsafe.Sizeof(usualMetrics{}))
	for _, u := range s.taken {
		size += cap(u.metrics)*int(unsafe.Sizeof(u.resource)) + 8*cap(u.times)
	}
	return int64(size)
}

func (s *sifter) siftResource(place int, encoded []byte) {
	own, resources := usualMetrics{place: place}, 0
	for f := (decode.Fields{Message: encoded}); f.Next(); {
		if f.Tag == resourceItself {
			own.resource = f.Bytes()
			resources++
		}
	}
	if resources > 1 || !s.beginResource(own.resource) { // The library would merge them.
		s.rest = append(s.rest, encoded...)
		return
	}
	s.copyFields(encoded, resourcePart, func(scope []byte) bool {
		s.copyFields(scope, scopeMetric, func(metric []byte) bool {
			var usual bool
			if own.times, usual = s.checkMetric(metric, own.times); usual {
				own.metrics = append(own.metrics, metric)
			} else {
				s.rest = append(s.rest, metric...)
			}
			return !usual
		})
		return true
	})
	if own.metrics != nil {
		s.taken = append(s.taken, own)
	}
}

// copyFields appends a message to rest. For each field with some tag it calls copyInner, which
// appends no more than that field holds, or reports false to have the field left out.
func (s *sifter) copyFields(message []byte, tag uint64, copyInner func([]byte) bool) {
	f := decode.Fields{Message: message}
	for from := 0; f.Next(); from = f.Offset() {
		field, start := message[from:f.Offset()], len(s.rest)
		if f.Tag != tag || field[0] != byte(tag) {
			s.rest = append(s.rest, field...)
			s.broken = s.broken || f.Tag == tag // No encoder pads a tag, and such a resource would miss its place.
			continue
		}
		s.rest = append(s.rest, field[:len(field)-len(f.Bytes())]...)
		if inner := len(s.rest); copyInner(f.Bytes()) {
			putPadded(s.rest[start+1:inner], len(s.rest)-inner)
		} else {
			s.rest = s.rest[:start]
		}
	}
	s.broken = s.broken || f.Broken
}

// putPadded writes a varint that fills b.
func putPadded(b []byte, n int) {
	for i := range b {
		b[i], n = byte(n)|0x80, n>>7
	}
	b[len(b)-1] &^= 0x80
}
