package shard

import (
	"cmp"
	"flag"
	"fmt"
	"hash/fnv"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

var pairStories = flag.Uint64("ha.pairs", 1, "how many stories of each kind a group of senders is held to")

const safeReach = 30_200

func overdueAfter(interval int64) int64 { return max(interval+5*second, 15*second) }

// A reading is a sample or a stale marker that a sender has scraped. Times are milliseconds after epoch.
type reading struct {
	series, instance string
	sender           string
	t, readAt        int64 // every series counts milliseconds, so readAt is its value
	marker           bool
	queue            int
	sentAt           int64
}

// A fleet is a group of senders that behave as Prometheus does, and the targets that they scrape. Each target has
// steady series, some that start later, pods whose one series is replaced, and one that flips between two labels.
type fleet struct {
	interval, length int64
	senders          []string
	fault            string
	victim           string
	from, to         int64 // of the fault
	readings         []reading
}

var pairFaults = []string{"none", "failed scrapes", "slow scrape", "stuck queue", "cut off", "restart", "dies", "lags and dies", "lags near a reach", "lags for good"}

func drawFleet(random *rand.Rand, interval int64, senders int, fault string) *fleet {
	unit := max(interval, 15*second)
	f := &fleet{interval: interval, length: 60 * unit, senders: strings.Split("abcdefgh"[:senders], ""), fault: fault}
	f.victim, f.from = f.senders[random.IntN(2)], 20*unit+random.Int64N(unit)
	f.to = f.from + unit + random.Int64N(10*unit)
	flushes := map[string][]int{}
	for _, sender := range f.senders {
		flushes[sender] = random.Perm(5000)[:4]
	}
	for target := range 2 {
		born, phases := random.Int64N(f.length), []int64{}
		for range 7 {
			phases = append(phases, random.Int64N(11*unit))
		}
		exposed := func(t int64) (names []string) {
			for i := range 9 {
				if names = append(names, fmt.Sprint("steady", i)); t >= born {
					names = append(names, fmt.Sprint("bucket", i))
				}
			}
			for pod, phase := range phases {
				version := (t + phase) / (11 * unit)
				if pod == 0 {
					version %= 2
				}
				names = append(names, fmt.Sprintf("pod%d_v%d", pod, version))
			}
			if (t+born)%(7*unit) < interval/3 {
				names = append(names, fmt.Sprint("brief", (t+born)/(7*unit)))
			}
			return names
		}
		for _, sender := range f.senders {
			f.scrape(random, sender, fmt.Sprint("i", target), flushes[sender], exposed)
		}
	}
	// A rollout replaces targets, which are too small to have a series on every shard.
	for from := -random.Int64N(13 * unit); from < f.length; from += 13 * unit {
		for _, sender := range f.senders {
			f.scrape(random, sender, fmt.Sprint("pod", from), flushes[sender], func(t int64) []string {
				if t < from || t >= from+13*unit {
					return nil
				}
				return []string{fmt.Sprint("info_v", min((t-from)/(6*unit), 1))}
			})
		}
	}
	slices.SortStableFunc(f.readings, func(a, b reading) int { return cmp.Compare(a.sentAt, b.sentAt) })
	return f
}

// addSmallJobs adds jobs of one pod, which is replaced, and of which a rule records a series. Each is new to a shard at some time.
func (f *fleet) addSmallJobs(random *rand.Rand) {
	unit := max(f.interval, 15*second)
	for job := range 3 {
		for from := 8*unit + random.Int64N(13*unit); from < f.length; from += 13 * unit {
			for _, sender := range f.senders {
				f.scrape(random, sender, fmt.Sprint(job, "/pod", from), random.Perm(5000)[:4], func(t int64) []string {
					if t < from || t >= from+13*unit {
						return nil
					}
					return []string{"info", fmt.Sprint("pod:info:v", min((t-from)/(6*unit), 1))}
				})
			}
		}
	}
	slices.SortStableFunc(f.readings, func(a, b reading) int { return cmp.Compare(a.sentAt, b.sentAt) })
}

func (f *fleet) lasts() bool { return strings.HasSuffix(f.fault, "dies") || f.fault == "lags for good" }

func (f *fleet) scrape(random *rand.Rand, sender, instance string, flushes []int, exposed func(int64) []string) {
	var before []string
	sent := make([]int64, len(flushes))
	for t := random.Int64N(f.interval); t < f.length; t += f.interval {
		fault, readAt := "", t
		if sender == f.victim && t >= f.from && (t < f.to || f.lasts()) {
			fault = f.fault
		}
		if fault == "slow scrape" && random.IntN(2) == 0 {
			readAt += random.Int64N(min(f.interval, 10*second))
		}
		now := exposed(readAt)
		if now != nil {
			now = append(now, "up")
		}
		switch {
		case fault == "restart" || fault == "dies":
			before = nil
			continue
		case fault == "failed scrapes" && now != nil && random.IntN(3) > 0:
			now = []string{"up"}
		}
		for queue, flush := range flushes {
			at := readAt + (int64(flush)+5000-readAt%5000)%5000
			switch {
			case fault == "cut off", fault == "stuck queue" && queue == 0:
				at = max(at, f.to)
			case fault == "lags and dies":
				at += t - f.from
			case fault == "lags for good":
				at += 2 * overdueAfter(f.interval)
			case fault == "lags near a reach":
				at += random.Int64N(max(f.interval, 15*second))
			}
			sent[queue] = max(sent[queue], at)
		}
		for _, name := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(now, before)))) {
			r := reading{series: name, instance: instance, sender: sender, t: t, readAt: readAt, marker: !slices.Contains(now, name)}
			r.queue = r.hash(sender) % len(flushes)
			if r.sentAt = sent[r.queue]; fault != "lags and dies" || r.sentAt < f.to {
				if name == "up" {
					r.readAt = min(int64(len(now)-1), 1)
				}
				f.readings = append(f.readings, r)
			}
		}
		before = now
	}
}

func (r reading) name() string { return r.series + "@" + r.instance }

func (r reading) hash(salt string) int {
	h := fnv.New32()
	_, _ = h.Write([]byte(r.name() + salt))
	return int(h.Sum32() >> 8)
}

// job is what the instance has before a slash, if it has one.
func (r reading) job() string {
	if job, _, found := strings.Cut(r.instance, "/"); found {
		return job
	}
	return "j"
}

func (r reading) record() write.Record {
	record := write.Record{
		Labels: samples.AppendKey(nil, labels.FromStrings("__name__", r.series, "instance", r.instance, "job", r.job())),
		Sender: write.SenderOf("pair", r.sender), T: epoch + r.t, F: float64(r.readAt) + float64(r.sender[0]-'a')/16,
	}
	if r.series == "up" {
		record.F = float64(r.readAt)
	}
	if r.marker {
		record.F = math.Float64frombits(value.StaleNaN)
	}
	return record
}

// deliver sends each queue's readings to the shards, again and again while it gets a 503.
// It returns the samples that were acknowledged.
func (f *fleet) deliver(t *testing.T, shards []*leader) map[reading]bool {
	acknowledged, waiting, rest := map[reading]bool{}, map[string][]reading{}, f.readings
	for now := int64(0); now < f.length+3*overdueAfter(f.interval); now += 250 {
		for _, l := range shards {
			if l.now = epoch + now; now%2000 == 0 {
				l.news.add(sealNews{writable: l.now, clockTrusted: true})
				l.commit(l.Tick())
			}
		}
		for ; len(rest) > 0 && rest[0].sentAt <= now; rest = rest[1:] {
			queue := fmt.Sprint(rest[0].sender, rest[0].queue)
			waiting[queue] = append(waiting[queue], rest[0])
		}
		for _, queue := range slices.Sorted(maps.Keys(waiting)) {
			again := false
			for n, l := range shards {
				var records []write.Record
				batch := slices.DeleteFunc(slices.Clone(waiting[queue]), func(r reading) bool { return r.hash("")%len(shards) != n })
				if len(batch) == 0 {
					continue
				}
				for _, r := range batch {
					records = append(records, r.record())
				}
				reasons := make([]write.Reason, len(batch))
				for _, refusal := range l.write(records...) {
					require.Contains(t, []write.Reason{write.Standby, write.TakeoverWaits}, refusal.Reason)
					reasons[refusal.Record] = refusal.Reason
				}
				again = again || slices.Contains(reasons, write.TakeoverWaits)
				for i, r := range batch {
					require.False(t, acknowledged[r] && reasons[i] == write.Standby, "%+v is stored, and reported as dropped", r)
					acknowledged[r] = acknowledged[r] || reasons[i] == write.Accepted
				}
			}
			if !again {
				delete(waiting, queue)
			}
		}
	}
	return acknowledged
}

// A history is one series' samples and stale markers, in order.
type history []point

type point struct {
	t int64
	f float64
}

// at returns what an instant query sees, or the zero point.
func (h history) at(t int64) point {
	n := sort.Search(len(h), func(i int) bool { return h[i].t > t })
	if n == 0 || math.IsNaN(h[n-1].f) || t-h[n-1].t >= 5*minute {
		return point{}
	}
	return h[n-1]
}

func histories(t *testing.T, shards []*leader) map[string]history {
	all := map[string]history{}
	for _, l := range shards {
		querier, err := l.db.Querier(math.MinInt64, math.MaxInt64)
		require.NoError(t, err)
		for set := querier.Select(t.Context(), true, nil, labels.MustNewMatcher(labels.MatchNotEqual, "job", "")); set.Next(); {
			name := set.At().Labels().Get("__name__") + "@" + set.At().Labels().Get("instance")
			for it := set.At().Iterator(nil); it.Next() != chunkenc.ValNone; {
				at, f := it.At()
				all[name] = append(all[name], point{at - epoch, f})
			}
		}
		require.NoError(t, querier.Close())
	}
	return all
}

// requireOneSendersView demands that, away from the start and from the fault, every series reads at every time
// as it does in the best sender that is alive. Then so does every count, ratio, quantile and rate.
func (f *fleet) requireOneSendersView(t *testing.T, stored map[string]history) {
	sent := map[string]map[string]history{}
	for _, sender := range f.senders {
		sent[sender] = map[string]history{}
	}
	for _, r := range f.readings {
		sent[r.sender][r.name()] = append(sent[r.sender][r.name()], point{r.t, r.record().F})
	}
	settling := 30*second + 6*f.interval
	for at := settling; at < f.length-f.interval; at += f.interval / 7 {
		best, lost := "a", f.victim == "a" && f.lasts()
		switch {
		case f.fault == "none" || f.victim != "a" || at < f.from-f.interval:
		case at < f.to+settling:
			continue
		case lost:
			best = "b"
		}
		for name, h := range stored {
			got, want := h.at(at), sent[best][name].at(at)
			// A sender that stops sends no markers. What it alone saw lingers, as it does in Prometheus,
			// and so would all that ended meanwhile, if the others did not say so.
			lingers := f.fault == "restart" && want != point{} && want.t < f.from ||
				(lost || f.fault == "restart") && strings.HasPrefix(name, "brief") && got != point{} && got.t < f.to
			// A shard that is new to a job has yet to learn its interval, and may store a sample of each sender. Counts are still right.
			learning := strings.Contains(name, "/") && overdueAfter(f.interval) > safeReach && got != point{} && want != point{}
			if got != want && !lingers && !learning {
				t.Fatalf("%s reads %v at %d, and in %s alone %v; %s failed from %d to %d\n%v", name, got, at, best, want, f.victim, f.from, f.to, h)
			}
		}
		for name, h := range sent[best] {
			require.True(t, stored[name] != nil || h.at(at) == point{}, "%s is missing at %d", name, at)
		}
	}
}

// requireNoLossOrReset holds each series to the promise, but for what lasted less than a takeover, and demands that no counter falls.
func (f *fleet) requireNoLossOrReset(t *testing.T, stored map[string]history, acknowledged map[reading]bool) {
	fates := map[string][]fate{}
	for _, r := range slices.SortedStableFunc(slices.Values(f.readings), func(a, b reading) int { return cmp.Compare(a.t, b.t) }) {
		if !r.marker && !strings.HasPrefix(r.series, "brief") {
			fates[r.name()] = append(fates[r.name()], fate{epoch + r.t, r.sender, acknowledged[r]})
		}
	}
	for name, fates := range fates {
		// The story's own start and end cut some series short too.
		edge := 3 * overdueAfter(f.interval)
		fates = slices.DeleteFunc(fates, func(x fate) bool { return !x.stored && (x.t-epoch < edge || x.t-epoch > f.length-edge) })
		require.NoError(t, breach(fates, f.interval, nil), name)
		h := slices.DeleteFunc(slices.Clone(stored[name]), func(p point) bool { return math.IsNaN(p.f) })
		require.True(t, strings.HasPrefix(name, "up") || slices.IsSortedFunc(h, func(a, b point) int { return cmp.Compare(a.f, b.f) }), "%s falls: %v", name, h)
	}
}

func TestAGroupReadsAsItsBestSender(t *testing.T) {
	patient := testLimits
	patient.LateWindow, patient.SeriesIdleAfter = 2*time.Hour, 5*time.Minute
	for i, interval := range []int64{5 * second, 15 * second, 30 * second, minute} {
		for n, fault := range pairFaults {
			for seed := range *pairStories {
				t.Run(fmt.Sprintf("%d s, %s, seed=%d", interval/second, fault, seed), func(t *testing.T) {
					t.Parallel()
					random := rand.New(rand.NewPCG(seed, uint64(interval)+uint64(n)))
					f := drawFleet(random, interval, 2+(int(seed)+n+i/2)%2, fault)
					shards := []*leader{newLeader(t, patient), newLeader(t, patient)}
					acknowledged := f.deliver(t, shards)
					stored := histories(t, shards)
					f.requireNoLossOrReset(t, stored, acknowledged)
					f.requireOneSendersView(t, stored)
					if (int(seed)+i)%2 == 1 {
						shards[0].requireFollowerAgrees(random)
					}
				})
			}
		}
	}
}

// CY6.
func TestSmallJobsCountOnceAndLoseNothing(t *testing.T) {
	patient := testLimits
	patient.LateWindow, patient.SeriesIdleAfter = 2*time.Hour, 5*time.Minute
	for i, interval := range []int64{5 * second, 15 * second, 30 * second, minute} {
		for seed := range *pairStories {
			for n, fault := range []string{"none", pairFaults[1+(int(seed)+2*i)%(len(pairFaults)-1)]} {
				t.Run(fmt.Sprintf("%d s, %s, seed=%d", interval/second, fault, seed), func(t *testing.T) {
					t.Parallel()
					random := rand.New(rand.NewPCG(seed, uint64(interval)+uint64(n)))
					f := drawFleet(random, interval, 2, fault)
					f.addSmallJobs(random)
					shards := []*leader{newLeader(t, patient), newLeader(t, patient), newLeader(t, patient)}
					acknowledged := f.deliver(t, shards)
					stored := histories(t, shards)
					f.requireNoLossOrReset(t, stored, acknowledged)
					if fault == "none" {
						f.requireOneSendersView(t, stored)
					} else {
						shards[0].requireFollowerAgrees(random)
					}
				})
			}
		}
	}
}

// CY6.
func TestALargeGroupReadsAsItsBestSender(t *testing.T) {
	patient := testLimits
	patient.LateWindow, patient.SeriesIdleAfter = 2*time.Hour, 5*time.Minute
	for interval, senders := range map[int64]int{15 * second: 5, minute: 8} {
		for seed := range *pairStories {
			t.Run(fmt.Sprintf("%d s, seed=%d", interval/second, seed), func(t *testing.T) {
				t.Parallel()
				random := rand.New(rand.NewPCG(seed, uint64(interval)))
				f, shards := drawFleet(random, interval, senders, "none"), []*leader{newLeader(t, patient), newLeader(t, patient)}
				acknowledged := f.deliver(t, shards)
				stored := histories(t, shards)
				f.requireNoLossOrReset(t, stored, acknowledged)
				f.requireOneSendersView(t, stored)
				shards[0].requireFollowerAgrees(random)
			})
		}
	}
}

// requireFollowerAgrees gives the log to a replica on which entries fail after any record, and which restarts from a checkpoint.
func (l *leader) requireFollowerAgrees(random *rand.Rand) {
	follower, restartAt := found(l.t, l.settings), random.IntN(len(l.log))
	for i, e := range l.log {
		for random.IntN(2) == 0 {
			_, err := follower.Apply(failing(e, random))
			require.Error(l.t, err)
		}
		_, err := follower.Apply(e)
		require.NoError(l.t, err)
		if i == restartAt {
			checkpoint(l.t, follower)
			require.NoError(l.t, follower.load())
		}
	}
	require.Equal(l.t, contents(l.t, l.Machine), contents(l.t, follower))
	var want, got wire.Encoder
	l.elections.Encode(&want)
	follower.elections.Encode(&got)
	require.Equal(l.t, want.B, got.B)
	require.Equal(l.t, l.limitedAt, follower.limitedAt)
	require.Equal(l.t, l.lapsed, follower.lapsed)
}

// failing returns an entry that fails after some of the records of e.
func failing(e replica.Entry, random *rand.Rand) replica.Entry {
	var out write.RecordWriter
	d := wire.NewDecoder(e.Data)
	decodeHeader(d).encode(&out.Encoder)
	var all []write.Record
	reader := write.NewRecordReader(d.B)
	for records := reader.Next(); len(records) > 0; records = reader.Next() {
		all = append(all, records...)
	}
	for i := range random.IntN(len(all) + 1) {
		out.Write(&all[i])
	}
	e.Data = append(out.B, 0)
	return e
}
