package planted

import "testing"

var flawedNaps = map[string]edit{
	"a store naps beside a silent peer": {"replica/nap.go", " && g.announced.hearsAll", ""},
	"a peer that naps counts as silent": {"replica/peer.go", " || now < p.excusedTill", ""},
}

func TestFlawedNapsAreCaught(t *testing.T) {
	requireCaught(t, "query", "Nap|Sleep", flawedNaps)
	requireCaught(t, "cluster/feed", "Nap", map[string]edit{
		"a read goes by the lease of a nap": {"cluster/feed/idle.go", "if !w.takesForwarded && !w.stretched {", "if !w.takesForwarded {"},
	})
}
