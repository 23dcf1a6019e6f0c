package record

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
)

// A text is a rule file in few words: "g:A1,B2 h:A1" has the groups g and h, whose rules A and B have the definitions 1 and 2.
// One that begins with "!" is bad, and may name some rules: "! A B". The text "!?" cannot be read at all.
type text string

func (t text) bad() bool { return strings.HasPrefix(string(t), "!") }

var ruleNames = []string{"A", "B", "C"}

func (t text) count(rule string) int { return strings.Count(string(t), rule) }

func (t text) groups() map[string][]string {
	groups := map[string][]string{}
	for group := range strings.FieldsSeq(string(t)) {
		name, rules, _ := strings.Cut(group, ":")
		groups[name] = strings.FieldsFunc(rules, func(r rune) bool { return r == ',' })
	}
	return groups
}

func (t text) overlaps(other text) bool {
	for name, rules := range t.groups() {
		for otherName, others := range other.groups() {
			isAmongOthers := func(r string) bool { return slices.ContainsFunc(others, func(o string) bool { return o[0] == r[0] }) }
			if name == otherName || slices.ContainsFunc(rules, isAmongOthers) {
				return true
			}
		}
	}
	return false
}

// A model is all but rule 5 of propose.go, plainly. It keeps every epoch, where the record keeps stamps.
type model struct {
	inForce  map[string]text // by path
	proposed map[string]int64
	came     map[string]int64
	has      map[string]map[string]*had // by node and path
	epochs   []epoch
}

type had struct {
	good, now            text // The former is "" until the path has had a good text.
	since                int64
	badSince, waitsSince int64
	follows, gone        bool
	missed               bool // its file was removed without it
}

type epoch struct {
	stamp int64
	rules map[string][]string // by path and group
}

func (m *model) anyOther(node, path string, test func(string, *had) bool) bool {
	for other, paths := range m.has {
		if h := paths[path]; other != node && h != nil && h.follows && test(other, h) {
			return true
		}
	}
	return false
}

// propose takes what a node has on its disk, and the last good texts that it has read since it started.
func (m *model) propose(now int64, node string, disk, read map[string]text, live func(string) bool) {
	for held := map[string]bool{}; ; {
		if trial := m.clone(); trial.try(now, node, disk, read, live, held) {
			*m = *trial
			return
		}
	}
}

func (m *model) clone() *model {
	c := &model{maps.Clone(m.inForce), maps.Clone(m.proposed), maps.Clone(m.came), map[string]map[string]*had{}, slices.Clip(m.epochs)}
	for node, paths := range m.has {
		c.has[node] = map[string]*had{}
		for path, h := range paths {
			c.has[node][path] = new(*h)
		}
	}
	return c
}

// try reports false if it has had to hold more paths.
func (m *model) try(now int64, node string, disk, read map[string]text, live func(string) bool, held map[string]bool) bool {
	own, before, behindSince := m.has[node], maps.Clone(m.inForce), now
	for path, h := range own {
		if h.gone || !h.now.bad() && (!h.follows || h.good != m.inForce[path]) {
			behindSince = min(behindSince, cmp.Or(h.waitsSince, h.since))
		}
		if h.now.bad() {
			behindSince = min(behindSince, h.badSince)
		}
	}
	keepsPath := func(path string) bool {
		return m.anyOther(node, path, func(other string, h *had) bool { return !h.gone && live(other) })
	}
	for path, t := range disk {
		h := own[path]
		if h == nil {
			h = &had{since: now}
			own[path] = h
		}
		if h.gone || read[path] != "" && read[path] != h.good {
			h.since, h.missed = now, false
		}
		if t != h.now {
			h.badSince = now
		}
		if h.now, h.gone, h.follows = t, false, m.inForce[path] != ""; read[path] != "" {
			h.good = read[path]
		}
	}
	moves := map[string]text{} // what the node has in place of the texts in force
	for path, h := range own {
		if read[path] != before[path] && (!h.follows && disk[path] != "" || h.follows && !disk[path].bad()) {
			moves[path] = read[path]
		}
	}
	gain := func(path, rule string) int { return moves[path].count(rule) - before[path].count(rule) }
	for path, t := range before {
		for other := range maps.Clone(moves) {
			isGained := func(rule string) bool { return t.count(rule) > 0 && gain(other, rule) > 0 }
			if m.came[path] >= behindSince && (own[path] == nil || disk[path] == "" && !own[path].follows) && slices.ContainsFunc(ruleNames, isGained) {
				own[path], moves[path], held[path] = &had{good: t, now: t, follows: true, gone: true, since: behindSince}, "", true
			}
		}
	}
	for path := range moves {
		for other, t := range disk {
			cameWithIt := own[other].badSince >= cmp.Or(own[path].waitsSince, now)
			for _, rule := range ruleNames {
				movesIn := gain(path, rule) < 0 && (t.count(rule) > 0 || t == "!?" && (cameWithIt || own[other].follows)) && (disk[path] != "" || own[other].follows)
				movesOut := gain(path, rule) > 0 && before[other].count(rule) > 0 && (t.count(rule) == 0 || cameWithIt)
				if t.bad() && other != path && (movesIn || movesOut) {
					held[path] = true
				}
			}
		}
	}
	for path, t := range disk {
		h := own[path]
		kept := m.anyOther(node, path, func(other string, o *had) bool {
			return !o.gone && o.good == m.inForce[path] && (live(other) && !o.now.bad() || h.since <= m.proposed[path])
		})
		if h.follows && !t.bad() && t != m.inForce[path] && !kept && !held[path] {
			m.inForce[path], m.proposed[path] = t, h.since
		}
	}
	var givenUp []text
	for path, h := range own {
		switch _, onDisk := disk[path]; {
		case !onDisk && !h.follows:
			delete(own, path)
		case !onDisk && !h.gone:
			h.gone, h.since = true, cmp.Or(h.waitsSince, now)
		}
		if h.follows && (h.gone && keepsPath(path) || !h.gone && !h.now.bad() && h.now != m.inForce[path]) {
			givenUp = append(givenUp, m.inForce[path])
		}
	}
	for path, h := range own {
		var overtaken bool
		for other, t := range m.inForce {
			overtaken = overtaken || h.missed && m.proposed[other] > h.since && t.overlaps(h.good) && keepsPath(other)
		}
		wentBad := h.now.bad() && h.waitsSince != 0
		if !h.follows && read[path] != "" && !wentBad && !slices.ContainsFunc(givenUp, h.good.overlaps) && !overtaken && !held[path] {
			h.follows, m.inForce[path], m.proposed[path], m.came[path] = true, h.good, h.since, now
		}
	}
	all := slices.Collect(maps.Values(own))
	has := func(test func(*had) bool) bool { return slices.ContainsFunc(all, test) }
	var letGo []string
	for path, h := range own {
		renamedTo := func(w *had) bool {
			explained := has(func(o *had) bool { return o.gone && o.now == w.now })
			elsewhere := has(func(o *had) bool { return o.follows && !o.gone && o.now == h.now }) && h.good == m.inForce[path]
			tookItIn := has(func(o *had) bool { return o.gone && o.now == w.now && o.now.bad() && o.badSince >= h.since })
			return !w.follows && (w.now == h.now || !elsewhere && (tookItIn || !explained && (w.since >= h.since || w.now.bad() && w.badSince >= h.since)))
		}
		var merged bool
		for other, w := range own {
			merged = merged || w.follows && !w.gone && !w.now.bad() && w.now != m.inForce[other] && w.now.overlaps(m.inForce[path])
		}
		if h.gone && !has(renamedTo) && !merged && !held[path] {
			letGo = append(letGo, path)
		}
	}
	for _, path := range letGo {
		if delete(own, path); !keepsPath(path) {
			delete(m.inForce, path)
			for _, paths := range m.has {
				if h := paths[path]; h != nil && h.follows {
					h.follows, h.missed = false, true
				}
			}
		}
	}
	heldAtFirst := len(held)
	for path := range moves {
		for other := range moves {
			isShared := func(rule string) bool { return gain(path, rule)*gain(other, rule) < 0 }
			if other != path && m.inForce[other] != moves[other] && slices.ContainsFunc(ruleNames, isShared) {
				held[path], held[other] = true, true
			}
		}
	}
	for path, h := range own {
		t, is := moves[path]
		if h.waitsSince = cmp.Or(h.waitsSince, now); !is || t == m.inForce[path] {
			h.waitsSince = 0
		}
	}
	e := epoch{now, map[string][]string{}}
	for path, t := range m.inForce {
		for name, rules := range t.groups() {
			e.rules[path+"/"+name] = rules
		}
	}
	m.epochs = append(m.epochs, e)
	return len(held) == heldAtFirst
}

// since returns the stamp from which something has been true of every epoch.
func (m *model) since(holds func(map[string][]string) bool) (stamp int64) {
	for _, e := range slices.Backward(m.epochs) {
		if !holds(e.rules) {
			break
		}
		stamp = e.stamp
	}
	return stamp
}

// A cluster is the real record, with some nodes.
type cluster struct {
	*Record
	now        int64
	disk, read map[string]map[string]text // by node and path
	down       map[string]bool
	unlisted   map[string]bool
}

func newCluster() *cluster {
	return &cluster{Record: new(Record), disk: map[string]map[string]text{}, read: map[string]map[string]text{}, down: map[string]bool{}, unlisted: map[string]bool{}}
}

func hashOf(s string) uint64 { return xxhash.Sum64String(s) }

// save changes some of a node's files, where "" deletes one, and has it propose.
func (c *cluster) save(node string, files map[string]text) {
	if c.disk[node] == nil {
		c.disk[node], c.read[node] = map[string]text{}, map[string]text{}
	}
	maps.Copy(c.disk[node], files)
	maps.DeleteFunc(c.disk[node], func(_ string, t text) bool { return t == "" })
	maps.DeleteFunc(c.read[node], func(path string, _ text) bool { return c.disk[node][path] == "" })
	var offers []Offer
	for _, path := range slices.Sorted(maps.Keys(c.disk[node])) {
		o, t := Offer{Path: path}, c.disk[node][path]
		switch {
		case t == "!?":
			o.Refused = hashOf(string(t))
		case t.bad():
			o.Refused, o.Words = hashOf(string(t)), WordsOf([]byte(t))
		default:
			c.read[node][path] = t
		}
		if good := c.read[node][path]; good != "" {
			o.Hash, o.Text, o.Groups = hashOf(string(good)), []byte(good), outlinesOf(path, good)
		}
		offers = append(offers, o)
	}
	c.now++
	c.down[node] = false
	c.Record = c.With(c.Propose(Proposer{
		Name: node, Stamp: c.now, Live: c.live, Listed: func(node string) bool { return !c.unlisted[node] }, Covers: func(string) bool { return true },
	}, offers))
}

func (c *cluster) live(node string) bool { return !c.down[node] }

func outlinesOf(path string, t text) (all []*Group) {
	groups := t.groups()
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		g := &Group{Id: hashOf(path + "/" + name), Name: hashOf(name), Revision: hashOf(fmt.Sprint(groups[name]))}
		for _, r := range groups[name] {
			g.Rules = append(g.Rules, &Rule{Identity: hashOf(r[:1]), Name: hashOf(r[:1]), Definition: hashOf(r), Word: WordOf(r[:1])})
		}
		all = append(all, g)
	}
	return all
}

func (c *cluster) texts() (all []string) {
	for _, f := range c.Files {
		all = append(all, string(f.Path)+"="+string(f.Text))
	}
	slices.Sort(all)
	return all
}

// randomText has a group in common with every other text of its path, so that rule 5 has no say.
func randomText(random *rand.Rand, path string) (t text) {
	for i, group := range []string{path, "g", "h"} {
		if i > 0 && random.IntN(3) > 0 {
			continue
		}
		t += text(group + ":")
		for _, rule := range ruleNames {
			if random.IntN(3) == 0 {
				t += text(fmt.Sprint(rule, random.IntN(2), ","))
			}
		}
		t += " "
	}
	return t
}

// Changes reach three nodes late, in part or never, while those stop and start.
func TestTheRecordIsThatOfTheModel(t *testing.T) {
	nodes, paths := []string{"a", "b", "c"}, []string{"p", "q", "r"}
	for seed := range uint64(300) {
		random, c := rand.New(rand.NewPCG(seed, 0)), newCluster()
		m := &model{inForce: map[string]text{}, proposed: map[string]int64{}, came: map[string]int64{}, has: map[string]map[string]*had{"a": {}, "b": {}, "c": {}}}
		var story strings.Builder
		step := func(node string, files map[string]text) {
			fmt.Fprintf(&story, "\n%s: %q, down %v", node, files, c.down)
			c.save(node, files)
			m.propose(c.now, node, c.disk[node], c.read[node], c.live)
			requireSame(t, m, c, fmt.Sprint("seed ", seed, &story))
			epoch := c.Epoch
			if c.save(node, nil); c.Epoch != epoch { // It may join a file that it has just made way for, but no text may change back.
				m.propose(c.now, node, c.disk[node], c.read[node], c.live)
				requireSame(t, m, c, fmt.Sprint("again, seed ", seed, &story))
			}
		}
		wanted := map[string]text{"always": "always:"}
		for _, node := range nodes {
			step(node, wanted)
		}
		for range 80 {
			switch node, path, event := nodes[random.IntN(3)], paths[random.IntN(3)], random.IntN(16); event {
			case 0, 1, 2:
				wanted[path] = randomText(random, path)
			case 3:
				wanted[path] = []text{"!", "! A B", "!?"}[random.IntN(3)]
			case 4:
				wanted[path] = ""
			case 5:
				c.down[node] = true
				clear(c.read[node])
			case 6, 7:
				step(node, map[string]text{path: wanted[path]})
			case 8, 9:
				step(node, nil)
			default:
				step(node, wanted)
			}
		}
		for path, t := range wanted { // Once all have the same good files, just those are in force.
			if t.bad() {
				wanted[path] = ""
			}
		}
		for _, node := range slices.Concat(nodes, nodes) {
			step(node, wanted)
		}
		maps.DeleteFunc(wanted, func(_ string, t text) bool { return t == "" })
		require.Equal(t, wanted, m.inForce, "seed %d%s", seed, &story)
	}
}

func requireSame(t *testing.T, m *model, c *cluster, story string) {
	var want []string
	for path, t := range m.inForce {
		want = append(want, path+"="+string(t))
	}
	slices.Sort(want)
	require.Equal(t, want, c.texts(), story)
	seen := map[string]bool{}
	for _, e := range m.epochs {
		for name := range e.rules {
			seen[name] = true
		}
	}
	require.Len(t, c.Groups, len(seen), story)
	for name := range seen {
		g, rules := c.Groups[hashOf(name)], m.epochs[len(m.epochs)-1].rules[name]
		exists := func(all map[string][]string) bool { _, has := all[name]; return has }
		require.Equal(t, m.since(func(all map[string][]string) bool { return !exists(all) }), g.Ended, story)
		if g.Ended == 0 {
			require.Equal(t, m.since(exists), g.Began, story)
		}
		for _, rule := range ruleNames {
			isNamed := func(r string) bool { return r[:1] == rule }
			isThere := func(all map[string][]string) bool { return slices.ContainsFunc(all[name], isNamed) }
			place := Place{Identity: hashOf(rule)}
			if i := slices.IndexFunc(rules, isNamed); i >= 0 {
				r := ByPlace(g.Rules)[place]
				require.Equal(t, m.since(isThere), r.Joined, story)
				require.Equal(t, m.since(func(all map[string][]string) bool {
					return slices.Contains(slices.Concat(slices.Collect(maps.Values(all))...), rules[i])
				}), r.Defined, story)
			} else if slices.ContainsFunc(m.epochs, func(e epoch) bool { return isThere(e.rules) }) {
				require.Equal(t, m.since(func(all map[string][]string) bool { return !isThere(all) }), ByPlace(g.Gone)[place].GetLeft(), story)
			}
		}
	}
}
