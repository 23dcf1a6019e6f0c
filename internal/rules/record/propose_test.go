package record

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type files = map[string]text

func TestAnOutdatedNodeRollsNothingBack(t *testing.T) {
	c := newCluster()
	c.save("a", files{"p": "g:A1"})
	c.save("b", files{"p": "g:A1"})
	c.down["a"] = true
	c.save("b", files{"p": "g:A2"})
	c.down["b"] = true
	c.save("a", nil)
	require.Equal(t, []string{"p=g:A2"}, c.texts())
	require.Len(t, c.Waiting("a"), 1)

	c.unlisted["b"] = true
	c.save("a", nil)
	require.Equal(t, []string{"p=g:A1"}, c.texts(), "until no node has the other text")
}

func TestUnrelatedTextsAtOnePathRunSideBySide(t *testing.T) {
	c := newCluster()
	c.save("a", files{"p": "g:A1"})
	c.save("b", files{"p": "h:B1"})
	c.down["a"] = true
	c.save("b", files{"p": "i:B2"})
	require.Equal(t, []string{"p=g:A1", "p=i:B2"}, c.texts())
	require.Equal(t, "i:B2", string(c.Followed("b")[0].Text))

	c.save("a", files{"p": "i:B2"})
	require.Equal(t, []string{"p=i:B2"}, c.texts())
}

func TestANodeThatReplacesAnotherKeepsAFileThatItsBadOneMayBe(t *testing.T) {
	for stray, want := range map[text][]string{"": {"p=g:A1"}, "!": nil} {
		c := newCluster()
		c.save("a", files{"p": "g:A1", "new": stray})
		c.unlisted["a"] = true
		c.save("b", files{"new": "!"})
		require.Equal(t, want, c.texts())
		c.save("b", files{"new": "g:A1"})
		require.Equal(t, []string{"new=g:A1"}, c.texts())
	}
}

func TestANodeIsNotDroppedByOneWithAnOlderTopology(t *testing.T) {
	by := func(name string, topology int64) Proposer {
		return Proposer{Name: name, Stamp: 1, Topology: topology, Listed: func(string) bool { return false }}
	}
	r := new(Record)
	r = r.With(r.Propose(by("new", 2), []Offer{{Path: "p", Hash: 1}}))
	require.Nil(t, r.Propose(by("old", 1), nil))
	require.True(t, r.With(r.Propose(by("old", 3), nil)).IsEmpty())
}

func TestAnEndingStaysUntilItIsRetired(t *testing.T) {
	c := newCluster()
	c.save("a", files{"p": "g:A1,B1 h:C1"})
	c.save("a", files{"p": "g:A1"})
	c.save("a", files{"p": ""})
	endings := c.Endings()
	require.Equal(t, []Ending{{hashOf("p/h"), 2}, {hashOf("p/g"), 3}}, endings)
	require.Len(t, c.Groups[hashOf("p/g")].RulesOf(endings[1]), 2)
	require.True(t, c.With(c.Propose(Proposer{Name: "a", Retired: endings}, nil)).IsEmpty())
}
