package record

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/cespare/xxhash/v2"
)

// A bad file cannot be parsed, but its words suggest which rules have moved into it or out of it. That is a guess, so it only delays other texts.

func endsWord(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`,[]{}"'`, r) }

func wordHash(word []byte) uint32 { return uint32(xxhash.Sum64(word)) }

// WordOf returns the Rule.Word of a metric or an alert.
func WordOf(name string) uint32 {
	var longest []byte
	for word := range bytes.FieldsFuncSeq([]byte(name), endsWord) {
		if len(word) > len(longest) {
			longest = word
		}
	}
	return wordHash(longest)
}

// WordsOf returns the Offer.Words of a text.
func WordsOf(text []byte) []uint32 {
	var words []uint32
	for word := range bytes.FieldsFuncSeq(text, endsWord) {
		words = append(words, wordHash(word))
		if _, value, _ := bytes.Cut(word, []byte(":")); len(value) > 0 { // The typo may be a missing space.
			words = append(words, wordHash(value))
		}
	}
	slices.Sort(words)
	return slices.Clone(slices.Compact(words))
}

func (o Offer) mentions(r *Rule) bool {
	_, has := slices.BinarySearch(o.Words, r.Word)
	return has
}

// heldBack is rule 6. It returns the paths that wait.
func (k *disk) heldBack(offers []Offer, had map[string]*Holding, gone []*Holding) map[string]bool {
	bad := slices.DeleteFunc(slices.Clone(offers), func(o Offer) bool { return len(o.Words) == 0 })
	if len(bad) == 0 {
		return nil
	}
	left := map[content]bool{} // the rules in force that their bad files no longer name
	for _, o := range bad {
		for _, r := range k.rulesOf(k.Files[had[o.Path].File]) {
			if !o.mentions(r) {
				left[content{o.Tenant, r.Name, r.Identity}] = true
			}
		}
	}
	offers, had = slices.Clone(offers), maps.Clone(had)
	for _, h := range gone {
		offers, had[string(h.Path)] = append(offers, Offer{Path: string(h.Path), Tenant: k.Files[h.File].Tenant}), h
	}
	var waits []string
	names, paths := map[string][]content{}, map[content][]string{} // which texts gain or lose rules of which names
	for _, o := range offers {
		f := k.Files[had[o.Path].File]
		if o.Hash == f.GetHash() || f != nil && o.Refused != 0 {
			continue
		}
		before, after, gain := k.rulesOf(f), []*Rule(nil), map[uint64]int{}
		for _, g := range o.Groups {
			after = append(after, g.Rules...)
		}
		for _, r := range before {
			gain[r.Name]--
		}
		for _, r := range after {
			gain[r.Name]++
		}
		maps.DeleteFunc(gain, func(_ uint64, n int) bool { return n == 0 })
		for name := range gain {
			c := content{o.Tenant, name, 0}
			names[o.Path], paths[c] = append(names[o.Path], c), append(paths[c], o.Path)
		}
		movesIn := func(r *Rule) bool {
			return gain[r.Name] < 0 && slices.ContainsFunc(bad, func(b Offer) bool {
				return b.Tenant == o.Tenant && b.mentions(r) && (!had[o.Path].Gone || k.Files[had[b.Path].File] != nil)
			})
		}
		movesOut := func(r *Rule) bool { return gain[r.Name] > 0 && left[content{o.Tenant, r.Name, r.Identity}] }
		if slices.ContainsFunc(before, movesIn) || slices.ContainsFunc(after, movesOut) {
			waits = append(waits, o.Path)
		}
	}
	held := map[string]bool{}
	for i := 0; i < len(waits); i++ { // A rule that moves between one of these and another text must run once too.
		held[waits[i]] = true
		for _, name := range names[waits[i]] {
			waits = append(waits, paths[name]...)
			delete(paths, name)
		}
		delete(names, waits[i])
	}
	return held
}

// rulesOf returns those of a file, which may be nil.
func (k *disk) rulesOf(f *File) (rules []*Rule) {
	for _, id := range f.GetGroups() {
		rules = append(rules, k.Groups[id].GetRules()...)
	}
	return rules
}
