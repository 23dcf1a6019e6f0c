package samples

import (
	"hash/maphash"
	"iter"
	"math"
	"slices"
	"strings"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// A Kinship says which of some stored series are one family: the copies of a series, that series without a
// sender, and the same for the other spellings of its le. It depends only on labels, so it holds for all views of one Epoch.
//
// It is never modified, and has no pointers, so it is cheap to keep. The zero value has no series.
type Kinship []uint32

// kin is a Kinship, taken apart. Its first three words are the lengths of ids, sources and text, and those lists follow.
type kin struct {
	ids     []ID     // ascending
	members []member // beside ids
	sources []source
	text    []byte
}

type member struct {
	family   [2]uint64 // a hash of its labels. Two families get the same less often than memory fails
	next     int32     // the place of the family's next member. They form a ring
	source   int32
	spelling uint32 // a hash of its le
	kind     pairs.Kind
	isTwin   bool // its family is just two copies, of one group and one spelling
}

// A source is a pairs.Source whose sender is in a kin's text.
type source struct {
	group      pairs.Group
	start, end uint32
	standIn    bool
}

const kinshipHead = 3

func (k Kinship) open() (open kin) {
	if len(k) == 0 {
		return open
	}
	rest := k[kinshipHead:]
	open.ids, open.members = cutItems[ID](&rest, k[0]), cutItems[member](&rest, k[0])
	open.sources, open.text = cutItems[source](&rest, k[1]), cutItems[byte](&rest, k[2])
	return open
}

func wordsOf[T any](n int) int { return (n*int(unsafe.Sizeof(*new(T))) + 3) / 4 }

func cutItems[T any](rest *Kinship, n uint32) []T {
	words := wordsOf[T](int(n))
	items := mapped.Cast[T]((*rest)[:words])
	*rest = (*rest)[words:]
	return items[:n:n]
}

func (k *kin) source(m *member) pairs.Source {
	s := &k.sources[m.source]
	sender := k.text[s.start:s.end]
	return pairs.Source{Group: s.group, Sender: pairs.Sender(unsafe.String(unsafe.SliceData(sender), len(sender))), StandIn: s.standIn}
}

// place returns where an id is, or -1. It is quickest if that is soon after a place near.
func (k *kin) place(id ID, near int) int {
	if near >= len(k.ids) || k.ids[near] > id {
		near = 0
	}
	if near+1 < len(k.ids) && k.ids[near+1] == id {
		return near + 1
	}
	if at := near + index.Gallop(k.ids[near:], id); at < len(k.ids) && k.ids[at] == id {
		return at
	}
	return -1
}

// family yields a place, and those of the rest of its family.
func (k *kin) family(first int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for at := first; yield(at); {
			if at = int(k.members[at].next); at == first {
				return
			}
		}
	}
}

// With returns a Kinship that also has some of a view's series, whose ids ascend. That is k if it has them
// all. Otherwise the new one stays reserved in account.
func (k Kinship) With(v *View, ids []ID, account *budget.Account) (Kinship, error) {
	old := k.open()
	missing := func(yield func(ID) bool) {
		rest := old.ids
		for _, id := range ids {
			if len(rest) > 0 && rest[0] != id {
				rest = rest[index.Gallop(rest, id):]
			}
			if len(rest) > 0 && rest[0] == id {
				rest = rest[1:]
			} else if !yield(id) {
				return
			}
		}
	}
	count := 0
	for range missing {
		count++
	}
	if count == 0 {
		return k, nil
	}
	scope := account.Scope()
	defer scope.Close()
	const addedBytes, oldBytes = 136, 4 // in the lists and the map below
	if err := scope.Reserve(int64(addedBytes*count + oldBytes*len(old.ids))); err != nil {
		return nil, err
	}
	added, err := old.describe(v, slices.AppendSeq(make([]ID, 0, count), missing), scope)
	if err != nil {
		return nil, err
	}
	series := len(old.ids) + count
	words := kinshipHead + series + wordsOf[member](series) + wordsOf[source](len(added.sources)) + wordsOf[byte](len(added.text))
	if err := account.Reserve(4 * int64(words)); err != nil {
		return nil, err
	}
	k = make(Kinship, words)
	k[0], k[1], k[2] = uint32(series), uint32(len(added.sources)), uint32(len(added.text))
	all := k.open()
	all.fill(&old, &added)
	return k, nil
}

var familySeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// describe returns the members for some series, in no rings yet, with k's sources and theirs.
func (k *kin) describe(v *View, ids []ID, account *budget.Account) (kin, error) {
	const sourceBytes = 128 // beside its text, in a list and in a map
	if err := account.Reserve(int64(sourceBytes*len(k.sources) + 2*len(k.text))); err != nil {
		return kin{}, err
	}
	added := kin{ids: ids, members: make([]member, len(ids)), sources: slices.Clone(k.sources), text: slices.Clone(k.text)}
	numbers := make(map[pairs.Source]int32, len(k.sources))
	for i := range int32(len(k.sources)) {
		numbers[k.source(&member{source: i})] = i
	}
	var key []byte
	for i, id := range ids {
		if err := account.Err(); err != nil {
			return kin{}, err
		}
		key = v.index().AppendKey(key[:0], id)
		s := pairs.ParseSource(index.KeyValue(key, pairs.StoredLabel))
		number, known := numbers[s]
		if !known {
			if err := account.Reserve(int64(sourceBytes + 3*len(s.Sender))); err != nil {
				return kin{}, err
			}
			s.Sender, number = pairs.Sender(strings.Clone(string(s.Sender))), int32(len(added.sources))
			added.sources = append(added.sources, source{s.Group, uint32(len(added.text)), uint32(len(added.text) + len(s.Sender)), s.StandIn})
			added.text, numbers[s] = append(added.text, s.Sender...), number
		}
		m := &added.members[i]
		m.source, m.kind = number, pairs.KindOf(func(name string) string { return index.KeyValue(key, name) })
		key, m.family, m.spelling = familyOf(key)
	}
	return added, nil
}

// familyOf returns what a member notes of a stored series' key. It overwrites the key, and returns its memory.
func familyOf(key []byte) (_ []byte, family [2]uint64, spelling uint32) {
	key = index.DeleteLabel(key, pairs.StoredLabel)
	if le := index.KeyValue(key, labels.BucketLabel); le != "" {
		spelling = uint32(maphash.String(familySeeds[0], le))
		if bound := pairs.Bound(le); bound != le {
			key = index.SetLabel(key, labels.BucketLabel, bound)
		}
	}
	return key, [2]uint64{maphash.Bytes(familySeeds[0], key), maphash.Bytes(familySeeds[1], key)}, spelling
}

// fill has a blank kin take the members of two others, and puts the added ones into the rings of their families.
func (k *kin) fill(old, added *kin) {
	copy(k.sources, added.sources)
	copy(k.text, added.text)
	places := k.interleave(old, added)
	rings := make(map[[2]uint64]int32, len(places)/2)
	var mayHave [1 << 10]uint64 // a bit for each of those families, which spares most old members the map
	var firsts []int32
	for _, at := range places {
		m := &k.members[at]
		m.next = at
		if ring, found := rings[m.family]; found {
			k.splice(ring, at)
			continue
		}
		rings[m.family], firsts = at, append(firsts, at)
		mayHave[m.family[0]>>54] |= 1 << (m.family[0] % 64)
	}
	for at := int32(0); int(at) < len(k.members); at++ {
		if len(places) > 0 && places[0] == at {
			places = places[1:]
		} else if m := &k.members[at]; mayHave[m.family[0]>>54]>>(m.family[0]%64)&1 != 0 {
			if ring, found := rings[m.family]; found {
				k.splice(ring, at)
				delete(rings, m.family)
			}
		}
	}
	for _, first := range firsts {
		for at := range k.family(int(first)) {
			m := &k.members[at]
			twin := &k.members[m.next]
			a, b := k.source(m), k.source(twin)
			m.isTwin = twin != m && int(twin.next) == at && m.spelling == twin.spelling && a.Group == b.Group && a.Sender != "" && b.Sender != "" && !a.StandIn && !b.StandIn
		}
	}
}

// interleave copies the members of two kins, of which the old ones stay in their rings. It returns the places of the added ones.
func (k *kin) interleave(old, added *kin) (places []int32) {
	places = make([]int32, len(added.ids))
	if len(old.ids) == 0 || old.ids[len(old.ids)-1] < added.ids[0] { // as new series are
		copy(k.ids[copy(k.ids, old.ids):], added.ids)
		copy(k.members[copy(k.members, old.members):], added.members)
		for n := range places {
			places[n] = int32(len(old.ids) + n)
		}
		return places
	}
	moved := make([]int32, 0, len(old.ids)) // each old member's new place
	for at, n := 0, 0; at < len(k.ids); at++ {
		if i := len(moved); n == len(added.ids) || i < len(old.ids) && old.ids[i] < added.ids[n] {
			k.ids[at], k.members[at], moved = old.ids[i], old.members[i], append(moved, int32(at))
		} else {
			k.ids[at], k.members[at], places[n] = added.ids[n], added.members[n], int32(at)
			n++
		}
	}
	for _, at := range moved {
		k.members[at].next = moved[k.members[at].next]
	}
	return places
}

// splice makes one ring of the two that have these places.
func (k *kin) splice(a, b int32) {
	k.members[a].next, k.members[b].next = k.members[b].next, k.members[a].next
}

// Joined returns a view that Merges, and can read the series of a Kinship in some window. That must have all members
// of their families which may have a sample Around the window. A series that it lacks is read as it is stored.
func (v *View) Joined(k Kinship) *View {
	return &View{viewState: v.viewState, showing: merged, kin: k.open()}
}

// A relative is one stored series that has a part in a merged one.
type relative struct {
	id ID
	pairs.Source
	span timeRange // from its first sample to its last, with those after the view's pin
}

// relatives yields what pairs.Merger takes for the merged series of a place in v.kin.
func (v *View) relatives(first int) iter.Seq[relative] {
	return func(yield func(relative) bool) {
		k := &v.kin
		for at := range k.family(first) {
			m := &k.members[at]
			r := relative{id: k.ids[at], Source: k.source(m)}
			if m.spelling != k.members[first].spelling {
				if r.StandIn = true; r.Sender == "" {
					continue
				}
			}
			var alive bool
			if r.span.from, r.span.to, alive = v.spans.get(r.id); alive && r.id < v.next && r.span.from <= r.span.to && !yield(r) {
				return
			}
		}
	}
}

// lifeOf returns the times outside which the merged series of a place in v.kin has no sample and no marker.
func (v *View) lifeOf(at int) timeRange {
	life, isCopied := timeRange{math.MaxInt64, math.MinInt64}, false
	for r := range v.relatives(at) {
		if !r.StandIn {
			life, isCopied = life.cover(r.span), isCopied || r.Sender != ""
		}
	}
	if isCopied || int(v.kin.members[at].next) != at {
		life = life.widened(0, madeWithin)
	}
	return life
}

// madeWithin bounds the time from a sample to the stale marker that pairs.Merger makes to end it. It is PromQL's lookback.
const madeWithin = 5 * 60_000

// spanOf returns the times from the first sample to the last of a series as the view shows it, or of all its copies.
func (v *View) spanOf(id ID) (span timeRange, alive bool) {
	at := v.kin.place(id, 0)
	if at < 0 {
		span.from, span.to, alive = v.spans.get(id)
		return span, alive
	}
	span = timeRange{math.MaxInt64, math.MinInt64}
	for r := range v.relatives(at) {
		if !r.StandIn {
			span, alive = span.cover(r.span), true
		}
	}
	return span, alive
}

// anyRelative reports whether f holds for another stored series of a series' family.
func (v *View) anyRelative(id ID, f func(ID) bool) bool {
	if first := v.kin.place(id, 0); first >= 0 {
		for at := range v.kin.family(first) {
			if at != first && f(v.kin.ids[at]) {
				return true
			}
		}
	}
	return false
}
