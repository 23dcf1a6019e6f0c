//go:build !amd64

package decode

import "github.com/klauspost/compress/snappy"

func decompress(message, body []byte) error {
	_, err := snappy.Decode(message, body)
	return err
}
