package shard

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard/changes"
	"github.com/fanoutdb/fanout/internal/store/shard/seal"
)

const (
	epoch  = int64(1_800_000_000_000)
	second = int64(1000)
	minute = 60 * second
	hour   = 60 * minute
	tick   = second / 2
)

var testLimits = settings.Settings{Version: 1, LateWindow: settings.MinLateWindow, Retention: 48 * time.Hour, SeriesIdleAfter: time.Minute}

func open(t testing.TB, dir string, limits settings.Settings) *Machine {
	m, err := Open(Config{
		Dir: dir, Settings: func() settings.Settings { return limits }, OnSettings: func(settings.Settings) {},
		Logger: slog.New(slog.DiscardHandler), Metrics: NewMetrics(nil),
	})
	require.NoError(t, err)
	return m
}

func found(t testing.TB, limits settings.Settings) *Machine {
	dir := filepath.Join(t.TempDir(), "shard")
	require.NoError(t, Found(dir))
	m := open(t, dir, limits)
	t.Cleanup(func() { _ = m.Close() }) // some tests close it themselves
	return m
}

// leader plays a Raft group of one, and keeps its log.
type leader struct {
	*Machine
	t               testing.TB
	now, wallOffset int64
	log             []replica.Entry
}

func newLeader(t testing.TB, limits settings.Settings) *leader {
	l := &leader{Machine: found(t, limits), t: t, now: epoch}
	l.commit(l.Tick())
	return l
}

func (l *leader) commit(data []byte) outcome {
	e := replica.Entry{Index: l.applied + 1, Stamp: l.now, Wall: l.now + l.wallOffset, AppliedByAll: l.applied, Data: data}
	l.log = append(l.log, e)
	result, err := l.Apply(e)
	require.NoError(l.t, err)
	return result.(outcome)
}

func (l *leader) wait(duration int64) {
	for end := l.now + duration; l.now < end; {
		l.now += second
		l.news.Add(seal.News{Writable: l.now, ClockTrusted: true})
		l.commit(l.Tick())
	}
}

// change commits the next version of the settings.
func (l *leader) change(edit func(*settings.Settings)) {
	next := l.settings
	next.Version++
	edit(&next)
	inForce := l.commit(l.tickOffering(next)).inForce
	next.Floors = inForce.Floors // which the same entry may have moved
	require.Equal(l.t, next, inForce)
}

// idle lets hours pass, in strides that are too short to count as a gap.
func (l *leader) idle(hours int) {
	for range hours {
		l.now += hour
		l.commit(l.Tick())
	}
}

func (l *leader) entry(backfill bool, records ...write.Record) []byte {
	var batch write.RecordWriter
	for i := range records {
		batch.Write(&records[i])
	}
	entry, _, err := l.prepare(batch.B, write.Origin{Backfill: backfill, After: l.now})
	require.NoError(l.t, err)
	return entry
}

func (l *leader) write(records ...write.Record) []write.Refusal {
	return l.commit(l.entry(false, records...)).receipt.Refusals
}

func (l *leader) backfill(records ...write.Record) []write.Refusal {
	return l.commit(l.entry(true, records...)).receipt.Refusals
}

func float(name string, t int64, v float64) write.Record {
	return write.Record{Labels: samples.AppendKey(nil, labels.FromStrings("__name__", name)), T: t, F: v}
}

func buckets(name string, t, variant int64) write.Record {
	message := prompb.FromIntHistogram(t, tsdbutil.GenerateTestHistogram(variant))
	record := float(name, t, 0)
	record.Histogram, _ = message.Marshal()
	return record
}

// contents lists every sample as name@offset=value, with a histogram's count for its value.
func contents(t testing.TB, m *Machine) []string {
	querier, err := m.db.Querier(math.MinInt64, math.MaxInt64)
	require.NoError(t, err)
	defer querier.Close()
	var lines []string
	set := querier.Select(t.Context(), true, nil, labels.MustNewMatcher(labels.MatchNotEqual, "__name__", ""))
	for set.Next() {
		it := set.At().Iterator(nil)
		for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
			var v float64
			if kind == chunkenc.ValFloat {
				_, v = it.At()
			} else {
				_, h := it.AtFloatHistogram(nil)
				v = h.Count
			}
			lines = append(lines, fmt.Sprintf("%s@%d=%v", set.At().Labels().Get("__name__"), it.AtT()-epoch, v))
		}
		require.NoError(t, it.Err())
	}
	require.NoError(t, set.Err())
	return lines
}

func checkpoint(t testing.TB, m *Machine) {
	m.flusher.Wait()
	require.NoError(t, m.Checkpoint())
	m.flusher.Wait()
	require.Equal(t, m.applied, m.Durable())
}

func TestRefusalsLeaveTheOtherSamples(t *testing.T) {
	l := newLeader(t, testLimits)
	seal, ahead := epoch-30*second, epoch+10*minute
	refusals := l.write(
		float("sealed", seal, 1),
		float("a", seal+1, 2),
		float("a", ahead, 3),
		float("new", ahead+1, 4),
		float("a", seal+1, 5),
		float("a", seal+1, 2),
		buckets("a", ahead, 0),
		float("ancient", math.MinInt64, 6),
	)
	require.Equal(t, []write.Refusal{{Record: 0, Reason: write.Sealed}, {Record: 3, Reason: write.TooNew}, {Record: 4, Reason: write.Conflict}, {Record: 6, Reason: write.Conflict}, {Record: 7, Reason: write.Expired}}, refusals)
	require.Equal(t, []string{"a@-29999=2", "a@600000=3"}, contents(t, l.Machine))
	require.Equal(t, 1, l.db.Stats().Series, "a refused sample starts no series")
}

func TestResendIsAcceptedBehindTheSeal(t *testing.T) {
	l := newLeader(t, testLimits)
	batch := []write.Record{float("a", epoch, 1), float("b", epoch, math.NaN()), float("b", epoch+1, math.Float64frombits(value.StaleNaN)), buckets("h", epoch, 1)}
	unknownSeries := l.entry(false, batch...)
	require.Empty(t, l.write(batch...))
	stored := contents(t, l.Machine)
	require.Len(t, stored, len(batch))

	l.wait(minute)
	checkpoint(t, l.Machine)
	require.Greater(t, l.shown.Load().seal, epoch+1)
	require.Empty(t, l.write(batch...))
	require.Empty(t, l.commit(unknownSeries).receipt.Refusals)
	require.Equal(t, []write.Refusal{{Record: 0, Reason: write.Sealed}, {Record: 1, Reason: write.Sealed}, {Record: 2, Reason: write.Sealed}}, l.write(float("a", epoch, 2), float("a", epoch+1, 1), buckets("h", epoch, 2)))
	require.Equal(t, stored, contents(t, l.Machine))
	require.Empty(t, l.changes.Since(epoch+1), "nothing has changed, so no cache needs to hear of it")
}

// The leader prepares an entry, and it commits only after the seal has passed its samples.
func TestDelayedWriteNeverSurfacesBehindTheSeal(t *testing.T) {
	l := newLeader(t, testLimits)
	delayed := l.entry(false, float("a", epoch, 1))
	l.wait(30 * second)
	require.Equal(t, []write.Refusal{{Record: 0, Reason: write.Sealed}}, l.commit(delayed).receipt.Refusals)
	require.Empty(t, contents(t, l.Machine))
}

func TestDelayedCopyNeverStoresWhatWasTooNew(t *testing.T) {
	l := newLeader(t, testLimits)
	sample := float("a", epoch+write.MaxAhead.Milliseconds()+1, 1)
	delayed := l.entry(false, sample)
	require.Equal(t, []write.Refusal{{Record: 0, Reason: write.TooNew}}, l.commit(delayed).receipt.Refusals)
	l.wait(second)
	require.True(t, l.commit(delayed).receipt.Again)
	require.Empty(t, contents(t, l.Machine))

	require.Empty(t, l.write(sample), "a new write is judged afresh")
	require.Len(t, contents(t, l.Machine), 1)
}

func TestDelayedCopyNeverStoresWhatWasOverTheLimit(t *testing.T) {
	limits := testLimits
	limits.MaxSeries = 1
	l := newLeader(t, limits)
	l.write(float("a", epoch, 1))
	var batch write.RecordWriter
	batch.Write(new(float("b", epoch, 1)))
	origin := write.Origin{After: l.now}
	deliver := func() write.Receipt {
		entry, _, err := l.prepare(batch.B, origin)
		require.NoError(t, err)
		return l.commit(entry).receipt
	}
	require.Equal(t, []write.Refusal{{Record: 0, Reason: shardIsFull}}, deliver().Refusals)
	require.Equal(t, []write.Refusal{{Record: 0, Reason: shardIsFull}}, deliver().Refusals, "a shard that stays full sends nothing back")

	checkpoint(t, l.Machine)
	require.NoError(t, l.load()) // as after a restart
	l.change(func(s *settings.Settings) { s.MaxSeries = 2 })
	l.wait(second)
	require.True(t, deliver().Again)
	require.Empty(t, l.write(float("b", epoch+1, 2)), "a new write is judged afresh")
	require.True(t, deliver().Again, "though the series is now there")
	require.Equal(t, []string{"a@0=1", "b@1=2"}, contents(t, l.Machine))
}

func TestBackfillReachesBackToRetention(t *testing.T) {
	l := newLeader(t, testLimits)
	oldest := epoch - 48*hour
	require.Equal(t, []write.Refusal{{Record: 1, Reason: write.Expired}, {Record: 2, Reason: write.Conflict}}, l.backfill(float("a", oldest, 1), float("a", oldest-1, 2), float("a", oldest, 3)))
	require.Equal(t, []string{"a@-172800000=1"}, contents(t, l.Machine))
	require.Equal(t, []changes.Change{{MinT: oldest, MaxT: oldest, Stamp: epoch, Backfill: true, Shared: labels.FromStrings("__name__", "a"), Kinds: kindsOf("a")}}, l.changes.Since(0))
}

func TestSeriesLimitSparesStoredSeries(t *testing.T) {
	limits := testLimits
	limits.MaxSeries = 2
	l := newLeader(t, limits)
	require.Equal(t, []write.Refusal{{Record: 2, Reason: shardIsFull}}, l.write(float("a", epoch, 1), float("b", epoch, 1), float("c", epoch, 1), float("a", epoch+1, 1)))
	require.Equal(t, []string{"a@0=1", "a@1=1", "b@0=1"}, contents(t, l.Machine))
}

func TestKnownSeriesCostAFewBytes(t *testing.T) {
	l := newLeader(t, testLimits)
	var batch []write.Record
	for i := range 1000 {
		batch = append(batch, float(fmt.Sprintf("series_%0200d", i), epoch+int64(i), 12345))
	}
	l.write(batch...)
	require.Less(t, len(l.entry(false, batch...)), 6*len(batch))
}

func TestDigestNamesOnlyTheSeriesThatItWasMadeFrom(t *testing.T) {
	l := newLeader(t, testLimits)
	l.write(float("on_disk", epoch, 1))
	checkpoint(t, l.Machine)
	l.write(float("in_memory", epoch, 1))
	send := func(alter func(*samples.Digest)) ([]byte, []int) {
		var batch write.RecordWriter
		for _, name := range []string{"on_disk", "in_memory"} {
			digest := samples.DigestOf(float(name, 0, 0).Labels)
			alter(&digest)
			batch.Write(&write.Record{Digest: &digest, T: epoch + 1, F: 2})
		}
		entry, unknown, err := l.prepare(batch.B, write.Origin{After: l.now})
		require.NoError(t, err)
		return entry, unknown
	}
	for i := range len(samples.Digest{}) {
		entry, unknown := send(func(d *samples.Digest) { d[i] ^= 1 })
		require.Nil(t, entry)
		require.Equal(t, []int{0, 1}, unknown, "byte %d", i)
	}
	entry, _ := send(func(*samples.Digest) {})
	l.commit(entry)
	require.Equal(t, []string{"in_memory@0=1", "in_memory@1=2", "on_disk@0=1", "on_disk@1=2"}, contents(t, l.Machine))
}

func TestSeriesThatExpiresMidWriteIsWrittenAgain(t *testing.T) {
	l := newLeader(t, testLimits)
	l.write(float("a", epoch, 1))
	checkpoint(t, l.Machine)
	l.idle(48 + 24)
	l.now += hour
	sample := float("a", l.now, 2)
	require.True(t, l.commit(l.entry(false, sample)).receipt.Again)
	require.Empty(t, l.write(sample))
	require.Equal(t, []string{"a@262800000=2"}, contents(t, l.Machine))
}

// disturb checkpoints either replica, restarts the follower, or copies the leader
// to it, for a draw below 4. It returns the follower as it is afterwards.
func (l *leader) disturb(follower *Machine, draw int) *Machine {
	switch draw {
	case 0:
		checkpoint(l.t, follower)
	case 1:
		checkpoint(l.t, l.Machine)
	case 2:
		require.NoError(l.t, follower.Close())
		return open(l.t, follower.config.Dir, follower.config.Settings())
	case 3:
		dir := filepath.Join(l.t.TempDir(), "snapshot")
		require.NoError(l.t, os.Mkdir(dir, 0o755))
		_, err := l.Snapshot(dir)
		require.NoError(l.t, err)
		require.NoError(l.t, follower.Restore(dir))
	}
	return follower
}

// A follower with other flags checkpoints, restarts and restores at random.
func TestReplicasAgree(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	limits := testLimits
	limits.MaxSeries = 40
	l := newLeader(t, limits)
	otherLimits := settings.Settings{LateWindow: time.Hour, Retention: 2 * time.Hour, MaxSeries: 1, SeriesIdleAfter: time.Hour}
	follower := found(t, otherLimits)
	defer func() { require.NoError(t, follower.Close()) }()
	outcomes := map[uint64]outcome{}

	for round := range 300 {
		l.wait(random.Int64N(3) * second)
		if round%50 == 49 {
			l.now += 20 * hour
		}
		if round%20 == 19 {
			l.change(func(s *settings.Settings) { s.Retention = time.Duration(1+random.IntN(48)) * time.Hour })
		}
		var batch []write.Record
		for range 20 {
			name, at := fmt.Sprint("s", round/10+random.IntN(30)), l.now-random.Int64N(45)*second
			if batch = append(batch, float(name, at, float64(random.IntN(2)))); random.IntN(20) == 0 {
				batch = append(batch, buckets(name, at+1, random.Int64N(2)))
			}
		}
		result := l.commit(l.entry(random.IntN(5) == 0, batch...))
		outcomes[result.receipt.Index] = result
		l.claim(uint64(1+round%3), fmt.Sprint("paired", round%7), l.now-int64(round%4)*5*second)

		follower = l.disturb(follower, random.IntN(20))
		for _, e := range l.log[follower.applied-replica.FoundingIndex:] {
			got, err := follower.Apply(e)
			require.NoError(t, err)
			if want, ok := outcomes[e.Index]; ok {
				require.Equal(t, want, got, "round %d", round)
			}
		}
		require.Equal(t, l.encodeState(), follower.encodeState(), "round %d", round)
		require.Equal(t, contents(t, l.Machine), contents(t, follower), "round %d", round)
	}
}

func TestDamagedFolderWaitsForAPeer(t *testing.T) {
	l := newLeader(t, testLimits)
	l.write(float("a", epoch, 1))
	checkpoint(t, l.Machine)
	require.NoError(t, l.Close())
	files, err := filepath.Glob(filepath.Join(l.config.Dir, "*"))
	require.NoError(t, err)
	for _, file := range files {
		content, err := os.ReadFile(file)
		require.NoError(t, err)
		content[len(content)-1] ^= 1
		require.NoError(t, os.WriteFile(file, content, 0o644))
	}

	m := open(t, l.config.Dir, testLimits)
	defer m.Close()
	require.Zero(t, m.Durable())
	require.DirExists(t, damagedDir(l.config.Dir))
}

func TestUnknownEntryVersionIsAClearError(t *testing.T) {
	const formatVersion = versionOffset + byte(version.Newest)
	_, err := found(t, testLimits).Apply(replica.Entry{Index: 2, Stamp: epoch, Data: []byte{formatVersion + 1}})
	require.ErrorContains(t, err, fmt.Sprint("format version ", formatVersion+1))
}

// An entry that cannot be applied would stop every replica of its shard.
func FuzzPreparedEntriesApply(f *testing.F) {
	for _, record := range []write.Record{float("a", epoch, 0.5), buckets("h", epoch, 1), {ID: 1}, {Digest: new(samples.Digest)}, {Labels: []byte{9}, T: epoch}, {T: epoch}} {
		var batch write.RecordWriter
		batch.Write(&record)
		f.Add(batch.B)
	}
	l := newLeader(f, testLimits)
	f.Fuzz(func(t *testing.T, batch []byte) {
		if entry, unknown, err := l.prepare(batch, write.Origin{After: l.now}); err == nil && len(unknown) == 0 {
			l.t, l.log = t, nil
			l.commit(entry)
		}
	})
}

func TestCachesHearOfWhatExpires(t *testing.T) {
	l := newLeader(t, testLimits)
	oldest := epoch - 48*hour
	l.backfill(float("a", oldest, 1))
	l.now += hour
	l.commit(l.Tick())
	require.Empty(t, contents(t, l.Machine))
	require.Greater(t, l.shownPolicy.Load().HiddenBefore, oldest)
}

// A cache has a few seconds of grace for a remote write, and none for a backfill.
func TestCachesHearOfABackfillThatRepeatsAWrite(t *testing.T) {
	l := newLeader(t, testLimits)
	l.write(float("a", epoch, 1))
	l.backfill(float("a", epoch, 1))
	require.Contains(t, l.changes.Since(epoch), changes.Change{MinT: epoch, MaxT: epoch, Stamp: epoch, Backfill: true, Shared: labels.FromStrings("__name__", "a"), Kinds: kindsOf("a")})
}

// The entry's second try finds its first samples stored, and so does not note them.
func TestCachesHearOfAnEntryThatFailedHalfway(t *testing.T) {
	l := newLeader(t, testLimits)
	l.wait(second)
	whole := l.entry(false, float("a", epoch, 1), float("b", epoch+hour/10, 0.5))
	_, err := l.Apply(replica.Entry{Index: l.applied + 1, Stamp: l.now, Data: whole[:len(whole)-1]})
	require.Error(t, err)
	checkpoint(t, l.Machine)
	require.NoError(t, l.load()) // as after a restart
	l.commit(whole)
	requireWritten(t, l.Machine, l.now, epoch)
}

func requireWritten(t *testing.T, m *Machine, since, at int64) {
	listed := m.changes.Since(since)
	require.True(t, slices.ContainsFunc(listed, func(w changes.Change) bool { return w.MinT <= at && at <= w.MaxT }), "%d is not in %v", at, listed)
}

// Apply searches only the series that are newer than what the entry's author knew.
func TestASeriesThatIsNewInTwoEntriesIsCreatedOnceThoughAFlushComesBetween(t *testing.T) {
	l := newLeader(t, testLimits)
	flush := func() {
		require.NoError(t, l.Checkpoint())
		l.awaitFlush()
	}
	l.write(float("old", l.now-2, 1))
	first, second := l.entry(false, float("new", l.now-1, 1)), l.entry(false, float("old", l.now, 2), float("new", l.now, 2))
	l.commit(first)
	flush()
	require.Equal(t, 2, l.commit(second).stored)
	require.EqualValues(t, 2, l.db.Count(samples.StoredSeries))
}

func TestAFinderAgreesWithSingleLookUpsInAnyOrder(t *testing.T) {
	l, random := newLeader(t, testLimits), rand.New(rand.NewPCG(1, 2))
	var digests []*samples.Digest
	for i := range 600 {
		r := float(fmt.Sprint("m", i), l.now, 1)
		if digests = append(digests, new(samples.DigestOf(r.Labels))); i%50 != 7 {
			l.write(r)
		}
		if i%250 == 249 { // two segments, and some recent series
			require.NoError(t, l.Checkpoint())
			l.awaitFlush()
		}
	}
	view := l.db.View()
	defer view.Close()
	for _, run := range []int{600, 15, 1} {
		runs := slices.Collect(slices.Chunk(digests, run))
		random.Shuffle(len(runs), func(i, j int) { runs[i], runs[j] = runs[j], runs[i] })
		asked := slices.Concat(runs...)
		want := make([]uint64, len(asked))
		for i, d := range asked {
			if id, known := view.Lookup(d); known {
				want[i] = uint64(id) + 1
			}
		}
		require.Equal(t, want, view.AppendFound(nil, asked))
	}
}

func keyOf(pairs ...string) []byte { return samples.AppendKey(nil, labels.FromStrings(pairs...)) }

// claim commits a ruling of cluster version 3 on one scrape of an instance.
func (l *leader) claim(sender uint64, instance string, t int64) ha.Verdict {
	claim := &ha.Claim{Family: keyOf("instance", instance), Up: true, Packed: true, Times: []int64{t}, Healths: []ha.Health{ha.Health_ALIVE}, Witnesses: []uint64{1}}
	request := &ha.Request{Reports: []*ha.Report{{Sender: sender, Claims: []*ha.Claim{claim}}}}
	return l.commit(l.command(kindRulings, request)).rulings.Rulings[0].Verdicts[0]
}
