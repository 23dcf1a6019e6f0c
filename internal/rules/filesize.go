package rules

import (
	"fmt"
	"os"
	"strings"

	"github.com/dustin/go-humanize"
	"go.yaml.in/yaml/v3"
)

// Rules are kept beside the pool. These bounds refuse only a file that the node could not hold.
const (
	// fileShare is the part of a node's pool, one in so many, that a file may come to once all that it repeats is written out.
	fileShare = 2
	// valueBytes is the least that a key, value or list takes beside its text.
	valueBytes = 32
	// templateShare is the same for one template, which takes about so many times its length while it is parsed.
	templateShare = 256
)

func (f *files) checkSize(size int64) error {
	if most := f.memory / fileShare; size > most {
		return fmt.Errorf("it comes to over %s, with its aliases and its groups' labels written out for each rule: shorten it, or raise --memory-limit", humanize.IBytes(uint64(most)))
	}
	return nil
}

func (f *files) readText(path string) ([]byte, error) {
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
		if err := f.checkSize(info.Size()); err != nil {
			return nil, err
		}
	}
	return os.ReadFile(path)
}

// measure returns the size of a file with its aliases written out. It follows none, and parses no template.
func (f *files) measure(text []byte) (int64, error) {
	var document yaml.Node
	if yaml.Unmarshal(text, &document) != nil {
		return 0, nil // The library will say so.
	}
	return f.measureNode(&document, map[*yaml.Node]int64{})
}

func (f *files) measureNode(n *yaml.Node, anchors map[*yaml.Node]int64) (int64, error) {
	if n.Alias != nil {
		return anchors[n.Alias], nil // An anchor comes first. The library refuses one that contains itself.
	}
	size := int64(len(n.Value))
	if most := f.memory / templateShare; size > most && strings.Contains(n.Value, "{{") {
		return 0, fmt.Errorf("line %d: the template is over %s long: shorten it, or raise --memory-limit", n.Line, humanize.IBytes(uint64(most)))
	}
	size += valueBytes
	for _, child := range n.Content {
		more, err := f.measureNode(child, anchors)
		if err != nil {
			return 0, err
		}
		size += more
		if err := f.checkSize(size); err != nil {
			return 0, fmt.Errorf("line %d: %w", child.Line, err)
		}
	}
	if n.Anchor != "" {
		anchors[n] = size
	}
	return size, nil
}
