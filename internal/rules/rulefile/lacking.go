package rulefile

import (
	"bytes"
	"fmt"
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
		if key, value, isPair := bytes.Cut(word, []byte(":")); isPair { // JSON needs no space between them.
			words[wordHash(key)], words[wordHash(value)] = true, true
		}
		if words[wordHash(word)] = true; len(words) > mostWords {
			return nil
		}
	}
	return slices.Sorted(maps.Keys(words))
}

func (f file) hasWord(hash uint32) bool {
	_, has := slices.BinarySearch(f.words, hash)
	return has
}

// MayLack reports whether a group of a tenant may be in a file of which nothing is loaded. Its trace is zero if that is not known.
func (set *Set) MayLack(tenant string, group Trace) bool {
	return slices.ContainsFunc(set.lacking[tenant], func(f file) bool {
		renamed := f.words == nil && !set.files[group.File]
		return group == Trace{} || slices.Contains(f.hashes, group.File) || f.hasWord(group.Name) || renamed
	})
}

// LacksAny reports whether there is such a file.
func (set *Set) LacksAny() bool { return len(set.lacking) > 0 }

// Lacks reports whether a Trace.File is that of such a file.
func (set *Set) Lacks(tenant string, hash uint32) bool {
	return slices.ContainsFunc(set.lacking[tenant], func(f file) bool { return slices.Contains(f.hashes, hash) })
}

// A Footing is how an alerting rule stood among the files while it was loaded. Once its text is gone, that shows where it may be.
type Footing struct {
	Definition uint64
	Name       uint32 // a hash of the longest word in the alert's name
	Namesakes  int    // the rules of its identity in other files
	Refused    string // the digests of its tenant's other files that were refused, up to mostRefused
}

const mostRefused = 32

func (f file) digest() string { return fmt.Sprintf("%08x ", uint32(xxhash.Sum64String(f.content))) }

// FootingOf returns that of a rule in a group.
func (set *Set) FootingOf(g *Group, r *Rule) Footing {
	now := Footing{Definition: r.Definition, Name: nameHash(r.Alert)}
	for id, h := range set.homes[r.Key()] {
		if set.Groups[id].Trace.File != g.Trace.File {
			now.Namesakes += len(h.rules)
		}
	}
	refused := slices.Concat(set.lacking[g.Tenant], set.outdated[g.Tenant])
	for _, f := range refused[:min(len(refused), mostRefused)] {
		if !slices.Contains(f.hashes, g.Trace.File) { // Its own may yet be renamed.
			now.Refused += f.digest()
		}
	}
	return now
}

// HasSuccessor reports whether a loaded rule may have taken the place of one with some key. A namesake that ran beside it has not.
func (set *Set) HasSuccessor(key uint64, was Footing) bool {
	var namesakes int
	for _, h := range set.homes[key] {
		namesakes += len(h.rules)
	}
	return namesakes > was.Namesakes || set.Has(key, was.Definition)
}

// MayHide reports whether a tenant's rule may have moved to a file of which nothing is loaded. Such
// a file has changed since, and has the alert's name or shows no rule at all. In the latter case it must be
// unreadable or begin like a rule file, unless the rule's own file, whose Trace.File is given, is gone.
func (set *Set) MayHide(tenant string, own uint32, was Footing) bool {
	return slices.ContainsFunc(set.lacking[tenant], func(f file) bool {
		spoilt := !f.hasWord(nameHash("expr")) && (f.words == nil || f.hasWord(nameHash("groups")) || !set.files[own])
		return (f.hasWord(was.Name) || spoilt) && !strings.Contains(was.Refused, f.digest())
	})
}
