package store_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/storage/pairs/pairstest"
)

// live delivers each sample a few seconds after its time. It calls look every 15 s, once caches must have all that was delivered.
func (c *haCluster) live(look func(now int64)) {
	for i := range c.sent {
		c.sent[i].due = c.sent[i].T + c.Int64N(8*second)
	}
	slices.SortStableFunc(c.sent, func(a, b haSample) int { return cmp.Compare(a.due, b.due) })
	for settling := 26 * time.Second; len(c.sent) > 0; settling = 5 * time.Second {
		due, _ := slices.BinarySearchFunc(c.sent, time.Now().UnixMilli(), func(s haSample, t int64) int { return cmp.Compare(s.due, t) })
		c.deliver(due)
		time.Sleep(settling)
		look(time.Now().UnixMilli())
		time.Sleep(max(15*time.Second-settling, 0))
	}
}

func panelAt(text string, now int64) query.Request {
	const step = 5 * second
	return query.Request{Text: text, Start: now/step*step - 10*minute, End: now / step * step, Step: step}
}

// A timely sample outdates only the cached steps that the stores have not called settled.
func TestCachedPanelsEqualTheModelOfHAGroupsAtThePresent(t *testing.T) {
	for seed := *haFirstSeed; seed < *haFirstSeed+max(*haSeeds/4, 1); seed++ {
		t.Run(fmt.Sprint("first-seed=", seed), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startHACluster(t, seed)
				c.nodes[1].close()
				c.nodes[1] = c.nodes[0]
				shift := time.Now().UnixMilli() + 5*minute - c.end
				for i := range c.sent {
					c.sent[i].T += shift
				}
				c.live(func(now int64) {
					model, series := c.model()
					merged := queryable(series, model.Views())
					for _, text := range []string{`m`, `state{id="0"}`, `up`, `sum(rate(job:m[2m]))`, `b{id="1"}`, `count(m{id="0"}) + count(state{id="0"})`} {
						c.compare(merged, panelAt(text, now))
					}
				})
			})
		})
	}
}

func TestAHealthyPairKeepsItsRecentStepsCached(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startHACluster(t, 0)
		start := time.Now().UnixMilli()
		c.sent = nil
		for at := start - 20*minute; at < start+3*minute; at += 15 * second {
			for i, sender := range []string{"a", "b"} {
				series := labels.FromStrings("__name__", "m", "cluster", "east", "__replica__", sender)
				c.sent = append(c.sent, haSample{Sent: pairstest.Sent{Sample: pairstest.Sample{T: at + int64(i)*7*second, V: 1}, Labels: series}})
			}
		}
		c.live(func(now int64) {
			panel := panelAt(`sum(m)`, now)
			result, err := c.nodes[0].Query(t.Context(), panel, nil)
			require.NoError(t, err)
			if computed := (panel.End-panel.Start)/panel.Step + 1 - int64(result.Stats.CachedSteps); now > start+90*second {
				require.LessOrEqual(t, computed*panel.Step, minute)
			}
		})
	})
}
