package witness

import (
	"cmp"
	"math"
	"net/http"
	"regexp"
	"slices"
	"sort"
	"strconv"
	"strings"
)

const (
	noticeLoss   = 2 * second
	resumeWrites = 5 * second
	// vouchesFor is how far past the loss of its peers a replica must answer:
	// the promised 30 s, less an allowance for skew and for its own lag.
	vouchesFor = 20 * second
	// answersUnsealedFor is how long after the loss of its peers it must answer for a window that it has not sealed:
	// the promised 30 s after its last commit, which may have come a little before the loss.
	answersUnsealedFor = 28 * second
	// sealSlack is how far the seal may trail the late window, unless it is waiting.
	sealSlack = 40 * second
	// leastRecovery stands in for a shorter late window, as the time in which the seal must be back in step.
	leastRecovery = 3 * minute
)

var namedShards = regexp.MustCompile(`shards? (\d+(?:, \d+)*)`)

// checkStatus judges whether a read was right to succeed or to fail, and in time.
func (j *judge) checkStatus(r *Read) {
	if j.wounded(r.Sent, r.Done, nil) && !r.Last {
		j.Seen[seenWounded]++
	}
	unavailable := r.Status == http.StatusServiceUnavailable && strings.Contains(r.text(), `"unavailable"`)
	if j.excused(&r.Exchange) {
		crowded := j.wounded(r.Sent, r.Done, func(w *Wound) bool { return w.Crowded && slices.Contains(w.Out, r.Node) })
		if !r.ok() && !unavailable && r.Status != 0 && !(crowded && r.Status == http.StatusTooManyRequests) {
			j.Violate(Available, "an outage is a 503 unavailable, not %s", r)
		}
		j.checkMinority(r)
		return
	}
	mayFail, alone := false, false
	for i := range j.Wounds {
		w := &j.Wounds[i]
		if !w.overlaps(r.Sent, r.Done) {
			continue
		}
		if len(w.Lost) > 0 && r.Sent < w.Lifted && r.Done > w.Struck {
			j.checkLoss(r, w)
		}
		if r.Start-r.Reach < w.ColdBefore && unavailable && strings.Contains(r.text(), "the bucket") {
			j.Seen[seenNoBucket]++
			return
		}
		if r.Start-r.Reach < w.ColdBefore && r.Status == 0 && min(r.Done, w.Lifted)-max(r.Sent, w.Began) > timeout.Milliseconds()-second {
			return // A bucket that hangs is given as long as the witness gives a read.
		}
		alone = alone || w.Stalls
		mayFail = mayFail || w.Dark || len(w.Lost) > 0 || w.Stalls && (r.Strong || min(r.End, r.Done) > w.Began+vouchesFor)
		mayFail = mayFail || w.Stalls && j.unsealedForLong(r, w.Began)
		// A strong read needs a leader, as a write does.
		mayFail = mayFail || r.Strong && r.Sent < w.Struck+resumeWrites && !w.Seamless
	}
	switch {
	case r.ok() && !mayFail:
		if j.SlowestAnswer = max(j.SlowestAnswer, r.Done-r.Sent); alone && !r.Last {
			j.Seen[seenAlone]++
		}
	case !r.ok() && !(mayFail && unavailable):
		j.Violate(Available, "%s", r)
	}
}

// unsealedForLong reports whether a read reaches past the seal that a replica had when it was left alone, too long after that.
func (j *judge) unsealedForLong(r *Read, since int64) bool {
	return r.Done > since+answersUnsealedFor && r.End > j.told.before(since)
}

// checkMinority holds a query node that has only one replica of each shard to the
// windows that need no word from the majority: those that were sealed before
// the replica was cut off, and for a while all those that it is fresh for.
func (j *judge) checkMinority(r *Read) {
	for _, w := range j.Wounds {
		if w.MinoritySince == 0 || !slices.Contains(w.Out, r.Node) || r.Strong || r.Sent < w.Struck || r.Done >= w.Lifted {
			continue
		}
		sealed := j.told.before(r.Sent)
		if slices.ContainsFunc(j.selected(r), func(f *fact) bool { return !f.backfilled && f.T <= sealed && f.offered > w.MinoritySince }) {
			j.Seen[seenMissed]++
		}
		if r.End > w.MinoritySince+vouchesFor || j.unsealedForLong(r, w.MinoritySince) {
			continue
		}
		if j.Seen[seenMinority]++; !r.ok() {
			j.Violate(Available, "a minority could have vouched for %s", r)
		}
	}
}

func (j *judge) checkLoss(r *Read, w *Wound) {
	took := min(r.Done, w.Lifted) - max(r.Sent, w.Struck)
	if j.SlowestRefusal = max(j.SlowestRefusal, took); took > noticeLoss {
		j.Violate(Whole, "shards %v were lost at %s, but it took too long to end %s", w.Lost, clock(w.Struck), r)
	}
	if r.Sent < w.Struck+noticeLoss || r.Done >= w.Lifted {
		return
	}
	j.Seen[seenLost]++
	var named []string
	if match := namedShards.FindStringSubmatch(r.text()); match != nil && r.Status == http.StatusServiceUnavailable {
		named = strings.Split(match[1], ", ")
	}
	if slices.ContainsFunc(w.Lost, func(shard int) bool { return !slices.Contains(named, strconv.Itoa(shard)) }) {
		j.Violate(Whole, "shards %v were lost at %s, but no 503 names them for %s", w.Lost, clock(w.Struck), r)
	}
}

// checkPauses judges how long a sender that never stops trying goes without an acknowledgement.
func (j *judge) checkPauses() {
	var since [kinds]int64 // when its oldest unanswered write was sent to a node that should work
	for _, w := range j.Writes {
		k := w.Samples[0].Kind
		if w.Backfill && !w.ok() && !j.wounded(w.Sent, w.Done, nil) {
			j.Violate(Backfill, "a whole cluster failed one, %s", &w.Exchange)
		}
		// Some senders give up within moments, and so get no status.
		failed := w.Status >= http.StatusInternalServerError || w.Status == 0 && k.steady()
		if failed && !w.Backfill && !j.excused(&w.Exchange) && j.wounded(w.Sent, w.Done, func(w *Wound) bool { return w.Seamless }) {
			j.Violate(Lasting, "a write failed, %s", &w.Exchange)
		}
		if w.Backfill || !k.steady() {
			continue
		}
		from := cmp.Or(since[k], w.Sent)
		for _, wound := range j.Wounds {
			if (wound.Stalls || slices.Contains(wound.Out, w.Node)) && wound.overlaps(from, w.Done) {
				from = min(wound.Healed, w.Done)
			}
		}
		j.SlowestWrite, since[k] = max(j.SlowestWrite, w.Done-from), from
		if w.Done-from > resumeWrites {
			j.Violate(Writable, "%s samples had waited since %s for a write %s", k, clock(from), &w.Exchange)
			since[k] = 0
		} else if w.ok() || w.Status == http.StatusBadRequest {
			since[k] = 0
		} else if !j.wounded(w.Sent, w.Done, nil) {
			j.Violate(Writable, "a whole cluster failed a write %s", &w.Exchange)
		}
	}
}

// A sealHistory is the seals that replies told of, each later and higher than the one before.
type sealHistory []struct{ at, seal int64 }

func sealsOf(reads []*Read, keep func(*Read) bool) (h sealHistory) {
	for _, r := range slices.SortedFunc(slices.Values(reads), func(a, b *Read) int { return cmp.Compare(a.Done, b.Done) }) {
		if seal, ok := r.seal(); ok && keep(r) && seal > h.before(never) {
			h = append(h, struct{ at, seal int64 }{r.Done, seal})
		}
	}
	return h
}

// sealFor returns the seal that an answer is held to: its own, or the highest that any client had seen before.
func (j *judge) sealFor(r *Read) int64 {
	own, _ := r.seal()
	return max(own, j.told.before(r.Sent))
}

// before returns the highest seal that had been told of before t.
func (h sealHistory) before(t int64) int64 {
	if i := sort.Search(len(h), func(i int) bool { return h[i].at >= t }); i > 0 {
		return h[i-1].seal
	}
	return math.MinInt64
}

func (j *judge) checkSeals() {
	// A life is a node's time between two restarts.
	type life struct {
		node     string
		restarts int
	}
	lifeOf := func(r *Read) life {
		l := life{node: r.Node}
		for _, w := range j.Wounds {
			if w.Restarts && slices.Contains(w.Out, r.Node) {
				for _, t := range []int64{w.Struck, w.Lifted} {
					if t <= r.Done {
						l.restarts++
					}
				}
			}
		}
		return l
	}
	histories, waits := map[life]sealHistory{}, j.sealWaits()
	for _, r := range j.Reads {
		seal, ok := r.seal()
		if !ok {
			if r.ok() {
				j.Violate(Seal, "there is no header on %s", r)
			}
			continue
		}
		l := lifeOf(r)
		if histories[l] == nil {
			histories[l] = sealsOf(j.Reads, func(other *Read) bool { return lifeOf(other) == l })
		}
		switch told := histories[l].before(r.Sent); {
		case seal < told:
			j.Violate(Seal, "it moved back from %d in %s", told, r)
		case seal > r.Done-j.LateWindow+clockSlack:
			j.Violate(Seal, "it is inside the late window in %s", r)
		case seal < j.sealClock(r, waits)-j.LateWindow-sealSlack-j.hindsight(r.Done) && !j.excused(&r.Exchange):
			j.Violate(Seal, "it is %d ms behind in %s", r.Sent-j.LateWindow-seal, r)
		}
	}
}

// hindsight returns by how much more the seal may trail the clock at some time, because of HA senders.
func (r *Record) hindsight(at int64) int64 {
	if r.Paired == 0 || at < r.Paired {
		return 0
	}
	return 3 * minute
}

// sealWaits returns the spans in which the seal need not be in step. Each begins when the
// cluster turns writes away, and ends a late window after the last of that, or leastRecovery after.
func (j *judge) sealWaits() (waits []Span) {
	refusals := slices.Clone(j.TurnedAway)
	for _, w := range j.Wounds {
		if w.Stalls {
			refusals = append(refusals, Span{w.Began, w.Healed})
		}
	}
	for _, w := range j.Writes {
		if !w.Backfill && w.Status == http.StatusServiceUnavailable {
			refusals = append(refusals, Span{w.Sent, w.Done})
		}
	}
	slices.SortFunc(refusals, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	for _, s := range refusals {
		s.To += max(j.LateWindow, leastRecovery)
		if last := len(waits) - 1; last >= 0 && s.From <= waits[last].To {
			waits[last].To = max(waits[last].To, s.To)
		} else {
			waits = append(waits, s)
		}
	}
	return waits
}

// sealClock returns the time that a read's seal must have kept up with. That is when the read was sent, or else
// when the seal began to wait, less how far the wall clocks were behind just before the read.
func (j *judge) sealClock(r *Read, waits []Span) int64 {
	at := r.Sent
	for _, s := range waits {
		if s.From <= r.Done && r.Sent <= s.To {
			at = min(at, s.From)
		}
	}
	for _, w := range j.Wounds {
		if w.ClockShift < 0 && w.overlaps(r.Sent-sealSlack, r.Done) {
			at += w.ClockShift
		}
	}
	return at
}
