package samples

import (
	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
)

// endsOfLeaders is Ends for a Joined view. It takes the ends of each series that is one stretch from the leader's copy, merges
// those that change hands in a short window, and skips the others that have copies. It reports whether that is all, or the series without copies are still to be read.
func (r *Reader) endsOfLeaders(ids []ID, e *chunk.Ends) (done bool, err error) {
	m, window := r.merger, timeRange{r.MinT, r.MaxT}
	mayWatch := !worthTables(e.Common())
	m.leaderIDs, m.hopefuls, m.changing = m.leaderIDs[:0], m.hopefuls[:0], m.changing[:0]
	for i, id := range ids {
		m.leaderIDs = append(m.leaderIDs, id)
		if own := m.leadership.find(id, &m.nearLed); mayWatch && own.isUsual() {
			s := &m.leadership.sources[own.source]
			m.hopefuls = append(m.hopefuls, hopeful{int32(i), own.place, s.from, s.until})
			continue
		}
		if mayWatch && r.changesHandsSoon(id, window) {
			m.changing = append(m.changing, int32(i))
			e.Skip(i)
			continue
		}
		if !r.isMerged(id) {
			continue
		}
		if r.findLeads(window); mayWatch && len(m.leads) == 1 && m.kind != pairs.Up {
			l := m.leads[0]
			if clear, _ := m.cutAtStrangers(window, m.relatives[l.relative].knows); clear == window {
				m.leaderIDs[i], m.hopefuls = m.relatives[l.relative].id, append(m.hopefuls, hopeful{int32(i), int32(m.place), l.from, l.until})
				continue
			}
		}
		e.Skip(i)
	}
	if len(m.hopefuls)+len(m.changing) == 0 {
		return len(r.prefetchMerged(ids, chunk.NoTable)) == 0, nil
	}
	if len(m.changing) < len(ids) {
		if err := r.watchLeaders(e, window); err != nil {
			return true, err
		}
	}
	return true, r.endsByRule(ids, e)
}

// changesHandsSoon reports whether a window is short, and the lead of a copy's group passes in it. It reads no span.
func (r *Reader) changesHandsSoon(id ID, window timeRange) bool {
	m, k := r.merger, &r.view.kin
	if window.millis() > pairs.Foresight {
		return false
	}
	at := k.place(id, m.place)
	if at < 0 {
		return false
	}
	m.place = at
	return len(m.termsOf(r.view.turns, k.sources[k.members[at].source].group, window)) > 1
}

// watchLeaders adds the merger's leaderIDs, and skips the hopefuls that turn out not to be one stretch.
func (r *Reader) watchLeaders(e *chunk.Ends, window timeRange) error {
	m := r.merger
	leader := r.readerOf(&m.leader, window.widened(evenBefore, evenAfter))
	e.Watch(leader.MinT, leader.MaxT)
	err := leader.Ends(m.leaderIDs, e) // which reads no table, or nothing would be watched
	for _, h := range m.hopefuls {
		if even, ok := e.LastEven(int(h.nth)); !ok || r.aloneIn(lead{0, h.from, h.until}, m.leaderIDs[h.nth], int(h.place), even, true, window) != window {
			e.Skip(int(h.nth))
		}
	}
	return err
}

// endsByRule adds the merged floats of the batch's changing series.
func (r *Reader) endsByRule(ids []ID, e *chunk.Ends) error {
	m, hasHistograms := r.merger, false
	if len(m.changing) == 0 {
		return nil
	}
	e.Retake(m.changing)
	m.triedStretches = true
	for _, i := range m.changing {
		if !hasHistograms { // Its neighbours will have those too, and would be merged twice.
			if err := r.Read(ids[i]); err != nil {
				return err
			}
			hasHistograms = r.Histograms
		}
		if hasHistograms {
			e.Skip(int(i))
			continue
		}
		r.decodeFrom(0)
		e.AddSamples(int(i), r.T, r.V)
	}
	return nil
}

// A hopeful is a series of a batch that has one leader throughout.
type hopeful struct {
	nth, place  int32 // in the batch, and in the kin
	from, until int64 // of the lead
}
