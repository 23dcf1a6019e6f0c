package record

import (
	"cmp"
	"maps"
	"slices"
)

// The texts of different releases must not be mixed, or a rule that has moved would run twice, or not at all.

// A move is a node's text that differs from the one in force. A path that is gone has an empty one.
type move struct {
	Offer
	holding       *Holding
	since         uint64 // the epoch at which the path began to differ
	before, after []*Rule
	gain          map[uint64]int // how many more rules it has of each name, unless that is 0
}

type moves []move

func (k *disk) movesOf(offers []Offer, had map[string]*Holding, gone []*Holding) (all moves) {
	add := func(o Offer, h *Holding) {
		m := move{Offer: o, holding: h, since: cmp.Or(k.before[o.Path].GetWaitsSince(), k.Epoch), before: k.rulesOf(k.Files[h.File]), gain: map[uint64]int{}}
		for _, g := range o.Groups {
			m.after = append(m.after, g.Rules...)
		}
		for _, r := range m.before {
			m.gain[r.Name]--
		}
		for _, r := range m.after {
			m.gain[r.Name]++
		}
		maps.DeleteFunc(m.gain, func(_ uint64, n int) bool { return n == 0 })
		all = append(all, m)
	}
	for _, o := range offers {
		if f := k.Files[had[o.Path].File]; o.Hash != f.GetHash() && (f == nil || o.Refused == 0) {
			add(o, had[o.Path])
		}
	}
	for _, h := range gone {
		add(Offer{Path: string(h.Path), Tenant: k.Files[h.File].Tenant}, h)
	}
	return all
}

// rulesOf returns those of a file, which may be nil.
func (k *disk) rulesOf(f *File) (rules []*Rule) {
	for _, id := range f.GetGroups() {
		rules = append(rules, k.Groups[id].GetRules()...)
	}
	return rules
}

// isMade reports whether the draft has a move in force.
func (k *disk) isMade(m move) bool { return k.Files[m.holding.File].GetHash() == m.Hash }

// holdLinked is rule 8. It holds each move that exchanges rules with one that is held, or that waits for another reason.
func (all moves) holdLinked(held map[string]bool, waits func(move) bool) {
	byName := map[content]moves{}
	for _, m := range all {
		for name := range m.gain {
			c := content{m.Tenant, name, 0}
			byName[c] = append(byName[c], m)
		}
	}
	maps.DeleteFunc(byName, func(c content, some moves) bool { // unless one gains the name and another loses it
		return !slices.ContainsFunc(some, func(m move) bool { return m.gain[c.name]*some[0].gain[c.name] < 0 })
	})
	queue := slices.DeleteFunc(slices.Clone(all), func(m move) bool { return !held[m.Path] && !waits(m) })
	for i := 0; i < len(queue); i++ {
		for name := range queue[i].gain {
			c := content{queue[i].Tenant, name, 0}
			for _, m := range byName[c] {
				if !held[m.Path] {
					held[m.Path], queue = true, append(queue, m)
				}
			}
			delete(byName, c)
		}
	}
}

// holdReaders is rule 9. Or else an alert on the absence of a result would fire until the rollout had ended.
func (all moves) holdReaders(held map[string]bool, waits func(move) bool) {
	awaited := map[content]bool{}
	for _, m := range all {
		if m.Refused != 0 || !waits(m) {
			continue
		}
		had := map[[2]uint64]bool{}
		for _, r := range m.before {
			had[[2]uint64{r.Identity, r.Definition}] = true
		}
		for _, r := range m.after {
			if !had[[2]uint64{r.Identity, r.Definition}] {
				awaited[content{m.Tenant, r.Name, 0}], awaited[content{m.Tenant, 0, 0}] = true, true
			}
		}
	}
	for _, m := range all {
		if !waits(m) && slices.ContainsFunc(m.Reads, func(name uint64) bool { return awaited[content{m.Tenant, name, 0}] }) {
			held[m.Path] = true
		}
	}
}

// mayHaveMissed reports whether a file has come since the node fell out of step. One that it has lacked while in step is another node's own.
func (k *disk) mayHaveMissed(f *File) bool {
	return f.Since >= k.behindSince
}

// rivals is rule 7. It returns the files that the node now begins to follow, as if it had had their paths.
func (k *disk) rivals(all moves, had map[string]*Holding) (rivals []*Holding) {
	if k.behindSince == k.Epoch {
		return nil
	}
	gained := map[content]bool{}
	for _, m := range all {
		for _, r := range m.after {
			gained[content{m.Tenant, r.Name, r.Identity}] = gained[content{m.Tenant, r.Name, r.Identity}] || m.gain[r.Name] > 0
		}
	}
	for path, ids := range k.atPath {
		f := k.Files[ids[0]]
		isGained := func(r *Rule) bool { return gained[content{f.Tenant, r.Name, r.Identity}] }
		if had[path] == nil && k.Files[k.before[path].GetFile()] == nil && k.mayHaveMissed(f) && k.by.Covers(path) && slices.ContainsFunc(k.rulesOf(f), isGained) {
			rivals = append(rivals, &Holding{Path: []byte(path), File: ids[0], Hash: f.Hash, Epoch: k.behindSince, Gone: true})
		}
	}
	return rivals
}
