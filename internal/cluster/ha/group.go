package ha

import (
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fanoutdb/fanout/internal/base/version"
)

// A group is a book as one HA group of one tenant sees it. A sender's id stands only for its name and its group's,
// and other tenants use the same names.
type group struct {
	*Book
	senders map[uint64]*Sender
}

func (b *Book) in(hash uint64) group {
	if b.asV2() {
		return group{b, b.state.Senders}
	}
	return group{b, b.state.Groups[hash].GetSenders()}
}

// found is in for a group that is about to get a sender.
func (b *Book) found(hash uint64) group {
	if b.asV2() {
		return b.in(hash)
	}
	if b.state.Groups[hash] == nil {
		b.state.Groups[hash] = &Group{}
		b.bytes += b.state.Groups[hash].bytes()
	}
	if g := b.state.Groups[hash]; g.Senders == nil {
		g.Senders = map[uint64]*Sender{}
	}
	return b.in(hash)
}

// groups has each sender in exactly one of its elements.
func (b *Book) groups() iter.Seq[group] {
	return func(yield func(group) bool) {
		for _, g := range b.state.Groups {
			if !yield(group{b, g.Senders}) {
				return
			}
		}
		yield(group{b, b.state.Senders})
	}
}

// asV2 reports whether the book must decide exactly as release 0.2.0 does, whose replicas may be applying the same log.
// Every rule that has changed since asks this.
func (b *Book) asV2() bool { return b.state.Version == 0 }

// reachV3 gives each group its own senders. One that several groups shared is copied, with only what each group's targets show of it.
// No sample that version 2 took is after latest.
func (b *Book) reachV3(latest int64) {
	b.state.Version = uint32(version.V3)
	type member struct{ group, sender uint64 }
	old, shared := b.state.Senders, map[uint64]bool{}
	sharesUpWith := map[member][]uint64{}
	for _, f := range b.state.Families {
		for _, tg := range f.Targets {
			tg.Doubted, tg.Parcels, tg.ParcelsDue = append(tg.Doubted, tg.Parcels...), nil, 0
			tg.Common = &Common{Hashes: appendLabelHashes(nil, tg.Labels), After: latest}
			b.sweepFormerAlerts(f, tg)
			for _, m := range tg.Members {
				if old[m.Sender] == nil {
					continue
				}
				if g := b.found(f.Group); g.senders[m.Sender] == nil && old[m.Sender].Group != f.Group {
					g.senders[m.Sender], shared[m.Sender] = proto.CloneOf(old[m.Sender]), true
				}
				key := member{f.Group, m.Sender}
				_, sentUp := tg.lastUp(m)
				for _, other := range tg.Members {
					if _, too := tg.lastUp(other); sentUp && too && !slices.Contains(sharesUpWith[key], other.Sender) {
						sharesUpWith[key] = append(sharesUpWith[key], other.Sender)
					}
				}
			}
		}
	}
	for id, s := range old {
		if s.Joined != 0 || s.Group != 0 { // Cluster version 1 did not record its group.
			b.found(s.Group).senders[id] = s
			delete(old, id)
		}
	}
	for hash, g := range b.state.Groups {
		for id, s := range g.Senders {
			s.Group = hash
			if shared[id] {
				s.keepUpsWith(sharesUpWith[member{hash, id}])
			}
		}
	}
	b.recount()
}

// keepUpsWith forgets that a sender has shared an up with any but some senders. It is among those itself if it has sent one.
func (s *Sender) keepUpsWith(others []uint64) {
	if len(others) == 0 {
		s.LastUp = 0
	}
	for _, twin := range s.Twins {
		if !slices.Contains(others, twin.Sender) {
			twin.UpUntil, twin.CommonUps, twin.StrangersUntil = 0, 0, 0
		}
	}
}

// rename lets the first sender that had some id before cluster version 3 keep it, with its turns.
func (b *Book) rename(r *Report) {
	g := b.in(r.Group)
	g.resolve(r)
	if old := g.senders[r.Former]; !b.asV2() && old != nil && old.Renamed == 0 && g.senders[r.Sender] == nil {
		old.Renamed = r.Sender
	}
	g.resolve(r)
}

func (g group) resolve(r *Report) {
	if r.Latter != 0 && !g.asV2() {
		r.Sender, r.Former, r.Latter = r.Latter, r.Sender, 0
	}
	if r.Former != 0 && g.senders[r.Former].GetRenamed() == r.Sender {
		r.Sender, r.Former = r.Former, 0
	}
}

// adopt moves a sender that only cluster version 1 knew into a group, with its twins.
func (b *Book) adopt(hash, id uint64) {
	if s := b.state.Senders[id]; s != nil {
		delete(b.state.Senders, id)
		s.Group, b.found(hash).senders[id] = hash, s
		for _, twin := range s.Twins {
			b.adopt(hash, twin.Sender)
		}
	}
}
