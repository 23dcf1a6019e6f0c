package decode

import (
	"cmp"
	"fmt"
	"io"
	"mime"
	"net/http"
	"strings"

	"github.com/fanoutdb/fanout/internal/base/budget"
)

const (
	MediaType = "application/x-protobuf"
	Message1  = "prometheus.WriteRequest"
	Message2  = "io.prometheus.write.v2.Request"

	MaxMessageBytes = 64 << 20  // before or after decompression
	MaxRecordBytes  = 256 << 20 // with every series' labels spelled out
	MaxPooledBytes  = 4 << 20
)

// A Protocol reads a request's body, and answers one that has succeeded with some status.
// It calls begin once the body has arrived, since a request's reused lists are not reserved.
type Protocol struct {
	Read        func(body io.Reader, account *budget.Account, begin func() *Decoder) error
	Acknowledge func(w http.ResponseWriter, status int)
	Translation string // equal on nodes that make the same samples of a request; empty for remote write
}

// RemoteWrite returns the protocol of remote write that a request's header names.
func RemoteWrite(header http.Header) (Protocol, error) {
	decode, err := chooseDecoder(header)
	read := func(body io.Reader, account *budget.Account, begin func() *Decoder) error {
		return ReadMessage(body, account, func(message []byte) error {
			d := begin()
			return d.Fill(func() error { return decode(d, message) })
		})
	}
	return Protocol{Read: read, Acknowledge: http.ResponseWriter.WriteHeader}, err
}

func chooseDecoder(header http.Header) (func(*Decoder, []byte) error, error) {
	if encoding := header.Get("Content-Encoding"); encoding != "" && !strings.EqualFold(encoding, "snappy") {
		return nil, fmt.Errorf("the Content-Encoding is %.100q: remote write uses snappy", encoding)
	}
	contentType := cmp.Or(header.Get("Content-Type"), MediaType)
	if media, parameters, err := mime.ParseMediaType(contentType); err == nil && media == MediaType {
		switch cmp.Or(parameters["proto"], Message1) {
		case Message1:
			return (*Decoder).Version1, nil
		case Message2:
			return (*Decoder).Version2, nil
		}
	}
	return nil, fmt.Errorf("the Content-Type is %.200q: use %s, with proto=%s or proto=%s", contentType, MediaType, Message1, Message2)
}
