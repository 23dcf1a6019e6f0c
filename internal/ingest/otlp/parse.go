package otlp

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
)

// zstdWindow is the largest that HTTP allows (RFC 9659). zstdBytes adds the decoder's buffers.
const zstdWindow, zstdBytes = 8 << 20, 10 << 20

// Protocol reads OTLP over HTTP. Prometheus's translator names the series.
func (o *Receiver) Protocol(header http.Header) (decode.Protocol, error) {
	media, _, _ := mime.ParseMediaType(header.Get("Content-Type"))
	encoding := cmp.Or(strings.ToLower(header.Get("Content-Encoding")), "identity")
	if media != decode.MediaType && media != "application/json" || encoding != "identity" && encoding != "gzip" && encoding != "zstd" {
		return decode.Protocol{}, fmt.Errorf("OTLP is %s or application/json, with gzip, zstd or no compression", decode.MediaType)
	}
	read := func(body io.Reader, account *budget.Account, begin func() *decode.Decoder) (err error) {
		compressed := &source{Reader: body}
		if encoding == "gzip" {
			z, err := gzip.NewReader(compressed)
			if err != nil {
				return compressed.blame(err)
			}
			body = decompressing{z, compressed}
		}
		held := account.Scope()
		defer held.Close()
		if encoding == "zstd" {
			if err := decode.AwaitMemory(held, zstdBytes); err != nil {
				return err
			}
			z, err := zstd.NewReader(compressed, zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(true), zstd.WithDecoderMaxWindow(zstdWindow))
			if err != nil {
				return err
			}
			defer z.Close()
			body = decompressing{z, compressed}
		}
		message, _, err := decode.ReadBody(body, nil, held, account.Spare(), 0)
		if err != nil {
			return err
		}
		return o.readMessage(message, media == decode.MediaType, held, begin)
	}
	return decode.Protocol{Read: read, Translation: o.Translation, Acknowledge: func(w http.ResponseWriter, _ int) {
		// The reply is an empty message. OTLP allows no success but 200, so an HA standby gets that too.
		if w.Header().Set("Content-Type", media); media != decode.MediaType {
			_, _ = io.WriteString(w, "{}")
		}
	}}, nil
}

func (o *Receiver) readMessage(message []byte, protobuf bool, account *budget.Account, begin func() *decode.Decoder) (err error) {
	var usual []usualMetrics
	if protobuf {
		if message, usual, err = o.sift(message, account); err != nil {
			return err
		}
	}
	request, err := parse(message, protobuf, account)
	if err != nil {
		return err
	}
	return o.translate(begin(), request.Metrics(), account, usual...)
}

// A source is a compressed body. It keeps its own error, which a decompressor may pass off as bad data.
type source struct {
	io.Reader
	err error
}

func (s *source) Read(b []byte) (int, error) {
	n, err := s.Reader.Read(b)
	if err != io.EOF {
		s.err = cmp.Or(s.err, err)
	}
	return n, err
}

// blame returns the cause of a decompressor's error.
func (s *source) blame(err error) error {
	return cmp.Or(s.err, decode.Malformed("the body is not compressed with the gzip or zstd that its Content-Encoding names: %v", err))
}

type decompressing struct {
	io.Reader
	from *source
}

func (d decompressing) Read(b []byte) (int, error) {
	n, err := d.Reader.Read(b)
	if err != nil && (err != io.EOF || d.from.err != nil) {
		err = d.from.blame(err)
	}
	return n, err
}

// parse reserves what the library will allocate, which can be a hundred times the message.
func parse(message []byte, protobuf bool, account *budget.Account) (pmetricotlp.ExportRequest, error) {
	request := pmetricotlp.NewExportRequest()
	measure, unmarshal := jsonSize, request.UnmarshalJSON
	if protobuf {
		measure, unmarshal = protobufSize, request.UnmarshalProto
	}
	size, err := measure(message)
	if err == nil {
		if err := decode.AwaitMemory(account, size); err != nil {
			return request, err
		}
		err = unmarshal(message)
	}
	if err != nil {
		return request, decode.Malformed("the body is not an OTLP request for metrics: %v", err)
	}
	return request, nil
}

// jsonSize bounds the memory of a decoded message. The library makes a struct for each element of a list, be
// it null or a number, and after an error reads on, even inside strings. So only the commas that would end
// such a list are cheap: those before a name or a quoted number.
func jsonSize(message []byte) (int64, error) {
	if !json.Valid(message) {
		return 0, errors.New("it is not JSON")
	}
	// Once it has lost its place, the library can take any list or map for one inside the last, and recurse.
	// It then reads no name that has an escape.
	nests := 0
	for _, name := range []string{"arrayValue", "array_value", "kvlistValue", "kvlist_value"} {
		nests += bytes.Count(message, []byte(name))
	}
	if nests > mostNests {
		return 0, fmt.Errorf("over %d of its values are lists or maps", mostNests)
	}
	size, depth, quoted := int64(2*len(message)+nestBytes*nests), 0, false
	for i, escaped := 0, false; i < len(message); i++ {
		c := message[i]
		if c == '{' || c == '[' {
			size += largestStruct
		}
		if c == ',' || c == '[' {
			size += elementBytes(bytes.TrimLeft(message[i+1:], " \t\r\n"))
		}
		switch {
		case quoted:
			quoted, escaped = c != '"' || escaped, c == '\\' && !escaped
		case c == '"':
			quoted = true
		case c == '}' || c == ']':
			depth--
		case c == '{' || c == '[':
			if depth++; depth > 2*deepest {
				return 0, errNested
			}
		}
	}
	return size, nil
}

func elementBytes(text []byte) int64 {
	if len(text) >= 2 && (text[0] == '{' || text[0] == '"' && isAlphanumeric(rune(text[1]))) {
		return fieldBytes
	}
	return largestStruct
}

func isAlphanumeric(c rune) bool {
	return 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9'
}

func protobufSize(message []byte) (int64, error) { return exportRequest.size(message, 0) }

var errNested = errors.New("its values are nested too deeply")

const (
	largestStruct = 256     // bytes that a decoded message takes, with the pointer to it
	fieldBytes    = 32      // the same for an element of a list, as the list grows
	deepest       = 32      // messages within messages
	nestBytes     = 1024    // the stack for one more level, with the smaller stacks that it has outgrown
	mostNests     = 1 << 19 // A stack may have 1 GB.
)

// A messageShape lists the fields of a protobuf message that are messages themselves, by number.
type messageShape map[uint64]messageShape

var exportRequest = func() messageShape {
	value, leaf := messageShape{}, messageShape{}
	pair := messageShape{2: value}
	value[5], value[6] = messageShape{1: value}, messageShape{1: pair}
	exemplar := messageShape{7: pair}
	numbers := messageShape{1: {7: pair, 5: exemplar}}
	metric := messageShape{
		5: numbers, 7: numbers, 12: pair,
		9:  {1: {9: pair, 8: exemplar}},                  // histograms
		10: {1: {1: pair, 8: nil, 9: nil, 11: exemplar}}, // exponential ones; nil has packed varints
		11: {1: {7: pair, 6: leaf}},                      // summaries
	}
	scope := messageShape{1: {3: pair}, 2: metric}
	return messageShape{1: {1: {1: pair, 3: leaf}, 2: scope, 1000: scope}}
}()

// size bounds the memory of a decoded message.
func (shape messageShape) size(message []byte, depth int) (int64, error) {
	if shape == nil {
		return largestStruct + fieldBytes*int64(len(message)), nil
	}
	if depth > deepest {
		return 0, errNested
	}
	size, f := int64(largestStruct), decode.Fields{Message: message}
	for f.Next() {
		size += fieldBytes
		if f.Tag&7 != decode.AsBytes {
			continue
		}
		if inner, ok := shape[f.Tag>>3]; ok {
			innerSize, err := inner.size(f.Bytes(), depth+1)
			if err != nil {
				return 0, err
			}
			size += innerSize
		} else {
			size += 2 * int64(f.Number)
		}
	}
	if f.Broken {
		return 0, errors.New("it is not protobuf")
	}
	return size, nil
}
