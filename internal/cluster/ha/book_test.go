package ha

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// Package ingest has stories of whole fleets, in which one sender has a fault. Here each target is only an up, and all senders have faults at once.

const epoch = 1_700_000_000_000

var stories = flag.Uint64("ha.stories", 500, "how many random stories the rulings are held to")

func newBook() *Book {
	b := new(Book)
	b.Load(nil)
	b.moveTo(epoch)
	return b
}

func (b *Book) moveTo(stamp int64) {
	for now := cmp.Or(b.state.Stamp, stamp-1); now < stamp; {
		now = min(now+5*second, stamp)
		b.Advance(Now{Version: version.Newest, Stamp: now, Seal: now - 2400*minute, Newest: now + 10*minute, Room: 1 << 40})
	}
}

func upOf(target int, times ...int64) *Claim {
	key := func(pairs ...string) []byte { return samples.AppendKey(nil, labels.FromStrings(pairs...)) }
	return &Claim{
		Family: key("instance", fmt.Sprintf("10.1.%d.%d:9100", target/256, target%256), "job", "node-exporter", "prometheus", "monitoring/k8s"),
		Labels: key("container", "exporter", "endpoint", "https", "namespace", "monitoring", "pod", fmt.Sprint("node-exporter-", target)),
		Up:     true, Times: times, Healths: slices.Repeat([]Health{Health_ALIVE}, len(times)), Witnesses: make([]uint64, len(times)),
		Packed: true, // without samples, so that each ruling has its verdicts at once
	}
}

func requestOf(sender uint64, claims ...*Claim) *Request {
	return &Request{Reports: []*Report{{Sender: sender, Claims: claims}}}
}

// A delivery is a request of one sender, which is repeated while it is put off.
type delivery struct {
	at     int64
	sender uint64
	target int
	times  []int64
}

// drawStory gives each sender its own offsets, times at which it is down or cannot reach a target,
// and times at which it keeps its samples for later. Each target has a queue, with delays of its own.
func drawStory(random *rand.Rand) (intervals []int64, deliveries []delivery) {
	const scrapes = 120
	draw := func(length int64, most int) (all []*Span) {
		for range random.IntN(most + 1) {
			from := epoch + random.Int64N(length)
			all = append(all, &Span{From: from, Through: from + random.Int64N(length>>random.IntN(6))})
		}
		return all
	}
	for range 1 + random.IntN(4) {
		intervals = append(intervals, []int64{1, 2, 5, 10, 15, 30, 60, 60, 120, 300}[random.IntN(10)]*second)
	}
	length := scrapes * slices.Max(intervals)
	for sender := range uint64(2 + random.IntN(4)/3) {
		down, away := draw(length, 2), draw(length, 2)
		for target, interval := range intervals {
			missed, stuck := append(draw(scrapes*interval, 6), down...), append(draw(scrapes*interval, 2), away...)
			lag, batch := 1+random.Int64N(5*minute>>random.IntN(8)), 1+random.IntN(8)
			var times []int64
			for t := epoch + random.Int64N(interval); t < epoch+scrapes*interval; t += interval {
				if !covers(missed, t, 0) {
					times = append(times, t+random.Int64N(50))
				}
			}
			var at int64
			for times := range slices.Chunk(times, batch) {
				at = max(at, times[len(times)-1]+random.Int64N(lag))
				for _, s := range stuck {
					if s.From <= at && at < s.Through {
						at = s.Through
					}
				}
				deliveries = append(deliveries, delivery{at, 1 + sender, target, times})
			}
		}
	}
	return intervals, deliveries
}

type scrapeOf struct {
	sender uint64
	t      int64
}

// tell delivers a story, and returns the verdicts on each target's scrapes.
func tell(b *Book, queue []delivery) map[int]map[scrapeOf]Verdict {
	inOrder := func() { slices.SortStableFunc(queue, func(a, b delivery) int { return cmp.Compare(a.at, b.at) }) }
	fates := map[int]map[scrapeOf]Verdict{}
	for inOrder(); len(queue) > 0; {
		d := queue[0]
		b.moveTo(d.at)
		var verdicts []Verdict
		for _, t := range d.times {
			reply, _ := b.Apply(requestOf(d.sender, upOf(d.target, t)))
			verdicts = append(verdicts, reply.Rulings[0].Verdicts...)
		}
		if slices.Contains(verdicts, Verdict_PUT_OFF) {
			for i := range queue {
				if q := &queue[i]; q.sender == d.sender && q.target == d.target {
					q.at = max(q.at, d.at+second)
				}
			}
			inOrder()
			continue
		}
		if queue = queue[1:]; fates[d.target] == nil {
			fates[d.target] = map[scrapeOf]Verdict{}
		}
		for i, t := range d.times {
			fates[d.target][scrapeOf{d.sender, t}] = verdicts[i]
		}
	}
	return fates
}

// requirePromise demands one sender's scrapes for all the time that any has delivered, but for a takeover, and a gap between two senders'.
func requirePromise(t *testing.T, fates map[scrapeOf]Verdict, interval int64) {
	since, last := map[uint64]int64{}, map[uint64]int64{} // each sender's first and last scrape without a break
	var kept scrapeOf
	for _, s := range slices.SortedFunc(maps.Keys(fates), func(a, b scrapeOf) int { return cmp.Compare(a.t, b.t) }) {
		if s.t-last[s.sender] > interval+second {
			since[s.sender] = s.t
		}
		last[s.sender] = s.t
		from := max(since[s.sender], kept.t)
		if s.t-from > 30*second+2*interval {
			t.Fatalf("nothing is kept from %d to %d, at an interval of %d", from-epoch, s.t-epoch, interval)
		}
		if fates[s] == Verdict_KEEP {
			require.True(t, s.sender == kept.sender || s.t-kept.t > gap, "a counter could fall at %d", s.t-epoch)
			kept = s
		}
	}
}

func TestEveryTargetKeepsThePromise(t *testing.T) {
	requirePromises(t, drawStory)
}

func TestThePromiseHoldsThoughRequestsAreResentOrReversed(t *testing.T) {
	requirePromises(t, func(random *rand.Rand) (intervals []int64, all []delivery) {
		intervals, deliveries := drawStory(random)
		reversed := random.Uint64() & random.Uint64() & random.Uint64() // a bit for each queue
		for _, d := range deliveries {
			if reversed>>(4*int(d.sender)+d.target)&1 != 0 {
				slices.Reverse(d.times)
			}
			all = append(all, d)
			if random.IntN(10) == 0 {
				all = append(all, d)
			}
		}
		return intervals, all
	})
}

// hardSeeds have each had a takeover that was too long, or a verdict that changed.
var hardSeeds = []uint64{1799, 2603, 3436, 9821, 10975, 11291, 12486, 16404, 17234, 21198, 25239, 36568, 36665, 39529, 41537, 43560, 49780}

func requirePromises(t *testing.T, draw func(*rand.Rand) ([]int64, []delivery)) {
	seeds := slices.DeleteFunc(slices.Clone(hardSeeds), func(seed uint64) bool { return seed < *stories })
	for seed := range *stories {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			b := newBook()
			intervals, deliveries := draw(rand.New(rand.NewPCG(seed, 0)))
			for target, fates := range tell(b, deliveries) {
				requirePromise(t, fates, intervals[target])
				for s, verdict := range fates {
					if reply, _ := b.Lookup(requestOf(s.sender, upOf(target, s.t))); reply != nil {
						require.Equal(t, verdict, reply.Rulings[0].Verdicts[0], "the verdict at %d has changed", s.t-epoch)
					}
				}
			}
		})
	}
}

// fleetOf returns a book in which a pair has scraped so many targets for a minute.
func fleetOf(targets int) *Book {
	b := newBook()
	for n := range int64(8) {
		b.moveTo(epoch + n*7500)
		for target := range targets {
			b.Apply(requestOf(uint64(1+n%2), upOf(target, epoch+n*7500)))
		}
	}
	return b
}

func TestABookTakesWhatItIsCharged(t *testing.T) {
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	const targets = 25_000
	before := heap()
	b := fleetOf(targets)
	taken, checkpoint := heap()-before, int64(len(wire.Marshal(b.State())))
	t.Logf("for each target: %d bytes of heap, %d of checkpoint, %d charged", taken/targets, checkpoint/targets, b.Bytes()/targets)
	require.Less(t, taken+2*checkpoint, b.Bytes())
	require.Less(t, b.Bytes(), int64(3<<10)*targets)
}

func BenchmarkLookup(b *testing.B) {
	book, request := fleetOf(25_000), requestOf(1)
	for target := range 100 {
		request.Reports[0].Claims = append(request.Reports[0].Claims, upOf(target*250, epoch+minute))
	}
	for b.Loop() {
		reply, _ := book.Lookup(request)
		require.NotNil(b, reply)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/100, "ns/claim")
}
