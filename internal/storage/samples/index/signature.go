package index

import "github.com/prometheus/prometheus/model/labels"

// A Signature is a Bloom filter of some labels. A series can satisfy a selector only if its signature has
// every bit of the selector's. So a new series is ruled out by 16 bytes in a list, and its key is not read.
//
// The zero value has no labels, and rules out nothing.
type Signature [2]uint64

func (s *Signature) add(name, value string) {
	s.addHash(hashPair(alias(AppendLabel(make([]byte, 0, 128), name, value))))
}

func (s *Signature) addHash(h uint32) {
	s[0] |= 1<<(h%64) | 1<<(h>>8%64)
	s[1] |= 1<<(h>>16%64) | 1<<(h>>24%64)
}

// Require adds the label that a series must have to satisfy m, if there is one.
func (s *Signature) Require(m *labels.Matcher) {
	if m.Type == labels.MatchEqual && m.Value != "" {
		s.add(m.Name, m.Value)
	}
}

func (s *Signature) covers(t Signature) bool { return t[0]&^s[0]|t[1]&^s[1] == 0 }
