package api

import (
	"encoding/json"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/fanoutdb/fanout/internal/base/budget"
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

func TestAGroupInJSONIsStoredAsJSONReadsIt(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	space := func() string { return pick("", " ", "\n\t", "\r\n") }
	quoted := func() (text string) {
		for range random.IntN(5) {
			text += pick("a", " ", "#", ": ", "é🔥", `\/`, `\\`, "/", `\"`, `\n`, `\t`, `\u0000`, `\ud83d\udd25`, "\x7f", "\u0085", "\u2028", "\uffff")
		}
		return space() + `"` + text + `"` + space()
	}
	c := &call{account: budget.NewPool("test", 1<<40).Open()}
	for range 5000 {
		text := space() + `{"limit":10,"rules":[{` + quoted() + ":" + quoted() + "}]}" + space()
		var sent any
		require.NoError(t, json.Unmarshal([]byte(text), &sent))
		tree, err := c.parseYAML([]byte(pick("", "\ufeff") + text))
		require.NoError(t, err, text)
		stored, err := encodeYAML(tree)
		require.NoError(t, err)
		var read map[string]any
		require.NoError(t, yaml.Unmarshal(stored, &read), text)
		require.Equal(t, map[string]any{"limit": 10, "rules": sent.(map[string]any)["rules"]}, read, text)
	}
	for _, text := range []string{`{"name": "\ud83d"}`, "{\"name\": \"\xff\"}"} {
		_, err := c.parseYAML([]byte(text))
		require.Error(t, err, text)
	}
}
