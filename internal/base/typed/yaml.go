package typed

import (
	"bytes"
	"io"

	"go.yaml.in/yaml/v3"
)

// HasLaterDocuments reports whether anything follows the first YAML document of a text. Decoders read only that one, without a word.
// An empty document, such as a last "---" opens, does not count. It is false if the first is malformed, which the caller's decoder reports.
func HasLaterDocuments(text []byte) bool {
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	if decoder.Decode(new(yaml.Node)) != nil {
		return false
	}
	for {
		var next yaml.Node
		switch err := decoder.Decode(&next); {
		case err == io.EOF:
			return false
		case err != nil || next.Content[0].ShortTag() != "!!null":
			return true
		}
	}
}
