package rulefile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/known"
)

// Each group reads the results of all the others, or only its own.
func TestKnownLinksBetweenGroupsAreCounted(t *testing.T) {
	const groups, pointerBytes = 200, 8
	load := func(operator string) (held, links int64) {
		f := newFolder(t, 256<<20)
		set := f.load("groups:\n" + numbered(groups, `- {name: g%d, rules: [{record: r, expr: 'sum(r{service`+operator+`"s%[1]d"})', labels: {service: s%[1]d}}]}`+"\n"))
		require.Empty(t, set.Refused)
		for _, v := range set.vertices {
			for _, selector := range v.next {
				links += int64(len(selector.next))
			}
		}
		return f.held, links
	}
	few, _ := load("=")
	held, links := load("!=")
	known.Bug(t, "XM9", func(t known.T) {
		require.GreaterOrEqual(t, held-few, (links-groups)*pointerBytes, "for %d links", links)
	})
}
