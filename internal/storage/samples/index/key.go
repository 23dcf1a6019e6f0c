package index

import (
	"encoding/binary"
	"iter"
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
)

// maxString is the longest name or value that labels.Labels can hold.
const maxString = 1<<24 - 1

// AppendKey appends the key of a label set: its pairs in the order of their
// names, each a name and a value behind their lengths.
func AppendKey(dst []byte, ls labels.Labels) []byte {
	ls.Range(func(l labels.Label) { dst = AppendLabel(dst, l.Name, l.Value) })
	return dst
}

// AppendLabel appends one pair of a key.
func AppendLabel[Text string | []byte](dst []byte, name, value Text) []byte {
	dst = append(binary.AppendUvarint(dst, uint64(len(name))), name...)
	return append(binary.AppendUvarint(dst, uint64(len(value))), value...)
}

// KeyLabels returns a copy of the labels in a valid key.
func KeyLabels(key []byte) labels.Labels {
	b := labels.NewScratchBuilder(16)
	for rest := alias(key); rest != ""; {
		var name, value string
		name, value, rest = cutPair(rest)
		b.Add(name, value)
	}
	return b.Labels() // which copies the strings
}

// ValidKey reports whether key is the one key of some label set, with no empty value.
func ValidKey(key []byte) bool {
	previous := ""
	for rest := alias(key); rest != ""; {
		name, value, after := cutPair(rest)
		if name <= previous || value == "" {
			return false
		}
		previous, rest = name, after
	}
	return true
}

// cutPair splits the first pair off a key. A malformed pair has an empty value.
func cutPair(key string) (name, value, rest string) {
	if key != "" && key[0] < 0x80 { // Nearly always, both lengths take one byte.
		if middle := 1 + int(key[0]); middle < len(key) && key[middle] < 0x80 {
			if end := middle + 1 + int(key[middle]); end <= len(key) {
				return key[1:middle], key[middle+1 : end], key[end:]
			}
		}
	}
	name, rest = cutString(key)
	value, rest = cutString(rest)
	return name, value, rest
}

// CutPair splits the first pair off a valid key.
func CutPair(key string) (name, value, rest string) { return cutPair(key) }

func cutString(s string) (head, rest string) {
	if s != "" && s[0] < 0x80 && int(s[0]) < len(s) {
		return s[1 : 1+s[0]], s[1+s[0]:]
	}
	size, n := binary.Uvarint(unsafe.Slice(unsafe.StringData(s), len(s)))
	// A length padded with a zero byte would give one label set two keys.
	if n <= 0 || s[n-1] == 0 || size > uint64(min(len(s)-n, maxString)) {
		return "", ""
	}
	return s[n:][:size], s[n:][size:]
}

// KeyValue returns one label of a key, or "". The result shares the key's memory.
func KeyValue(key []byte, name string) string { return keyValue(alias(key), name) }

// KeyPairs yields the name and the value of each label of a key. They share the key's memory.
func KeyPairs(key []byte) iter.Seq2[string, string] {
	return func(yield func(name, value string) bool) {
		for rest := alias(key); rest != ""; {
			var name, value string
			name, value, rest = cutPair(rest)
			if !yield(name, value) {
				return
			}
		}
	}
}

// DeleteLabel removes one label from a valid key, in place.
func DeleteLabel(key []byte, name string) []byte {
	from, to := findLabel(key, name)
	return append(key[:from], key[to:]...)
}

// SetLabel gives a valid key a label, in place if it has room.
func SetLabel(key []byte, name, value string) []byte {
	from, to := findLabel(key, name)
	return slices.Replace(key, from, to, AppendLabel(make([]byte, 0, 192), name, value)...)
}

// findLabel returns where a label is in a key, or else where it would go.
func findLabel(key []byte, name string) (from, to int) {
	for rest := alias(key); rest != ""; from = len(key) - len(rest) {
		var other string
		if other, _, rest = cutPair(rest); other == name {
			return from, len(key) - len(rest)
		} else if other > name {
			break
		}
	}
	return from, from
}

func keyValue(key, name string) string {
	for key != "" {
		n, value, rest := cutPair(key)
		if n == name {
			return value
		}
		key = rest
	}
	return ""
}

func alias(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }
