package rulestore

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACopyFollowsAnyEdits(t *testing.T) {
	random, want := rand.New(rand.NewPCG(1, 2)), map[[3]string]string{}
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	var state, copied *State
	for range 3000 {
		owner, namespace, name, text := pick("", "a", "ab"), pick("b", "bb"), pick("", "b", "c", "d", "e"), pick("", "1", "2", "3")
		if name == "" {
			text = ""
		}
		state, _ = state.Apply(&Edit{Group: NewGroup(owner, namespace, name, []byte(text)), MostBytes: 1000})
		maps.DeleteFunc(want, func(k [3]string, _ string) bool {
			return k[0] == owner && k[1] == namespace && (name == "" || k[2] == name)
		})
		if text != "" {
			want[[3]string{owner, namespace, name}] = text
		}
		if random.IntN(3) > 0 {
			continue
		}
		var err error
		copied, err = copied.Update(func(r *Request) (*Reply, error) { return state.Answer(r), nil })
		require.NoError(t, err)
		got := map[[3]string]string{}
		for _, g := range copied.GetGroups() {
			got[[3]string{g.Owner, g.Namespace, g.Name}] = string(g.Text)
		}
		require.Equal(t, want, got)
	}
}

func TestALimitRefusesOnlyAnEditThatTakesMoreRoom(t *testing.T) {
	var full *State
	for i := range 3 {
		full, _ = full.Apply(&Edit{Group: NewGroup("a", "n", fmt.Sprint(i), []byte("text")), MostBytes: 1000})
	}
	for _, c := range []struct {
		owner, name, text     string
		overGroups, overBytes bool
	}{{"a", "0", "same", false, false}, {"a", "0", "", false, false}, {"a", "0", "longer", false, true}, {"a", "new", "x", true, true}, {"b", "new", "x", false, true}} {
		next, reply := full.Apply(&Edit{Group: NewGroup(c.owner, "n", c.name, []byte(c.text)), MostGroups: 1, MostBytes: 1})
		require.Equal(t, []bool{c.overGroups, c.overBytes, c.overBytes}, []bool{reply.OverGroups, reply.OverBytes, next == full}, c)
	}
}

// Texts of one length may take any room once they are parsed.
func TestAnEditCountsOnlyBesideTheGroupsThatItWasCheckedWith(t *testing.T) {
	edit := func(name, text string, beside *State) *Edit {
		return &Edit{Group: NewGroup("", "n", name, []byte(text)), MostBytes: 100, CheckedBeside: new(beside.GetHash())}
	}
	var state *State
	state, _ = state.Apply(edit("a", "small", state))
	state, _ = state.Apply(edit("b", "small", state))
	first, second := edit("a", "large", state), edit("b", "large", state)
	for _, e := range []*Edit{first, first, second} {
		var reply *Reply
		state, reply = state.Apply(e)
		require.Equal(t, e == second, reply.OverBytes)
	}
	require.Equal(t, "small", string(state.Groups[1].Text))
}

// Each part is sent twice, and a group is loaded between any two.
func TestALargeCommitIsMadeWholeOrNotAtAll(t *testing.T) {
	var state *State
	commitOf := func(name string, size int) *Commit {
		return &Commit{Beside: state.GetRecord().GetHash(), Entries: []*Group{NewGroup("", "kind", name, make([]byte, size))}}
	}
	var meanwhile *Commit
	var call func(*Request) (*Reply, error)
	call = func(r *Request) (reply *Reply, _ error) {
		if other := meanwhile; other != nil && r.Edit.Part.Offset > 0 {
			meanwhile = nil
			_, _ = other.Send(call)
		}
		state, _ = state.Apply(&Edit{Group: NewGroup("", "n", "g", []byte("text")), MostBytes: 100})
		state, reply = state.Apply(r.Edit)
		state, _ = state.Apply(r.Edit)
		return reply, nil
	}
	for _, c := range []struct {
		name  string
		rival bool
		want  []string
	}{{"a", false, []string{"a"}}, {"b", true, []string{"a", "rival"}}, {"b", false, []string{"a", "b", "rival"}}} {
		if c.rival {
			meanwhile = commitOf("rival", 1)
		}
		done, err := commitOf(c.name, 3*partBytes).Send(call)
		require.NoError(t, err)
		require.Equal(t, !c.rival, done)
		copied, err := new(State).Update(func(r *Request) (*Reply, error) {
			r.OfRecord = true
			reply := state.Answer(r)
			reply.CutToPage()
			return reply, nil
		})
		require.NoError(t, err)
		var names []string
		for _, e := range copied.Groups {
			names = append(names, e.Name)
		}
		require.Equal(t, c.want, names)
		require.Len(t, state.Groups, 1)
	}
}
