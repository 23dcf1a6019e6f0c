package ingest

import (
	"bytes"
	"cmp"
	"math"
	"net/http"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/test/known"
)

// This file is about a standby's write that is under way during a deletion.

// heldAcross sends a standby's own series that has been held up across some deletions, each with its selectors.
func (s *realStage) heldAcross(deletions ...[]string) (status int, seal *heldSeal, putOff bool) {
	sent, own := monotonic.Now(), scrapedNow("b", standbysOwn)
	s.wait(second)
	for _, selectors := range deletions {
		matchers, err := plan.AllFeatures.Parser().ParseMetricSelectors(selectors)
		require.NoError(s.t, err)
		s.delete(matchers)
	}
	s.wait(2 * second)
	seal = new(heldSeal)
	s.adjust = func(r *Router) { r.seal = seal }
	node := s.withRouter()
	defer node.router.Close()
	node.router.Watch(func(d Delivery) { putOff = d.PutOff })
	node.router.pulse.last = sent
	return node.write(own).Code, seal, putOff
}

func (s *realStage) delete(selectors [][]*labels.Matcher) {
	var lookup wire.Encoder
	plan.NewLookup(plan.SendSeries, plan.Lookup{Matchers: selectors, MinT: math.MinInt64, MaxT: math.MaxInt64}).Encode(&lookup)
	_, err := s.router.admin.DeleteSeries(s.t.Context(), lookup.B)
	require.NoError(s.t, err)
}

func TestADeletionFailsOnlyAStandbysWriteOfItsSeries(t *testing.T) {
	const own, junk, fails = `{series="own"}`, `{series="junk"}`, http.StatusServiceUnavailable
	withSteadyPair(t, func(t *testing.T, s *realStage) {
		for _, c := range []struct {
			name      string
			deletions [][]string
			status    int
		}{
			{"its series", [][]string{{own}}, fails},
			{"another series", [][]string{{junk}}, http.StatusAccepted},
			{"its group", [][]string{{`{cluster="c",series!=""}`}}, fails},
			{"a label that it lacks", [][]string{{`{series="own",pod=""}`}}, fails},
			{"a regular expression", [][]string{{`{series=~"o.+"}`}}, fails},
			{"the second selector", [][]string{{junk, own}}, fails},
			{"an earlier deletion", [][]string{{own}, {junk}}, fails},
			{"the last of very many", [][]string{append(numbered(`{series="junk%d"}`, 300), own)}, fails},
			{"very many others since", append([][]string{{own}}, slices.Repeat([][]string{numbered(`{series="junk%d"}`, 60)}, 5)...), fails},
			{"another job's", [][]string{{`{series="own",job="other"}`}}, http.StatusAccepted},
		} {
			status, seal, putOff := s.heldAcross(c.deletions...)
			require.Equal(t, c.status, status, c.name)
			require.False(t, seal.held, "the seal waits for %s", c.name)
			require.False(t, putOff, "rules wait for %s", c.name)
			s.scrapeAsPair(1)
		}
	})
}

// The book may keep no label of a deletion, and a hash cannot stand for a regular expression.
func TestKnownADeletionByARegexpFailsNoStandbysWriteOfOtherSeries(t *testing.T) {
	withSteadyPair(t, func(t *testing.T, s *realStage) {
		status, _, _ := s.heldAcross([]string{`{series=~"junk.+"}`})
		known.Bug(t, "RG2", func(t known.T) { require.Equal(t, http.StatusAccepted, status) })
	})
}

func TestAFenceCoversOnlyItsTenantsSeries(t *testing.T) {
	for _, owner := range []string{"", "a"} {
		for _, deleter := range []string{"", "a", "x"} {
			t.Run(owner+","+deleter, func(t *testing.T) {
				f := newFleet(t)
				f.owner = owner
				for at := int64(0); at < 60; at += 15 {
					f.write("a", at, 1, nodeUp)
					f.write("b", at+7, 2, nodeUp, standbysOwn)
				}
				plea := f.pleas[slices.IndexFunc(f.pleas, func(p *ha.Plea) bool { return bytes.Contains(p.Samples, []byte("own")) })]
				plea.SentAfter = f.now()
				f.wait(second)
				scope, err := tenant.Parse(cmp.Or(deleter, "heir"), "heir")
				require.NoError(t, err)
				all := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchRegexp, "series", ".+")}}
				f.commit(&ha.Request{Erased: []*ha.Order{{}}, Fences: ha.FencesOf(scope, all)})
				fenced := func() bool { return f.commit(&ha.Request{Pleas: []*ha.Plea{plea}}).Answers[0].Fenced }
				require.Equal(t, owner == deleter, fenced())
				f.wait(12 * minute)
				require.Empty(t, f.book.State().Fences)
				require.True(t, fenced())
				f.stored()
			})
		}
	}
}
