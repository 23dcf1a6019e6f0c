package record

import (
	"bytes"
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

// holdForBadFiles is rule 6.
func (k *disk) holdForBadFiles(held map[string]bool, all moves, offers []Offer, had map[string]*Holding) {
	for _, bad := range offers {
		if bad.Refused == 0 || len(all) == 0 {
			continue
		}
		h, inForce := had[bad.Path], k.Files[had[bad.Path].File]
		has := ByPlace(k.rulesOf(inForce))
		for _, m := range all {
			if m.Tenant != bad.Tenant || m.Path == bad.Path {
				continue
			}
			// The words cannot tell if there are none, or if a name is still among them. Then the file's age does, unless a text of it is in force and it has no words.
			hasWords, cameWithIt := len(bad.Words) > 0, h.RefusedAt >= m.since
			movesIn := func(r *Rule) bool {
				return m.gain[r.Name] < 0 && (bad.mentions(r) || !hasWords && (cameWithIt || inForce != nil && !bad.LacksRoom))
			}
			movesOut := func(r *Rule) bool {
				return m.gain[r.Name] > 0 && has[Place{Identity: r.Identity}] != nil && (!bad.LacksRoom && !bad.mentions(r) || cameWithIt)
			}
			if (!m.holding.Gone || inForce != nil) && slices.ContainsFunc(m.before, movesIn) || slices.ContainsFunc(m.after, movesOut) {
				held[m.Path] = true
			}
		}
	}
}
