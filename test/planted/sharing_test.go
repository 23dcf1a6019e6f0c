package planted

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

var sharingFlaws = map[string]struct {
	test, in string // that catches it, and its package
	edit
}{
	"a result is newer than its census": {"TestANewSeriesShowsInTimeOnAShardThatWasSkipped", "query", edit{"query/root/census.go", "read.Add(version)", "_ = version"}},
	"a census misses later writes":      {"TestSkippingShardsChangesNoByte", "query/root", edit{"query/cache/cache.go", "key, g); ok {\n		return", "key, g); ok || n.old != nil {\n		return"}},
	"subtotals are rounded":             {"TestSubtotalsAreNotRounded", "query/root", edit{"promql/partial/terms.go", "if slices.ContainsFunc(low,", "if false && slices.ContainsFunc(low,"}},

	"a summary lacks backfills":               {"TestASummaryCoversEverySample", "store/shard", edit{"store/shard/summary.go", "s.add(samples.PlacementKeyOf(a.seriesKey()), span)", "_ = span"}},
	"a review drops what came meanwhile":      {"TestASummaryCoversEverySample", "store/shard", edit{"store/shard/summary.go", "r.found.AddAll(&r.meanwhile)", "_ = r"}},
	"a summary serves pins before a deletion": {"TestAPinHasOnlyASummaryThatCoversIt", "cluster/feed", edit{"cluster/summary/summary.go", "index < max(s.From, 1)", "index < 1"}},
	"a summary serves later pins":             {"TestAPinHasOnlyASummaryThatCoversIt", "cluster/feed", edit{"cluster/feed/summaries.go", "h.Applied >= pin.Least &&", ""}},
	"only shard 0 gives rows without series":  {"TestEveryKindOfReadAsksOnlyTheShardOfItsJob", "query", edit{"query/dispatch/read.go", "f.First, f.MergesAlike = first,", "_, f.MergesAlike = first,"}},

	"renewals come too late":      {"TestNobodyWaitsForAStandingPanel", "query", edit{"query/standing.go", "lacks > 0 &&", "lacks > 1 &&"}},
	"renewals cost nothing":       {"TestRenewalsArePaidForByRequests", "query", edit{"query/standing.go", "p.renewals--", "_ = p"}},
	"an owner keeps every query":  {"TestAnOwnerThatIsShortOfCoresGivesACrowdsQueriesBack", "query", edit{"query/peerfill.go", "if !begun.Load() &&", "if false &&"}},
	"mergers choose the replicas": {"TestMergersAskTheReplicasThatTheQueryNodeChose", "cluster/scatter", edit{"cluster/scatter/merge.go", "store); i > 0 {", "store); i > 9 {"}},
	"a merger forgets a store":    {"TestAMergerGoesBackToAStoreThatItHadLost", "cluster/scatter", edit{"cluster/scatter/merge.go", "r.stores[0].Probe()", "_ = r"}},
	"all stores are pinged":       {"TestStoresThatAllTakeTheirUsualTimeAreNotPinged", "cluster/scatter", edit{"cluster/scatter/hedge.go", "2*time.Duration(u.halfway.Load())", "0"}},
}

func TestFlawsInSharedReadsAreCaught(t *testing.T) {
	for name, flaw := range sharingFlaws {
		t.Run(name, func(t *testing.T) {
			planted := overlayOf(t, []edit{flaw.edit})
			if *plant {
				output, _ := exec.Command("go", "test", "-vet=off", "-overlay", planted, "-run", flaw.test, "../../internal/"+flaw.in).CombinedOutput()
				require.Contains(t, string(output), "--- FAIL: "+flaw.test)
			}
		})
	}
}
