package record

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/known"
)

func TestARuleThatIsEditedAsItsFileAndGroupAreRenamedRunsOnce(t *testing.T) {
	c := newCluster()
	c.save("a", files{"p": "g:A1"})
	c.save("b", files{"p": "g:A1"})
	c.save("a", files{"p": "", "q": "h:A2"})
	require.Equal(t, []string{"p=g:A1"}, c.texts())

	c.save("b", files{"p": "", "q": "h:A2"})
	require.Equal(t, []string{"q=h:A2"}, c.texts())
}

func TestAFileThatIsMergedIntoAnotherEndsWhenThatChanges(t *testing.T) {
	c := newCluster()
	c.save("a", files{"p": "g:A1", "q": "h:B1"})
	c.save("b", files{"p": "g:A1", "q": "h:B1"})
	c.save("a", files{"p": "", "q": "g:A2 h:B1"})
	require.Equal(t, []string{"p=g:A1", "q=h:B1"}, c.texts())

	c.down["b"] = true
	c.save("a", nil)
	require.Equal(t, []string{"q=g:A2 h:B1"}, c.texts())
	c.save("b", nil)
	require.Equal(t, []string{"q=g:A2 h:B1"}, c.texts(), "the outdated node does not bring it back")
}

func TestANewFileWaitsForNoNamesakeThatIsInForce(t *testing.T) {
	c := newCluster()
	for _, node := range []string{"a", "b", "c"} {
		c.save(node, files{"p": "g:A1"})
	}
	c.save("a", files{"p": "", "q": "g:A1"})
	c.save("b", files{"p": "", "q": "g:A1"})
	for _, node := range []string{"c", "b", "a"} {
		c.save(node, files{"r": "g:B1"})
	}
	c.down["c"] = true
	c.evaluated([]string{"a", "b"})
	require.Equal(t, []string{"q=g:A1", "r=g:B1"}, c.texts())
}

func TestARuleRunsOnceThoughOneRenameOvertakesAnother(t *testing.T) {
	c := newCluster()
	c.save("a", files{"p": "g:A1"})
	c.save("b", files{"p": "g:A1"})
	c.save("a", files{"p": "", "q": "g:A1"})
	c.save("b", files{"p": "", "r": "g:A2"})
	all := string(c.evaluated([]string{"a", "b"}))
	require.Equal(t, 1, strings.Count(all, "A"), all)
}

func TestARuleRunsOnceAfterItMovesToOrFromABadFile(t *testing.T) {
	for name, change := range map[string]files{
		"to a new file":              {"p": "g:B1", "new": "! A"},
		"to an old file":             {"p": "g:B1", "q": "! A C"},
		"merged into an old file":    {"p": "", "q": "! A B C"},
		"split":                      {"p": "", "q": "! A C", "new": "i:B1"},
		"out, to a new file":         {"p": "!", "new": "h:A2"},
		"out, to an old file":        {"p": "! B", "q": "h:A2,C1"},
		"to a file without words":    {"p": "g:B1", "new": "!?"},
		"out, and still named":       {"p": "! A B", "q": "h:A2,C1"},
		"out of one without words":   {"p": "!?", "new": "i:A1"},
		"as another leaves its file": {"p": "g:", "new": "! A", "q": "h:B1,C1"},
		"as another joins its file":  {"p": "g:B1,C1", "new": "! A", "q": "h:"},
	} {
		t.Run(name, func(t *testing.T) {
			c, nodes := newCluster(), []string{"a", "b"}
			for _, node := range nodes {
				c.save(node, files{"p": "g:A1,B1", "q": "h:C1"})
			}
			for _, node := range nodes {
				c.save(node, change)
				c.evaluated(nodes)
				require.Equal(t, []string{"p=g:A1,B1", "q=h:C1"}, c.texts())
				require.NotEmpty(t, c.Waiting(node))
			}
			for _, node := range nodes {
				c.save(node, files{"p": "g:B1", "q": "h:C1", "new": "i:A1"})
			}
			c.evaluated(nodes)
			require.Equal(t, []string{"new=i:A1", "p=g:B1", "q=h:C1"}, c.texts())
		})
	}
}

func TestABadFileHoldsBackNoOtherChange(t *testing.T) {
	c := newCluster()
	c.save("a", files{"p": "g:A1,B1", "q": "h:C1"})
	c.save("a", files{"p": "g:A2", "q": "! A C", "new": "h:D1"})
	require.Equal(t, []string{"new=h:D1", "p=g:A2", "q=h:C1"}, c.texts())
}

func TestAFileWithoutWordsHoldsBackOnlyWhatCameWithIt(t *testing.T) {
	c := newCluster()
	c.save("a", files{"p": "g:A1,B1,C1", "junk": "!?"})
	c.save("a", files{"p": "g:A1,B1"})
	require.Equal(t, []string{"p=g:A1,B1"}, c.texts())

	c.save("a", files{"p": "g:A1", "new": "!?"})
	c.save("a", files{"p": "g:A2"})
	require.Equal(t, []string{"p=g:A1,B1"}, c.texts(), "a second edit goes on waiting")
	c.save("a", files{"new": "h:B1"})
	require.Equal(t, []string{"new=h:B1", "p=g:A2"}, c.texts())
}

func TestNodesWithFilesOfTheirOwnMayShareARuleThroughARollout(t *testing.T) {
	c := newCluster()
	c.save("a", files{"p": "g:B1", "q": "h:A1"})
	c.save("b", files{"p": "g:B1", "r": "i:A1"})
	c.save("a", files{"p": "g:A2,B1"})
	c.evaluated([]string{"a", "b"})
	c.save("b", files{"p": "g:A2,B1"})
	c.evaluated([]string{"a", "b"})
	require.Equal(t, []string{"p=g:A2,B1", "q=h:A1", "r=i:A1"}, c.texts())
	require.Empty(t, slices.Concat(c.Waiting("a"), c.Waiting("b")))
}

// RR1.
func TestANodesOwnFileComesIntoForceDuringARollout(t *testing.T) {
	for name, path := range map[string]string{"with another's alert": "r", "at another's path": "q"} {
		t.Run(name, func(t *testing.T) {
			c := newCluster()
			c.save("a", files{"p": "g:B1", "q": "h:A1"})
			c.save("b", files{"p": "g:B1"})
			c.save("b", files{"p": "g:B2"})
			c.save("b", files{path: "i:A1"})
			c.save("a", files{"p": "g:B2"})
			c.evaluated([]string{"a", "b"})
			require.Equal(t, []string{"p=g:B2", "q=h:A1", path + "=i:A1"}, c.texts())
			require.Empty(t, slices.Concat(c.Waiting("a"), c.Waiting("b")))
		})
	}
}

// The nodes cannot tell this from a file that has a new name in each of two releases.
func TestKnownOwnFilesThatShareARuleComeDuringOneRollout(t *testing.T) {
	c := newCluster()
	c.save("a", files{"p": "g:B1"})
	c.save("b", files{"p": "g:B1"})
	c.save("b", files{"p": "g:B2"})
	c.save("a", files{"q": "h:A1"})
	c.save("b", files{"r": "i:A1"})
	c.save("a", files{"p": "g:B2"})
	c.evaluated([]string{"a", "b"})
	got, want := c.texts(), []string{"p=g:B2", "q=h:A1", "r=i:A1"}
	for _, t := range []text{"", "i:A1"} { // the remedy
		c.save("b", files{"r": t})
		c.evaluated([]string{"a", "b"})
	}
	require.Equal(t, want, c.texts())
	known.Bug(t, "RR1", func(t known.T) { require.Equal(t, want, got) })
}

// RR2.
func TestARuleRunsOnceThroughTwoBadReleases(t *testing.T) {
	for name, releases := range map[string][]files{
		"a file goes bad as it waits":         {{"p": "! B", "q": "h:A1"}, {"p": "g:A2,B1", "q": "!"}},
		"a bad file changes as another goes":  {{"p": "g:B1", "q": "! A"}, {"p": "", "q": "! A B"}},
		"so does one that cannot be read":     {{"p": "g:B1", "q": "! A"}, {"p": "", "q": "!?"}},
		"a file goes bad as another one goes": {{"p": "", "q": "! A", "r": "h:B1"}, {"q": "", "r": "! A B"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster()
			c.save("a", files{"p": "g:A1,B1"})
			for _, change := range releases {
				c.save("a", change)
				all := c.evaluated([]string{"a"})
				require.Equal(t, []int{1, 1}, []int{all.count("A"), all.count("B")}, all)
			}
		})
	}
}

func TestARuleRunsOnceThoughABadReleaseOvertakesAnother(t *testing.T) {
	c, nodes := newCluster(), []string{"a", "b"}
	for _, node := range nodes {
		c.save(node, files{"p": "g:A1,B1,C1"})
	}
	c.save("b", files{"p": "g:A1", "q": "h:B1,C1"})
	for _, node := range nodes {
		c.save(node, files{"p": "g:A1,B1", "q": "", "r": "! C"})
		c.evaluated(nodes)
	}
	all := c.evaluated(nodes)
	require.Equal(t, 1, all.count("C"), all)
}

func TestANameIsAmongTheWordsOfABadFile(t *testing.T) {
	for text, name := range map[string]string{
		"- alrt: Down\r\n": "Down", "- record:job:up": "job:up", `{"record":"job:up"}]`: "job:up", "alert: 'Disk is full, soon": "Disk is full, soon",
	} {
		require.Contains(t, WordsOf([]byte(text)), WordOf(name), text)
	}
	require.NotContains(t, WordsOf([]byte("alert: NodeDown")), WordOf("Down"))
}

// The name may be that of the rule itself, or be in another rule's expression.
func TestARuleRunsOnceAfterItLeavesABadFileThatStillNamesIt(t *testing.T) {
	c := newCluster()
	c.save("a", files{"p": "g:A1,B1"})
	c.save("a", files{"p": "! A B", "q": "h:A2"})
	all := string(c.evaluated([]string{"a"}))
	require.Equal(t, 1, strings.Count(all, "A"), all)
}

// A release says where each rule is, by its name.
type release map[string]place

type place struct {
	path, group string
	definition  int
}

// next moves and edits some of the rules.
func (r release) next(random *rand.Rand) {
	for _, name := range slices.Sorted(maps.Keys(r)) {
		p := r[name]
		if p.path == "" || random.IntN(2) == 0 {
			p.path = string("pqr"[random.IntN(3)])
		}
		if p.group == "" || random.IntN(3) == 0 {
			p.group = string("ghijkl"[random.IntN(6)])
		}
		if random.IntN(4) == 0 {
			p.definition++
		}
		r[name] = p
	}
}

// files has "" for each path that the release lacks.
func (r release) files() files {
	groups := map[place]string{}
	for _, name := range slices.Sorted(maps.Keys(r)) {
		groups[place{path: r[name].path, group: r[name].group}] += fmt.Sprint(name, r[name].definition, ",")
	}
	all := files{"p": "", "q": "", "r": ""}
	for _, p := range slices.SortedFunc(maps.Keys(groups), func(a, b place) int { return strings.Compare(a.group, b.group) }) {
		all[p.path] += text(p.group + ":" + groups[p] + " ")
	}
	return all
}

// evaluated lets the live nodes propose until they have heard of each other, and returns the texts that they then follow.
func (c *cluster) evaluated(nodes []string) (all text) {
	live := slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return !c.live(node) })
	for _, node := range slices.Repeat(live, 3) {
		c.save(node, nil)
	}
	seen := map[*File]bool{}
	for _, node := range live {
		for _, f := range c.Followed(node) {
			if !seen[f] {
				seen[f], all = true, all+text(f.Text)
			}
		}
	}
	return all
}

// The model repeats the rules of propose.go. This asks only for what they are meant to achieve.
func TestEachRuleRunsOnceAtEveryStepOfARollout(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		c, nodes, r := newCluster(), []string{"a", "b", "c"}[:2+random.IntN(2)], release{"A": {}, "B": {}, "C": {}}
		r.next(random)
		for _, node := range nodes {
			c.save(node, r.files())
		}
		story := fmt.Sprint("seed ", seed, ": ", r.files())
		check := func(step ...any) {
			story += fmt.Sprintln(step...)
			all := string(c.evaluated(nodes))
			for name := range r {
				require.Equal(t, 1, strings.Count(all, name), "rule %s in %q after %s", name, all, story)
			}
		}
		for range 2 {
			r.next(random)
			for _, i := range random.Perm(len(nodes)) {
				if node := nodes[random.IntN(len(nodes))]; random.IntN(3) == 0 {
					c.down[node] = true
					check(node, "crashes")
					c.down[node] = false
					check(node, "returns")
				}
				if random.IntN(2) == 0 {
					c.down[nodes[i]] = true
					check(nodes[i], "stops")
				}
				c.save(nodes[i], r.files())
				check(nodes[i], "gets", r.files())
			}
			for _, node := range nodes {
				require.Empty(t, c.Waiting(node), story)
			}
		}
	}
}

// A node may skip releases, so four may be about at once. One node at a time may be down.
func TestEachRuleRunsOnceWhileRolloutsOvertakeEachOther(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		c, nodes, r := newCluster(), []string{"a", "b", "c"}[:2+random.IntN(2)], release{"A": {}, "B": {}, "C": {}}
		r.next(random)
		for _, node := range nodes {
			c.save(node, r.files())
		}
		story := fmt.Sprintln("seed", seed, nodes, r.files())
		check := func(step ...any) {
			story += fmt.Sprintln(step...)
			all := c.evaluated(nodes)
			for name := range r {
				require.Equal(t, 1, all.count(name), "rule %s in %q after %s", name, all, story)
			}
		}
		give := func(node string) {
			if random.IntN(3) == 0 {
				other := nodes[random.IntN(len(nodes))]
				c.down = map[string]bool{other: !c.down[other]}
				check("down:", c.down)
			}
			c.save(node, r.files())
			check(node, "gets", r.files())
		}
		for range 3 {
			r.next(random)
			for _, i := range random.Perm(len(nodes))[:1+random.IntN(len(nodes))] {
				give(nodes[i])
			}
		}
		for _, node := range nodes {
			give(node)
		}
		clear(c.down)
		check("all are up")
		for _, node := range nodes {
			require.Empty(t, c.Waiting(node), story)
		}
	}
}

// withBadFile spoils one of a release's files, whose words stay unless it becomes unreadable.
func (r release) withBadFile(random *rand.Rand, unreadable bool) files {
	all, path := r.files(), r[string("ABC"[random.IntN(3)])].path
	all[path] = "!"
	for _, name := range slices.Sorted(maps.Keys(r)) {
		if r[name].path == path {
			all[path] += text(fmt.Sprint(" ", name, " ", r[name].definition))
		}
	}
	if unreadable && random.IntN(3) == 0 {
		all[path] = "!?"
	}
	return all
}

// badRollouts returns the story up to the first step at which some rule does not run once, or "". Half of its releases have a bad file.
func badRollouts(seed uint64, unreadable bool) (story string) {
	random := rand.New(rand.NewPCG(seed, 0))
	c, nodes, r := newCluster(), []string{"a", "b", "c"}[:2+random.IntN(2)], release{"A": {}, "B": {}, "C": {}}
	for i := range 4 {
		r.next(random)
		given, to := r.files(), random.Perm(len(nodes))
		if i > 0 && random.IntN(2) == 0 {
			given = r.withBadFile(random, unreadable)
		}
		if i > 0 {
			to = to[:1+random.IntN(len(nodes))]
		}
		for _, n := range to {
			c.save(nodes[n], given)
			story += fmt.Sprintln(nodes[n], "gets", given)
			if all := c.evaluated(nodes); all.count("A") != 1 || all.count("B") != 1 || all.count("C") != 1 {
				return story + fmt.Sprint("and then run: ", c.texts(), " ", all)
			}
		}
	}
	for _, node := range nodes {
		c.save(node, r.files())
	}
	if c.evaluated(nodes); slices.ContainsFunc(nodes, func(node string) bool { return len(c.Waiting(node)) > 0 }) {
		return story + "and files wait although all nodes have the last release, mended"
	}
	return ""
}

func TestEachRuleRunsOnceWhileBadReleasesOvertakeEachOther(t *testing.T) {
	seeds := []uint64{908, 915, 1327, 3849, 4473, 5096, 6182, 22136} // which have failed
	for seed := range uint64(200) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		require.Empty(t, badRollouts(seed, false), "seed %d", seed)
	}
	for _, seed := range []uint64{744, 3650, 12774, 15352, 16161, 17194, 19054} {
		require.Empty(t, badRollouts(seed, true), "seed %d, with files that cannot be read", seed)
	}
}

// A new file that has never been readable may be junk, so it holds back only what came with it.
func TestKnownARuleRunsOnceAfterItMovesIntoANewFileThatStaysUnreadable(t *testing.T) {
	c := newCluster()
	c.save("a", files{"p": "g:A1", "q": "h:B1"})
	c.save("a", files{"p": "", "new": "!?"})
	c.save("a", files{"q": ""})
	all := c.evaluated([]string{"a"})
	require.Equal(t, 1, all.count("A"))
	known.Bug(t, "RR2", func(t known.T) { require.Equal(t, 1, all.count("B"), all) })
}
