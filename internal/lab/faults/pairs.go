package faults

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/witness"
)

const (
	pairGroups, pairSeries = 4, 24 // enough for both to be spread over the shards
	pairScrapeMillis       = 500
	// takeoverLimit is the promise: the standby takes over in this time.
	takeoverLimit = 30 * time.Second
)

// A scraper is one sender of an HA pair. It behaves as Prometheus does: it keeps what
// it cannot send, and repeats a request until that gets a 2xx or a 400.
type scraper struct {
	group, index int
	cutOff       *atomic.Bool
	requests     []scraperRequest
}

type scraperRequest struct {
	times  []int64
	status int
}

// value is a counter of the time at which the scrape read it, and its last bit names the scraper.
// The first scraper reads late, so a sample of the second just after one of its own would be a reset.
func (s *scraper) value(t int64) float64 {
	return float64((t+int64(1-s.index)*2*pairScrapeMillis)*2 + int64(s.index))
}

func (s *scraper) encode(times []int64) []byte {
	values := make([]float64, len(times))
	for i, t := range times {
		values[i] = s.value(t)
	}
	var batch client.Batch
	for i := range pairSeries {
		batch.Add([]labels.Label{
			{Name: "__name__", Value: "pair_total"}, {Name: "__replica__", Value: strconv.Itoa(s.index)},
			{Name: "cluster", Value: strconv.Itoa(s.group)}, {Name: "id", Value: strconv.Itoa(i)},
		}, times, values)
	}
	return batch.Take()
}

func (s *scraper) run(ctx, over context.Context, c *client.Client) error {
	const mostScrapes = 6 // in one request
	next, wasCutOff := witness.Now()/pairScrapeMillis*pairScrapeMillis+int64(s.index), false
	for ; over.Err() == nil; sleep.Until(over, time.UnixMilli(next)) {
		for ; s.cutOff.Load() && over.Err() == nil; sleep.For(over, 100*time.Millisecond) {
			wasCutOff = true
		}
		if over.Err() != nil {
			break
		}
		var r scraperRequest
		for ; len(r.times) == 0 || len(r.times) < mostScrapes && next <= witness.Now(); next += pairScrapeMillis {
			r.times = append(r.times, next)
		}
		err := await(ctx, func(ctx context.Context) error {
			reply, err := c.Write(ctx, s.encode(r.times))
			if err != nil {
				return err
			}
			// The seal does not wait for a sender that is away while the cluster is well.
			if r.status = reply.Status; r.status == http.StatusBadRequest && wasCutOff && strings.Contains(string(reply.Raw), "before the seal") {
				return nil
			}
			return reply.Err()
		})
		if err != nil {
			return fmt.Errorf("sender %d of pair %d: %w", s.index, s.group, err)
		}
		s.requests = append(s.requests, r)
	}
	return nil
}

// pairsBeside has HA pairs write while harm is done, and has them audited. harm must cut off the first sender of each pair for takeoverLimit.
func (t *trial) pairsBeside(harm func(cutOff *[2]atomic.Bool) error) error {
	c := client.New(t.urls()...)
	t.undo = append(t.undo, func() error { c.Close(); return nil })
	over, end := context.WithCancel(t.ctx)
	defer end()
	var running errgroup.Group
	var cutOff [2]atomic.Bool
	var pairs [pairGroups][2]*scraper
	for index := range cutOff {
		for group := range pairs {
			s := &scraper{group: group, index: index, cutOff: &cutOff[index]}
			pairs[group][index] = s
			running.Go(func() error { return s.run(t.ctx, over, c) })
		}
		t.sleep(3 * time.Second) // the first to write is elected
	}

	err := harm(&cutOff)
	t.sleep(5 * time.Second)
	end()
	ended := witness.Now()
	err = errors.Join(err, running.Wait())
	for _, pair := range pairs {
		t.audits = append(t.audits, func() error { return auditPair(t.ctx, c, pair, ended) })
	}
	return err
}

// haPairs has HA pairs write while nodes fail. First both senders of each pair stay alive, and
// nothing may change hands. Then each is cut off in turn, beside a change of leader. The second must take over
// from the first, and the first must take its series back, beside another change of leader.
func (t *trial) haPairs(hold time.Duration) error {
	return t.pairsBeside(func(cutOff *[2]atomic.Bool) error { return t.hurtPairs(hold, cutOff) })
}

func (t *trial) hurtPairs(hold time.Duration, cutOff *[2]atomic.Bool) error {
	err := errors.Join(t.killQuery(hold/briefly), t.twoDown(18*time.Second), t.killAll(18*time.Second))
	changeLeader := func() error {
		leader, err := t.leader()
		if err != nil {
			return err
		}
		return t.killOrPause(witness.Wound{}, leader, 5*time.Second)
	}
	for index := 0; index < len(cutOff) && err == nil; index++ {
		t.sleep(5 * time.Second) // for the senders to catch up
		t.say("sender %d of each pair is cut off", index)
		cutOff[index].Store(true)
		back := time.Now().Add(takeoverLimit)
		t.sleep(10*time.Second + t.upTo(5*time.Second)) // just before the takeover
		err = changeLeader()
		t.sleep(time.Until(back))
		cutOff[index].Store(false)
		if index == 0 && err == nil {
			t.sleep(t.upTo(4 * time.Second)) // just before the better sender has its series back
			err = changeLeader()
		}
	}
	return err
}

func auditPair(ctx context.Context, c *client.Client, pair [2]*scraper, ended int64) error {
	q := client.Instant(fmt.Sprintf(`pair_total{cluster="%d"}[1h]`, pair[0].group), ended+pairScrapeMillis)
	q.NoStore = true
	answer, err := c.Answer(ctx, q)
	if err != nil {
		return err
	}
	if len(answer.Series) != pairSeries {
		return fmt.Errorf("pair %d has %d series, not %d", pair[0].group, len(answer.Series), pairSeries)
	}
	stored := map[int64]int{}
	for _, series := range answer.Series {
		if err := checkTakeovers(series.Floats, pair); err != nil {
			return fmt.Errorf("%s: %w", series.Metric, err)
		}
		for _, p := range series.Floats {
			stored[p.T]++
		}
	}
	return checkReplies(stored, pair)
}

// checkTakeovers demands the first sender's samples, then the second's, and then the first's again.
func checkTakeovers(kept []promql.FPoint, pair [2]*scraper) error {
	var turns []int64
	for i, p := range kept {
		index := p.T % pairScrapeMillis
		if index > 1 || p.F != pair[index].value(p.T) {
			return fmt.Errorf("nobody sent %v at %d", p.F, p.T)
		}
		if turns = slices.Compact(append(turns, index)); i == 0 {
			continue
		}
		switch before := kept[i-1]; {
		case p.F < before.F:
			return fmt.Errorf("the counter falls at %d", p.T)
		case p.T-before.T > takeoverLimit.Milliseconds()+pairScrapeMillis,
			p.T-before.T != pairScrapeMillis && before.T%pairScrapeMillis == index && !pair[index].wasSealed(p.T-pairScrapeMillis):
			return fmt.Errorf("there is no sample between %d and %d", before.T, p.T)
		}
	}
	if !slices.Equal(turns, []int64{0, 1, 0}) {
		return fmt.Errorf("the senders took the turns %v", turns)
	}
	return nil
}

func (s *scraper) wasSealed(t int64) bool {
	return slices.ContainsFunc(s.requests, func(r scraperRequest) bool { return r.status == http.StatusBadRequest && slices.Contains(r.times, t) })
}

// checkReplies demands that a request got 204 if all of it is stored, and 202 if not. stored counts the series that have
// each time. A sender takes its series back shard by shard, so a request may be stored for only some of them.
func checkReplies(stored map[int64]int, pair [2]*scraper) error {
	for _, s := range pair {
		for _, r := range s.requests {
			whole := !slices.ContainsFunc(r.times, func(t int64) bool { return stored[t] != pairSeries })
			if r.status != http.StatusBadRequest && whole != (r.status == http.StatusNoContent) {
				return fmt.Errorf("sender %d of pair %d got %d for the samples at %v, and all are stored: %t", s.index, s.group, r.status, r.times, whole)
			}
		}
	}
	return nil
}
