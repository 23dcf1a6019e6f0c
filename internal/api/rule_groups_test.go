package api

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

func TestAStoredGroupKeepsItsTextInEveryStyle(t *testing.T) {
	random, valid := rand.New(rand.NewPCG(1, 2)), 0
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	for range 20_000 {
		quote, head := pick("", "", "", `"`, "'"), ""
		if quote == "" {
			head = pick("", "|", "|-", "|+", "|2", ">", ">-", ">+", ">2") + pick("", " # why")
		}
		text := "rules:\n  - summary: " + quote + head
		for range random.IntN(5) {
			text += "\n      " + pick("", "a b", "  indented", "\ttab", "* item ", "# no comment", "é 🔥", "---")
		}
		text += quote + pick("", "\n", "\n\n# comment\n") + pick("", "\nname: g\n")
		var sent any
		var tree yaml.Node
		if yaml.Unmarshal([]byte(text), &tree) != nil || tree.Decode(&sent) != nil {
			continue
		}
		valid++
		keepText(&tree)
		stored, err := encodeYAML(tree.Content)
		require.NoError(t, err)
		var read []any
		require.NoError(t, yaml.Unmarshal(stored, &read), text)
		require.Equal(t, []any{sent}, read, text)
	}
	require.Greater(t, valid, 10_000)
}
