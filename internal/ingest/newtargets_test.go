package ingest

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// This file has targets that a standby finds first.

func TestAStandbyTakesOverAmongManyTargetsOfOneInstance(t *testing.T) {
	const sites = 1040
	s := newScene(t)
	siteOf := func(i int) string { return fmt.Sprint(site, "/", i) }
	scrapeAll := func(sender string, at int64) {
		s.scrape(sender, host, at, "up", "x")
		for i := range sites - 1 {
			s.scrape(sender, siteOf(i), at, "up")
		}
		s.scrape(sender, siteOf(sites-1), at, "up", "x")
	}
	s.both(0, 90, "x")
	for at := int64(90); at < 135; at += 15 {
		scrapeAll("a", at)
		scrapeAll("b", at+7)
	}
	require.Equal(t, http.StatusAccepted, s.try("b", siteOf(sites), 128, "up"), "only b sees this target")
	for at := int64(142); at < 180; at += 15 {
		s.scrape("b", exporter+"/other", at-7, "up")
		scrapeAll("b", at)
	}
	s.wait(4 * minute)
	require.Len(t, s.samples["up@"+siteOf(sites)], 1)
	require.Len(t, s.turns("x@"+host), 2)
	require.Equal(t, []string{"a:90-120", s.turns("x@" + host)[1]}, s.turns("x@"+siteOf(sites-1)))
}

func TestAStandbyWaitsAtARuleWithAQueryOffset(t *testing.T) {
	for _, offset := range []int64{0, 60, 300} {
		for senders, want := range map[string]string{"ab": "a:405-595", "b": "b:402-592"} {
			t.Run(fmt.Sprint(senders, offset), func(t *testing.T) {
				s := newScene(t)
				evaluate := func(sender string, at int64) {
					switch {
					case sender == "a" && senders == "b":
					case at >= 400 && at < 450, at >= 520 && at < 600:
						s.scrape(sender, rule+"/0", at, "x")
					case at/10 == 45, at/10 == 60:
						s.scrape(sender, rule+"/0", at, "-x")
					}
				}
				for at := int64(0); at < 800+offset; at += 10 {
					s.scrape("a", host, at, "up")
					s.scrape("b", host, at+2, "up")
					evaluate("b", at+2-offset)
					s.scrape("a", exporter+"/other", at+5, "up")
					evaluate("a", at+5-offset)
				}
				require.Equal(t, []string{want}, s.turns("x@rule/0"))
				require.Len(t, s.samples["x@rule/0"], 5+1+8+1)
			})
		}
	}
}
