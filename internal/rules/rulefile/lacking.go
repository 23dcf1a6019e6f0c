package rulefile

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/cespare/xxhash/v2"
)

// A file that has been refused from the start may have groups that ran before, under its own path or another.
// It cannot be parsed, but its words show which names it does not have.

// A Trace is what a group is known by once its text is gone: hashes of its path, as that is in its ID, and of the longest word in its name.
type Trace struct{ File, Name uint32 }

// mostWords bounds what is kept of a refused file.
const mostWords = 1 << 14

func endsWord(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(",[]{}", r) }

func wordHash(word []byte) uint32 { return uint32(xxhash.Sum64(bytes.Trim(word, `"'`))) }

func nameHash(name string) uint32 {
	var longest []byte
	for word := range bytes.FieldsFuncSeq([]byte(name), endsWord) {
		if len(word) > len(longest) {
			longest = word
		}
	}
	return wordHash(longest)
}

// wordsOf returns the hashes of a text's words, or nil if it has none or too many.
func wordsOf(text []byte) []uint32 {
	words := map[uint32]bool{}
	for word := range bytes.FieldsFuncSeq(text, endsWord) {
		if words[wordHash(word)] = true; len(words) > mostWords {
			return nil
		}
	}
	return slices.Sorted(maps.Keys(words))
}

// MayLack reports whether a group of a tenant may be in a file of which nothing is loaded. Its trace is zero if that is not known.
func (set *Set) MayLack(tenant string, group Trace) bool {
	return slices.ContainsFunc(set.lacking[tenant], func(f file) bool {
		_, named := slices.BinarySearch(f.words, group.Name)
		renamed := f.words == nil && !set.files[group.File]
		return group == Trace{} || slices.Contains(f.hashes, group.File) || named || renamed
	})
}

// Lacks reports whether a Trace.File is that of such a file.
func (set *Set) Lacks(tenant string, hash uint32) bool {
	return slices.ContainsFunc(set.lacking[tenant], func(f file) bool { return slices.Contains(f.hashes, hash) })
}
