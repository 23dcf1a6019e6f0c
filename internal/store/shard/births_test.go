package shard

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/exemplars"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

var (
	apiKey      = placement.Key{Job: "api"}.ID()
	here, there = placement.Window{lowerHalf}, placement.Window{upperHalf}
)

// newPlacing returns a shard of a cluster with rows.
func newPlacing(t testing.TB, owned topology.Range) *leader {
	l := newLeader(t, testLimits)
	l.config.FirstRange, l.owned.Range = owned, owned
	l.change(func(s *settings.Settings) { s.ClusterVersion, s.HasRows = version.Newest, true })
	return l
}

func apiRow(windows ...placement.Window) *placement.Row {
	return &placement.Row{ID: apiKey, Windows: windows}
}

func by(rows ...*placement.Row) *write.Placement {
	p := new(write.Placement)
	for _, row := range rows {
		p.Rows = append(p.Rows, row.Proto())
	}
	return p
}

func (l *leader) pod(name string, pod int, others ...string) write.Record {
	return sampleOf(l.now, name, append(others, "job", "api", "pod", fmt.Sprint(pod))...)
}

func (l *leader) pods(from, to int) (records []write.Record) {
	for pod := from; pod < to; pod++ {
		records = append(records, l.pod("up", pod))
	}
	return records
}

// screened returns an entry as Replica.Write would propose it.
func (l *leader) screened(origin write.Origin, records ...write.Record) ([]byte, grants) {
	var batch write.RecordWriter
	for i := range records {
		batch.Write(&records[i])
	}
	l.now++
	origin.After, origin.Range = l.now, l.owned.Range
	entry, _, err := l.prepare(batch.B, origin)
	require.NoError(l.t, err)
	entry, granted, err := l.screen(entry, false)
	require.NoError(l.t, err)
	return entry, granted
}

func (l *leader) offer(origin write.Origin, records ...write.Record) write.Receipt {
	entry, granted := l.screened(origin, records...)
	receipt := l.commit(entry).receipt
	l.counts.conclude(l.Machine, granted, receipt.Fence)
	require.False(l.t, receipt.Again)
	return receipt
}

// place returns how many records had each reason.
func (l *leader) place(p *write.Placement, records ...write.Record) map[write.Reason]int {
	return reasonsIn(l.offer(write.Origin{Placement: p}, records...))
}

func reasonsIn(receipt write.Receipt) (reasons map[write.Reason]int) {
	for _, refusal := range receipt.Refusals {
		if reasons == nil {
			reasons = map[write.Reason]int{}
		}
		reasons[refusal.Reason]++
	}
	return reasons
}

// ask does what Replica.Locate does, for series of one key.
func (l *leader) ask(epoch uint64, row *placement.Row, records ...write.Record) *write.LocateAnswer {
	sought, p := &write.Sought{Row: row.Proto()}, by(row)
	for _, r := range records {
		placed := samples.PlacedOf(r.Labels)
		sought.Job, sought.Hashes = []byte(placed.Key.Job), append(sought.Hashes, uint64(placed.Hash))
	}
	if p.Epoch = epoch; l.fence.lacks(epoch, map[placement.ID]*placement.Row{row.ID: row}) {
		l.commit(l.tickWith(p))
	}
	answer, err := l.locate(&write.LocateQuestion{Epoch: epoch, Keys: []*write.Sought{sought}})
	require.NoError(l.t, err)
	return answer
}

var oneElsewhere = map[write.Reason]int{write.Elsewhere: 1}

func TestAClosedGenerationTakesOnlyKin(t *testing.T) {
	for _, flushed := range []bool{false, true} {
		l, open, closed := newPlacing(t, lowerHalf), apiRow(here), apiRow(here, there)
		require.Empty(t, l.place(by(open), l.pod("up", 1)))
		require.Equal(t, []bool{true, false}, l.ask(0, closed, l.pod("other", 1), l.pod("up", 2)).Present)
		if flushed {
			l.restart()
		}

		late := l.offer(write.Origin{Placement: by(open)}, l.pod("up", 2), l.pod("up", 1), l.pod("other", 1))
		require.Equal(t, []write.Refusal{{Record: 0, Reason: write.Elsewhere}, {Record: 2, Reason: write.Elsewhere}}, late.Refusals)
		require.Len(t, late.Fence.Rows, 1)
		require.Len(t, late.Fence.Rows[0].Windows, 2)
		require.Equal(t, oneElsewhere, l.place(nil, l.pod("up", 2)), "without a row")
		require.Len(t, l.ask(0, open, l.pod("up", 1)).Fence.Rows, 1)

		copied := pairs.Source{Group: 1, Sender: "a"}.Value()
		require.Empty(t, l.place(by(closed), l.pod("other", 1), l.pod("bucket", 1, "le", "5"), l.pod("up", 1, pairs.StoredLabel, copied), sampleOf(l.now, "jobless")))
		require.Equal(t, oneElsewhere, l.place(by(closed), l.pod("up", 2)))
		require.Equal(t, oneElsewhere, l.place(by(closed), l.pod("up", 1, "more", "labels")))
		require.EqualValues(t, 5, l.db.Count(samples.StoredSeries))

		theirs := &placement.Row{ID: placement.Key{Tenant: "b", Job: "api"}.ID(), Windows: closed.Windows}
		require.Equal(t, []bool{false}, l.ask(0, theirs, l.pod("up", 1, tenant.StoredLabel, "b")).Present, "another tenant's series has the same hash")
	}
}

func TestOnlyASeriesOwnShardRefusesItsSamples(t *testing.T) {
	l := newPlacing(t, lowerHalf)
	sealed := l.pod("up", 1)
	l.wait(minute)
	require.Equal(t, oneElsewhere, l.place(by(apiRow(there)), sealed))
	require.Equal(t, map[write.Reason]int{write.Sealed: 1}, l.place(by(apiRow(there, here)), sealed))
}

func TestKinThatGoBeforeTheEntryLetNoSeriesIn(t *testing.T) {
	l := newPlacing(t, lowerHalf)
	old := l.pod("up", 1)
	old.T -= 3 * hour
	require.Empty(t, l.offer(write.Origin{Backfill: true, Placement: by(apiRow(here))}, old).Refusals)
	entry, _ := l.screened(write.Origin{Placement: by(apiRow(here, there))}, l.pod("other", 1))
	l.delete("up")
	require.Equal(t, oneElsewhere, reasonsIn(l.commit(entry).receipt))
}

func TestExpiredKinCountUntilTheyAreDeleted(t *testing.T) {
	l, closed := newPlacing(t, lowerHalf), apiRow(here, there)
	require.Empty(t, l.place(by(apiRow(here)), l.pod("up", 1)))
	l.idle(50)
	require.Empty(t, contents(t, l.Machine))
	require.Equal(t, []bool{true}, l.ask(0, closed, l.pod("up", 1)).Present)
	l.idle(25)
	require.Equal(t, []bool{false}, l.ask(0, closed, l.pod("up", 1)).Present)
}

func TestADeletedSeriesKeepsItsShardWhileALateCopyCouldBeStored(t *testing.T) {
	l, closed := newPlacing(t, lowerHalf), apiRow(here, there)
	first := l.pods(0, 2)
	require.Empty(t, l.place(by(apiRow(here)), first...))
	require.EqualValues(t, 2, l.delete("up"))
	l.restart()
	require.Equal(t, []bool{true, true, false}, l.ask(0, closed, l.pods(0, 3)...).Present)
	require.Equal(t, map[write.Reason]int{write.Deleted: 2}, l.place(by(closed), first...))
	require.Empty(t, l.place(by(closed), l.pod("up", 1)))

	l.wait(hour + minute)
	require.Equal(t, []bool{false, true}, l.ask(0, closed, l.pods(0, 2)...).Present)
	require.Zero(t, l.fence.graveBytes)
}

func TestAnEarlierEpochCreatesNothingAndTeachesNoRow(t *testing.T) {
	l := newPlacing(t, lowerHalf)
	require.Equal(t, []bool{false}, l.ask(7, apiRow(here), l.pod("up", 1)).Present)
	receipt := l.offer(write.Origin{Placement: by(apiRow(here, there, here))}, l.pod("up", 1))
	require.Equal(t, oneElsewhere, reasonsIn(receipt))
	require.EqualValues(t, 7, receipt.Fence.Epoch)
	require.EqualValues(t, 7, l.ask(6, apiRow(here), l.pod("up", 1)).Fence.Epoch)

	current := by(apiRow(here))
	current.Epoch = 7
	require.Empty(t, l.place(current, l.pod("up", 1)))
}

func TestAQuotaCountsWhatIsInFlightAndSparesKin(t *testing.T) {
	l, row := newPlacing(t, lowerHalf), apiRow(placement.Window{allHashes})
	row.Windows[0], row.Quota = here, 10
	inFlight, granted := l.screened(write.Origin{Placement: by(row)}, l.pods(0, 6)...)
	receipt := l.offer(write.Origin{Placement: by(row)}, l.pods(6, 12)...)
	require.Equal(t, map[write.Reason]int{write.Crowded: 2}, reasonsIn(receipt))
	require.Len(t, receipt.Fence.Crowded, 1)
	require.EqualValues(t, 10, receipt.Fence.Crowded[0].Series)
	require.Empty(t, l.commit(inFlight).receipt.Refusals)
	l.counts.conclude(l.Machine, granted, nil)

	require.Equal(t, map[write.Reason]int{write.Crowded: 1}, l.place(by(row), l.pod("other", 1), l.pod("up", 20)))
	insisting := by(row)
	insisting.Insists = append(insisting.Insists, apiKey.Proto())
	require.Empty(t, l.place(insisting, l.pod("up", 20), sampleOf(l.now, "jobless")))
	require.Equal(t, map[placement.ID]int64{apiKey: 12, {}: 1}, l.counts.all(l.Machine))
	l.restart()
	require.Equal(t, map[placement.ID]int64{apiKey: 12, {}: 1}, l.counts.all(l.Machine))

	l.wait(3 * minute)
	require.Empty(t, l.counts.all(l.Machine))
	require.Equal(t, map[write.Reason]int(nil), l.place(by(row), l.pods(0, 4)...), "idle series come back")
	require.Equal(t, map[write.Reason]int{write.Crowded: 4}, l.place(by(row), l.pods(30, 40)...))
}

func TestASeriesThatABatchNamesOftenCountsOnce(t *testing.T) {
	l, row := newPlacing(t, lowerHalf), apiRow(here)
	row.Quota = 3
	require.Equal(t, map[write.Reason]int{write.Crowded: 5}, l.place(by(row), slices.Repeat(l.pods(0, 4), 5)...))
	require.EqualValues(t, 3, l.db.Count(samples.StoredSeries))
}

func TestAnImportCountsAgainstAQuotaWhileItGoesOn(t *testing.T) {
	l, row := newPlacing(t, lowerHalf), apiRow(here)
	row.Quota = 5
	load := func(pod int) map[write.Reason]int {
		old := l.pod("up", pod)
		old.T -= 10 * hour
		return reasonsIn(l.offer(write.Origin{Backfill: true, Placement: by(row)}, old))
	}
	for pod := range 5 {
		l.wait(50 * second)
		require.Empty(t, load(pod))
	}
	require.Zero(t, l.db.Count(samples.ActiveSeries))
	require.Equal(t, map[write.Reason]int{write.Crowded: 1}, load(5))
	l.wait(3 * minute)
	require.Empty(t, load(5))
}

func TestManySeriesAreCountedWithoutHoldingUpAWrite(t *testing.T) {
	l, row := newPlacing(t, lowerHalf), apiRow(here)
	require.Empty(t, l.place(by(row), l.pods(0, mostCountedAtOnce+1)...))
	l.restart()
	row.Quota = mostCountedAtOnce
	for pod := -1; len(l.place(by(row), l.pod("up", pod))) == 0; pod-- {
		require.Greater(t, pod, -100_000, "the count never comes")
	}
	require.Equal(t, l.db.Count(samples.ActiveSeries), l.counts.all(l.Machine)[apiKey])
}

func TestALimitOnSeriesRefusesOnlyWhatCannotMove(t *testing.T) {
	l, row := newPlacing(t, lowerHalf), apiRow(here)
	l.change(func(s *settings.Settings) { s.MaxSeriesPerJob = 3 })
	receipt := l.offer(write.Origin{Placement: by(row)}, l.pods(0, 5)...)
	require.Equal(t, map[write.Reason]int{write.Full: 2}, reasonsIn(receipt))
	require.EqualValues(t, 3, receipt.Fence.Crowded[0].Series)
	require.Zero(t, l.limitedAt, "nothing was refused, so no late copy need be feared")

	limit := write.LimitReason(samples.ActiveSeries, write.JobScope)
	insisting := by(row)
	insisting.Insists = append(insisting.Insists, apiKey.Proto())
	require.Equal(t, map[write.Reason]int{limit: 2}, l.place(insisting, l.pods(3, 5)...))
	require.Equal(t, map[write.Reason]int{limit: 1}, l.place(by(apiRow(here, there)), l.pod("other", 1)), "kin")
	reasons := l.place(by(apiRow(here, there, nil)), l.pods(10, 30)...)
	require.Positive(t, reasons[limit], "the whole ring")
	require.Equal(t, 20, reasons[limit]+reasons[write.Elsewhere])
}

func TestExemplarsFollowTheirSeriesPlaceInASplit(t *testing.T) {
	parent := newPlacing(t, allHashes)
	records := parent.pods(0, 20)
	list := exemplars.ListOf(func(yield func(exemplars.Item) bool) {
		for _, r := range records {
			digest := samples.DigestOf(r.Labels)
			yield(exemplars.Item{Series: digest[:], Exemplar: exemplars.Exemplar{T: r.T}})
		}
	})
	require.Empty(t, parent.offer(write.Origin{Placement: by(apiRow(there)), Exemplars: list}, records...).Refusals)
	before := parent.exemplars.Bytes()
	require.Positive(t, before)
	child := parent.split()
	require.Len(t, contents(t, child.Machine), len(records))
	require.Equal(t, before, child.exemplars.Bytes())
	require.Empty(t, contents(t, parent.Machine))
	require.Zero(t, parent.exemplars.Bytes())
}

func TestAClusterWithoutRowsSavesNoFence(t *testing.T) {
	l := newestLeader(t)
	require.Empty(t, l.write(l.pods(0, 50)...))
	require.Nil(t, l.state().Fence)
	require.EqualValues(t, math.MaxInt64, l.fence.firstGraveEnds)
}
