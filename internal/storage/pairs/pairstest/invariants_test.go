package pairstest

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// An audit holds what a world has stored to the invariants of HA groups. It goes only by what was sent and what is stored.
// The fifth invariant, that other sites, shards and tenants break none of these four, is in how worlds are drawn.
type audit struct {
	*world
	stored map[string]History
	sent   map[*source]map[*server]map[string]History
	flaws  []string
}

func (w *world) audit(stored map[string]History) (flaws []string) {
	a := audit{world: w, stored: stored, sent: map[*source]map[*server]map[string]History{}}
	for _, p := range slices.SortedStableFunc(slices.Values(w.points), func(a, b datum) int { return cmp.Compare(a.T, b.T) }) {
		if a.sent[p.source] == nil {
			a.sent[p.source] = map[*server]map[string]History{}
			for _, s := range p.source.servers {
				a.sent[p.source][s] = map[string]History{}
			}
		}
		own := a.sent[p.source][p.server]
		own[p.series] = append(own[p.series], p.Sample)
	}
	for src, byServer := range a.sent {
		var all []string
		for s, own := range byServer {
			for series := range own {
				all = append(all, series)
				a.checkCovered(src, s, series)
			}
		}
		slices.Sort(all)
		all = slices.Compact(all)
		for _, series := range all {
			a.checkOnce(series)
			a.checkEnds(src, series)
		}
		a.checkOneView(src, all)
	}
	slices.Sort(a.flaws)
	return a.flaws
}

func (a *audit) flaw(format string, args ...any) {
	a.flaws = append(a.flaws, fmt.Sprintf(format, args...))
}

// handover is the longest that one may last.
func (src *source) handover() int64 { return 2*src.interval + 30*Second }

func (h History) has(p Sample) bool {
	own := h.Last(p.T)
	return own.T == p.T && math.Float64bits(own.V) == math.Float64bits(p.V)
}

// checkCovered demands that each sample is stored, or is within a handover of a stored one of its own series.
// A run that has not lasted for three scrapes and over 10 s is excused while another server delivers the source. All of a lone server's samples are stored.
func (a *audit) checkCovered(src *source, s *server, series string) {
	sent, stored, w := a.sent[src][s][series], a.stored[series], src.handover()
	for _, p := range sent {
		if stored.has(p) || len(src.servers) > 1 && (math.IsNaN(p.V) || len(stored.Between(p.T-w, p.T+w)) > 0) {
			continue
		}
		lasts, steps := false, max(2, 10*Second/src.interval+1)
		for n := range steps + 1 {
			lasts = lasts || int64(len(sent.Between(p.T-n*src.interval, p.T+(steps-n)*src.interval))) > steps
		}
		isBriefElsewhere := slices.ContainsFunc(src.servers, func(other *server) bool {
			n := int64(len(a.sent[src][other][series].Between(0, a.length)))
			return other != s && 0 < n && n <= steps
		})
		if lasts && !isBriefElsewhere {
			a.flaw("not covered: %s at %d, from %s", series, p.T, s.name)
			return
		}
		if lasts || !a.anotherDelivers(src, s, p.T) {
			a.flaw("brief, and not covered: %s at %d, from %s", series, p.T, s.name)
			return
		}
	}
}

func (a *audit) anotherDelivers(src *source, s *server, t int64) bool {
	for other, own := range a.sent[src] {
		for _, h := range own {
			if other != s && len(h.Between(t-src.handover(), t+src.handover())) > 0 {
				return true
			}
		}
	}
	return false
}

// checkOnce demands that two servers' samples in one series are 10 s apart. An up of 0 does not say whose it is.
func (a *audit) checkOnce(series string) {
	h := slices.DeleteFunc(a.stored[series].Between(0, a.length), func(p Sample) bool { return p.V == 0 })
	for i := len(h) - 1; i > 0; i-- {
		if h[i].V != h[i-1].V && h[i].T-h[i-1].T < 10*Second {
			a.flaw("twice: %s has %v", series, h[i-1:i+1])
			return
		}
	}
}

// checkEnds demands that a stale marker which nobody sent ends no series that a server goes on delivering, and none of a lone server.
func (a *audit) checkEnds(src *source, series string) {
	w := src.handover()
	for _, p := range a.stored[series] {
		sentIt := func(s *server) bool { return a.sent[src][s][series].has(p) }
		goesOn := func(s *server) bool {
			return int64(len(a.sent[src][s][series].Between(p.T-w, p.T+w))) >= 2*w/src.interval
		}
		if !slices.ContainsFunc(src.servers, sentIt) && (!math.IsNaN(p.V) || len(src.servers) == 1 || slices.ContainsFunc(src.servers, goesOn)) {
			a.flaw("invented: %s has %v", series, p)
			return
		}
	}
}

// checkOneView demands that a source reads as in one of its servers, but around their starts and faults.
func (a *audit) checkOneView(src *source, all []string) {
	w := src.handover()
	for at := int64(0); at < a.length-w && !src.differs; at += src.interval / 3 {
		handsOver := func(s *server) bool { return at < s.starts+w || s.fault != "" && s.from-w < at && at < s.to+2*w }
		readsAs := func(s *server) bool {
			return !slices.ContainsFunc(all, func(series string) bool {
				got, want := a.stored[series].At(at), a.sent[src][s][series].At(at)
				return got != want && !(got == Sample{} && s.fault == "restart" && want.T < s.from) // A restart forgets the markers that were due.
			})
		}
		if !slices.ContainsFunc(src.servers, handsOver) && !slices.ContainsFunc(src.servers, readsAs) {
			a.flaw("no one view: %s of %q %s at %d", src.name, src.servers[0].tenant, src.servers[0].external, at)
			return
		}
	}
}
