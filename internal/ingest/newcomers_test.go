package ingest

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/known"
)

// In this file, a sender that has never been heard delivers a backlog.

// scrapedByA returns a scene in which a has scraped some series of a target for ten minutes, and the names of those series.
func scrapedByA(t *testing.T, series int, withUp bool) (s scene, target string, names []string) {
	s, target = newScene(t), bare+"/0"
	for i := range series {
		names = append(names, fmt.Sprint("x", i))
	}
	if withUp {
		target, names = host, append(names, "up")
	}
	for at := int64(0); at <= 600; at += 15 {
		s.scrape("a", target, at, names...)
	}
	return s, target, names
}

func TestANewStandbyIsKnownByAnySeriesOfASmallTarget(t *testing.T) {
	for i := range 16 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			s, target, names := scrapedByA(t, 8, i < 8)
			for at := int64(7); at < 600; at += 15 {
				require.Equal(t, http.StatusAccepted, s.try("b", target, at, names[i%8]), "at %d", at)
			}
		})
	}
}

func TestANewStandbysQueueWaitsForTheRestOfALargeTarget(t *testing.T) {
	for _, withUp := range []bool{true, false} {
		t.Run(fmt.Sprint("up=", withUp), func(t *testing.T) {
			s, target, names := scrapedByA(t, 400, withUp)
			at := int64(7)
			for range 20 {
				for at < 600 && s.try("b", target, at, "x1") != http.StatusServiceUnavailable {
					at += 15
				}
				s.wait(second)
			}
			require.False(t, s.scrape("b", target, 7, names[2:]...))
			for ; at < 600; at += 15 {
				require.Equal(t, http.StatusAccepted, s.try("b", target, at, "x1"))
			}
			require.Equal(t, []string{"a:0-600"}, s.turns("x1@"+target))
		})
	}
}

func TestAnUnrelatedSendersBacklogIsStoredBesideALargeTarget(t *testing.T) {
	for _, withUp := range []bool{true, false} {
		t.Run(fmt.Sprint("up=", withUp), func(t *testing.T) {
			s, target, _ := scrapedByA(t, 400, withUp)
			for at := int64(7); at < 600; at += 15 {
				require.True(t, s.scrape("c", target, at, "other") || at < 45, "at %d", at) // The first wait in parcels.
			}
			s.wait(second)
			require.Len(t, s.stored()["other@"+target], 40)
		})
	}
}

func TestAStandbyThatSendsOneSeriesOfALargeTargetIsNotStoredBesideIt(t *testing.T) {
	for _, withUp := range []bool{true, false} {
		t.Run(fmt.Sprint("up=", withUp), func(t *testing.T) {
			s, target, names := scrapedByA(t, 400, withUp)
			for at := int64(0); at < 1500; at += 15 {
				if 600 < at && at <= 900 {
					require.True(t, s.scrape("a", target, at, names...))
				}
				s.scrape("b", target, at+7, "x1")
			}
			require.Equal(t, []string{"a:0-900", "b:937-1492"}, s.turns("x1@"+target))
		})
	}
}

// Each sender reaches some of three targets long before the other does.
func TestANewPairWithOffsetsFarApartReadsAsOneSender(t *testing.T) {
	s := newScene(t)
	next := map[string]int64{"a": 0, "b": 10}
	for now := range int64(300) {
		for i, sender := range []string{"a", "b"} {
			at := next[sender]
			if at <= now && s.try(sender, fmt.Sprint(exporter, "/", (int(at/20)+2*i)%3), at, "up", "x") != http.StatusServiceUnavailable {
				next[sender] += 20
			}
		}
		s.wait(second)
	}
	for i := range 3 {
		require.Equal(t, []string{fmt.Sprint("a:", 20*i, "-", 240+20*i)}, s.turns(fmt.Sprint("x@", exporter, "/", i)))
	}
}

// The first sender is silent for so long that the second is not held for it.
func TestKnownANewPairWithALongIntervalReadsAsOneSender(t *testing.T) {
	const other = "up job=node instance=2"
	f := newFleet(t)
	targets, offsets, sent := [2]string{nodeUp, other}, [2]int64{0, 5}, [2]int{}
	for now := range int64(900) {
		for i, sender := range []string{"a", "b"} {
			at := offsets[i] + int64(sent[i]/2*60+sent[i]%2*50)
			if at <= now && f.offer(sender, at, float64(i+1), targets[(i+sent[i])%2]) != http.StatusServiceUnavailable {
				sent[i]++
			}
		}
		f.wait(second)
	}
	require.Equal(t, f.reads(nodeUp, 800), f.reads(other, 800))
	known.Bug(t, "K31", func(t known.T) { require.Equal(t, f.reads(nodeUp, 100), f.reads(other, 100)) })
}

// The standby gives way to a sender that has died again.
func TestAFailedHandbackLeavesNoLongerGapThanATakeover(t *testing.T) {
	t.Parallel()
	for diesAgain := int64(205); diesAgain <= 250; diesAgain += 5 {
		t.Run(fmt.Sprint(diesAgain), func(t *testing.T) {
			f := newFleet(t)
			for at := int64(0); at < 400; at += 5 {
				if at < 100 || 200 <= at && at < diesAgain {
					f.write("a", at, 1, nodeUp, nodeX)
				}
				f.write("b", at, 2, nodeUp, nodeX)
			}
			require.LessOrEqual(t, f.longestGap(nodeX, 400), int64(30))
		})
	}
}
