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
