package rules

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/test/known"
)

// A countingNode counts the ruler's looks at the settings, of which it takes one for each source that it considers.
type countingNode struct {
	fakeNode
	looks *atomic.Int64
}

func (n countingNode) Settings() settings.Settings {
	n.looks.Add(1)
	return n.fakeNode.Settings()
}

// A template has made groups that all record and read one metric, without labels that tell them apart.
func TestKnownAGroupCostsNoMoreBesideManyThatShareItsMetric(t *testing.T) {
	looksOfEach := func(groups int64) (looks int64) {
		inWorld(t, func(w *world) {
			var text strings.Builder
			for i := range groups {
				fmt.Fprintf(&text, `{name: g%d, interval: 5s, rules: [{record: r, expr: 'sum(x{s="%[1]d"})'}, {record: q, expr: 'r{s="%[1]d"}'}]},`, i)
			}
			w.save("rules", "groups: [%s]", text.String())
			w.start("a")
			config, node := w.ruler("a").config, countingNode{fakeNode{world: w, name: "a"}, new(atomic.Int64)}
			w.kill("a")
			r := start(config, node)
			w.set(func() { w.rulers["a"] = r })
			time.Sleep(30 * time.Second)
			node.looks.Store(0)
			time.Sleep(20 * time.Second)
			looks = node.looks.Load() / groups
		})
		return looks
	}
	few, many := looksOfEach(4), looksOfEach(100)
	known.Bug(t, "XM4", func(t known.T) { require.Less(t, many, 2*few) })
}
