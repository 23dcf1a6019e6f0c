package ingest

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

var haStories = flag.Uint64("ha.stories", 1, "how many stories of each kind HA groups are held to")
var haVersion = flag.Uint("ha.version", uint(version.Newest), "the cluster version whose rules the stories without stores are told to")

// A quickStage has the real claims and the real book, but no stores. It also keeps a follower's book, which often restarts.
type quickStage struct {
	t              *testing.T
	version        version.Cluster
	nodeVersion    version.Cluster // the query node's, if that is another
	owner          string          // the tenant of the next request
	lateWindow     int64
	clock, room    int64
	memory         int64 // for one request
	book, follower ha.Book
	news           []*ha.Report
	nameOf         func(labels.Labels) string
	series         map[string]labels.Labels
	names          map[samples.Digest]string
	samples        map[string]history
	waits          []int64    // when requests had to wait for the log, for a ruling
	pleas          []*ha.Plea // those that set samples aside, which takes the log too
}

func newQuickStage(t *testing.T) *quickStage {
	s := &quickStage{t: t, version: version.Cluster(*haVersion), clock: 1_700_000_000_000, room: 1 << 30, nameOf: nameOf, series: map[string]labels.Labels{}, samples: map[string]history{}}
	s.names, s.memory = map[samples.Digest]string{}, 1<<30
	s.book.Load(nil)
	s.follower.Load(nil)
	s.commit(&ha.Request{})
	return s
}

func (s *quickStage) source() decode.Source {
	return decode.Source{HA: defaultHALabels, Owner: s.owner, Version: cmp.Or(s.nodeVersion, s.version)}
}

func (s *quickStage) now() int64 { return s.clock }

func (s *quickStage) commit(request *ha.Request) (reply *ha.Reply) {
	request.News, s.news = s.news, nil
	for _, b := range []*ha.Book{&s.follower, &s.book} {
		b.Advance(ha.Now{Version: s.version, Stamp: s.clock, Seal: s.clock - cmp.Or(s.lateWindow, 120*minute), Newest: s.clock + 10*minute, Room: s.room})
		reply, _ = b.Apply(request)
	}
	return reply
}

func (s *quickStage) wait(millis int64) {
	for end := s.clock + millis; s.clock < end; {
		s.clock = min(s.clock+second, end)
		s.commit(&ha.Request{Swept: s.carryOut(s.book.Orders(math.MaxInt))})
		if s.clock%(97*second) == 0 {
			s.follower.Load(proto.CloneOf(s.follower.State()))
		}
	}
}

// sweep is a plain twin of what the shards do with an order.
func (s *quickStage) sweep(order *ha.Order) {
	matchers := order.Matchers()
	for name, series := range s.series {
		if slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(series.Get(m.Name)) }) || order.Spares(samples.AppendKey(nil, series)) {
			continue
		}
		if p := s.samples[name].last(order.Sweep.Until); order.Sweep.After-ha.Lookback <= p.t && p.t <= order.Sweep.After && !math.IsNaN(p.f) {
			var latest ha.Latest
			for _, earlier := range s.samples[name] {
				if earlier.t <= p.t && !math.IsNaN(earlier.f) {
					latest.Add(earlier.t)
				}
			}
			if at, placed := order.Sweep.MarkerTime(latest, math.MinInt64); placed {
				s.store(name, timedValue{at, math.Float64frombits(value.StaleNaN)})
			}
		}
	}
}

// store reports whether the sample meets no conflict.
func (s *quickStage) store(name string, p timedValue) bool {
	h := s.samples[name]
	at, found := slices.BinarySearchFunc(h, p, func(a, b timedValue) int { return cmp.Compare(a.t, b.t) })
	if !found {
		s.samples[name] = slices.Insert(h, at, p)
	}
	return !found || math.Float64bits(h[at].f) == math.Float64bits(p.f)
}

func (s *quickStage) send(series []prompb.TimeSeries) (status int) {
	message, err := (&prompb.WriteRequest{Timeseries: series}).Marshal()
	require.NoError(s.t, err)
	r := newRequest(topology.FirstLayout(1), budget.NewPool("query-0", s.memory).Open())
	defer r.release()
	d := decode.New(r, s.source())
	require.NoError(s.t, r.Fill(func() error { return d.Version1(message) }))
	require.NoError(s.t, r.settle(s.call))
	return s.storeKept(r)
}

func (s *quickStage) call(_ leader.Owner, _ string, request proto.Message) (*ha.Reply, error) {
	if probe, ok := request.(*ha.Probe); ok {
		return s.holds(probe), nil
	}
	return s.rule(request.(*ha.Request)), nil
}

func (s *quickStage) carryOut(orders []*ha.Order) (swept []*ha.Order) {
	var unpacked []*request
	swept = slices.DeleteFunc(orders, func(order *ha.Order) bool {
		if order.Parcel == nil {
			s.sweep(order)
			return false
		}
		r := newRequest(topology.FirstLayout(1), budget.NewPool("query-0", 1<<30).Open())
		done, err := r.unpack(order, s.call)
		require.NoError(s.t, err)
		unpacked = append(unpacked, r)
		return !done
	})
	for _, r := range unpacked {
		require.Equal(s.t, http.StatusNoContent, s.storeKept(r))
		r.release()
	}
	return swept
}

func (s *quickStage) storeKept(r *request) (status int) {
	for i := range r.samples {
		sample, reason := &r.samples[i], write.Accepted
		if r.series[sample.series].sender != 0 {
			reason = r.ruledOut(i)
		}
		if reason == write.Accepted {
			stored := samples.KeyLabels(r.at(r.series[sample.series].key))
			if _, known := s.series[s.nameOf(stored)]; !known {
				s.series[s.nameOf(stored)], s.names[samples.DigestOf(samples.AppendKey(nil, stored))] = stored, s.nameOf(stored)
			}
			if !s.store(s.nameOf(stored), timedValue{sample.t, sample.f}) {
				reason = write.Conflict
			}
		}
		if reason != write.Accepted {
			r.leaveOut(sample, reason, &part{})
		}
	}
	switch {
	case r.resend != nil:
		return http.StatusServiceUnavailable
	case r.refusals.err() != nil:
		return http.StatusBadRequest
	case r.standby.floats > 0:
		return http.StatusAccepted
	}
	return http.StatusNoContent
}

// holds is a plain twin of what a shard does with a probe.
func (s *quickStage) holds(probe *ha.Probe) *ha.Reply {
	reply := &ha.Reply{}
	for i, digest := range probe.Digests {
		h := s.samples[s.names[samples.Digest(digest)]]
		reply.Held = append(reply.Held, len(h) > 0 && h[0].t <= probe.Spans[i].Through && h[len(h)-1].t >= probe.Spans[i].From)
		stored := &ha.Stored{Newest: max(h.last(math.MaxInt64).t, 0)}
		at, _ := slices.BinarySearchFunc(h, probe.Spans[i].From, func(p timedValue, t int64) int { return cmp.Compare(p.t, t) })
		for ; at < len(h) && probe.Spans[i].Has(h[at].t); at++ {
			stored.Add(h[at].t-probe.Spans[i].From, math.IsNaN(h[at].f))
		}
		reply.Stored = append(reply.Stored, stored)
	}
	return reply
}

func (s *quickStage) rule(request *ha.Request) *ha.Reply {
	reply, news := s.book.Lookup(request)
	if reply == nil && len(request.Pleas) > 0 {
		s.pleas = append(s.pleas, request.Pleas...)
		return s.commit(request)
	}
	if reply == nil {
		s.waits = append(s.waits, s.clock)
		return s.commit(request)
	}
	s.news = append(s.news, news...)
	return reply
}

func (s *quickStage) stored() map[string]history {
	require.True(s.t, proto.Equal(s.book.State(), s.follower.State()), "a replica that restarts has other rulings")
	require.Equal(s.t, s.book.Bytes(), s.follower.Bytes())
	require.Less(s.t, int64(len(wire.Marshal(s.book.State()))), s.book.Bytes())
	return s.samples
}

func (s *story) requireNoFlaws(t *testing.T, to stage) {
	for kind, flaws := range s.judge(s.tell(t, to)) {
		t.Errorf("%s: %q; %s had the fault from %d to %d", kind, flaws[:min(len(flaws), 3)], s.victim, s.from, s.to)
	}
}

// forStories runs a parallel test for each interval, fault and seed.
func forStories(t *testing.T, intervals []int64, faults []string, test func(t *testing.T, seed uint64, interval int64, fault string)) {
	t.Parallel()
	for _, interval := range intervals {
		for _, fault := range faults {
			for seed := range *haStories {
				t.Run(fmt.Sprintf("%ds,%s,seed=%d", interval/second, fault, seed), func(t *testing.T) {
					t.Parallel()
					test(t, seed, interval, fault)
				})
			}
		}
	}
}

func TestAPairReadsAsOneSender(t *testing.T) {
	intervals := []int64{2 * second, 5 * second, 15 * second, 30 * second, minute, 4 * minute}
	forStories(t, intervals, senderFaults, func(t *testing.T, seed uint64, interval int64, fault string) {
		newStory(seed, interval, 2, fault).addFleet().requireNoFlaws(t, newQuickStage(t))
	})
}

// In two the holder brings a state just after the standby, and in one a state returns in a handover's gap. In the others the holder dies within a scrape.
func TestAPairReadsAsOneSenderInRareStories(t *testing.T) {
	t.Parallel()
	for _, s := range []*story{
		newStory(2, 30*second, 2, "failed scrapes"), newStory(12, 4*minute, 2, "stuck queue"), newStory(6, 2*second, 2, "failed scrapes"),
		newStory(11, 15*second, 2, "lags and dies"), newStory(9, 30*second, 2, "lags and dies"), newStory(12, minute, 2, "lags and dies"),
		// In these, a state that the twin has ended looks like the tail of one sender's series.
		newStory(1, 15*second, 2, "restart"), newStory(4, minute, 2, "failed scrapes"), newStory(13, 15*second, 2, "lags for good"),
		// In these, a turn of mostly failed scrapes, or of a single one, seems to lack a series.
		newStory(15, 2*second, 2, "failed scrapes"), newStory(33, 2*second, 2, "failed scrapes"), newStory(41, 5*second, 2, "failed scrapes"),
	} {
		s.addFleet().requireNoFlaws(t, newQuickStage(t))
	}
}

func TestALargeGroupReadsAsOneSender(t *testing.T) {
	forStories(t, []int64{15 * second, minute}, []string{"none", "dies", "cut off"}, func(t *testing.T, seed uint64, interval int64, fault string) {
		for _, senders := range []int{3, 10} {
			newStory(seed, interval, senders, fault).addFleet().requireNoFlaws(t, newQuickStage(t))
		}
	})
}

// A troubledStage keeps losing its query nodes, and the store that leads the deciding shard.
type troubledStage struct {
	*realStage
	random *rand.Rand
	next   int64
	down   int // 1 + the index of the store that is stopped, or 0
}

func (s *troubledStage) wait(millis int64) {
	if s.realStage.wait(millis); s.now() < s.next {
		return
	}
	if s.down != 0 {
		if store := s.Stores[s.down-1]; !store.Deaf.Swap(false) {
			s.Restart(s.t, s.down-1, store.Folder)
		}
		s.down, s.next = 0, s.now()+10*second+s.random.Int64N(30*second)
		return
	}
	node := s.random.IntN(len(s.nodes))
	s.nodes[node].router.Close()
	s.nodes[node] = s.withRouter()
	leader := s.leaderOf(decidingShard("c"))
	if s.random.IntN(2) == 0 {
		leader.Deaf.Store(true)
	} else {
		leader.Stop()
	}
	s.down, s.next = 1+slices.Index(s.Stores, leader), s.now()+s.random.Int64N(10*second)
}

func TestAPairReadsAsOneSenderWhileNodesFail(t *testing.T) {
	forStories(t, []int64{15 * second}, []string{"none", "restart"}, func(t *testing.T, seed uint64, interval int64, fault string) {
		bubble.Test(t, func(t *testing.T) {
			s := newStory(seed, interval, 2, fault).addFleet()
			s.heldTogether = true
			s.requireNoFlaws(t, &troubledStage{realStage: newRealStage(t), random: s.random, next: time.Now().UnixMilli() + s.from - minute})
		})
	})
}
