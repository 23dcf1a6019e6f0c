package ha

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// Two sites may share their group, their senders' names, a job and an instance, and differ only in an external label.
// Such a label is on every series of a request. So any label may be one until a request has had it on only some
// series, or with several values in one target, and until then a series belongs only to an up that agrees in it.

// mostInner bounds the names that a group remembers.
const mostInner = 4096

func (g *Group) has(name string) bool {
	_, found := slices.BinarySearch(g.GetInner(), xxhash.Sum64String(name))
	return found
}

func (g *Group) bytes() int64 {
	if g == nil {
		return 0
	}
	return int64(itemBytes + (copies+1)*8*len(g.Inner))
}

// newPartial returns the names in the report's Partial that its group has yet to learn, if it has room.
func (h *hearing) newPartial() (names [][]byte) {
	g := h.state.Groups[h.report.Group]
	for _, name := range h.report.Partial {
		if !g.has(string(name)) && len(g.GetInner())+len(names) < mostInner && h.sender != nil && h.roomy() {
			names = append(names, name)
		}
	}
	return names
}

func (h *hearing) learnPartial() {
	names, old := h.newPartial(), h.state.Groups[h.report.Group]
	if len(names) == 0 || h.sender.Group != h.report.Group {
		return
	}
	g := &Group{Inner: slices.Clone(old.GetInner()), Senders: old.GetSenders()}
	for _, name := range names {
		g.Inner = append(g.Inner, xxhash.Sum64(name))
	}
	slices.Sort(g.Inner)
	h.state.Groups[h.report.Group] = g
	h.bytes += g.bytes() - old.bytes()
}

// isPartial reports whether this request or an earlier one of the group has had a label on only some of its series.
func (h *hearing) isPartial(name string) bool {
	return h.state.Groups[h.report.Group].has(name) || named(h.report.Partial, name)
}

// isInner reports whether a label is known not to tell sites apart.
func (b *Book) isInner(f *Family, name string) bool {
	return b.state.Groups[f.Group].has(name) || named(f.Inner, name)
}

// tellsSites reports whether a label may tell sites apart, by all that is known with this request.
func (h *hearing) tellsSites(f *Family, name string) bool {
	return !h.isPartial(name) && !named(f.Inner, name)
}

// fits reports whether series with some labels, and others that vary, agree with an up in all that could tell sites apart.
func (h *hearing) fits(f *Family, up, labels []byte, varying [][]byte) bool {
	return bytes.Equal(up, labels) || h.includes(f, labels, up, varying) && h.includes(f, up, labels, nil)
}

// includes reports whether a key has each label of another that could tell sites apart, but for some names.
func (h *hearing) includes(f *Family, key, other []byte, except [][]byte) bool {
	for name, value := range samples.KeyPairs(other) {
		if samples.KeyValue(key, name) != value && h.tellsSites(f, name) && !named(except, name) {
			return false
		}
	}
	return true
}
