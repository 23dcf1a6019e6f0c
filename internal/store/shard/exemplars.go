package shard

import (
	"cmp"
	"math"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/exemplars"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// A shard keeps the latest exemplars of its series, each with the series' id as its serial. No other decision goes by
// them. So a replica whose store is too small for the cluster's setting may keep fewer than its peers.

// Exemplars is for reading.
func (r *Replica) Exemplars() *exemplars.Ring { return &r.machine.exemplars }

func isDigest(series []byte) bool { return len(series) == len(samples.Digest{}) }

// noteRefused keeps the exemplars of the current record's series out of the ring.
func (a *entryWriter) noteRefused() {
	if a.Exemplars == nil || !a.resolve() {
		return
	}
	if a.refused == nil {
		a.refused = map[samples.ID]bool{}
	}
	a.refused[a.id] = true
}

// storeExemplars follows an entry's records. The receipt names those whose series the shard lacks, since another may have it.
func (a *entryWriter) storeExemplars() error {
	if a.receipt.Again = a.receipt.Again || a.After <= a.lapsed; a.receipt.Again {
		return nil
	}
	limit, view := a.exemplarLimit(), a.db.View()
	defer view.Close()
	var key []byte
	number := -1
	for item := range exemplars.Items(a.Exemplars) {
		number++
		id, known := view.Lookup((*samples.Digest)(item.Series))
		if !known {
			a.receipt.Fence = cmp.Or(a.receipt.Fence, &write.Fence{Epoch: a.fence.epoch})
			a.receipt.Fence.Strays = append(a.receipt.Fence.Strays, item.Series...)
		}
		if !known || a.refused[id] || item.T > a.stamp+a.maxAhead {
			continue
		}
		isRivals, err := a.isRivals(number, id)
		if err != nil {
			return err
		}
		key = view.AppendKey(key[:0], id)
		if !isRivals && (a.Backfill || !a.tombstones.cover(id, key, item.T)) {
			a.exemplars.Add(exemplars.Item{Series: key, Serial: uint32(id), Exemplar: item.Exemplar}, limit)
		}
	}
	return view.Verify()
}

func (m *Machine) exemplarLimit() int64 {
	limit := cmp.Or(m.settings.ExemplarMemory, settings.DefaultExemplarMemory)
	if m.config.HeadBytes != nil && m.config.HeadBytes() > 0 {
		limit = min(limit, m.config.HeadBytes()/8)
	}
	return limit
}

// fitExtras trims the ring to its limit, which may have changed, and reserves its memory and that of the holds.
func (m *Machine) fitExtras() {
	const copies = 2 // Checkpoints have it too.
	if m.exemplars.Bytes() > 0 {
		m.exemplars.Trim(m.exemplarLimit())
	}
	switch more := copies*m.exemplars.Bytes() + m.holds.bytes() - m.extraBytes; {
	case more < 0:
		m.config.Extras.Release(-more)
		m.extraBytes += more
	case more > 0 && m.config.Extras.Reserve(more): // or else a later entry does, so that a busy moment costs no exemplar
		m.extraBytes += more
	}
}

type exemplarsPart struct{ outlivesBackups }

func (exemplarsPart) reset(m *Machine) { m.exemplars.Clear() }

func (exemplarsPart) save(m *Machine, s *shardpb.State) {
	s.Exemplars = exemplars.ListOf(m.exemplars.All())
}

func (exemplarsPart) load(m *Machine, s *shardpb.State) error {
	m.exemplars.Clear()
	if err := exemplars.Check(s.Exemplars, samples.ValidKey); err != nil {
		return err
	}
	for item := range exemplars.Items(s.Exemplars) {
		m.exemplars.Add(item, math.MaxInt64) // until the next entry
	}
	return nil
}

func (exemplarsPart) bequeath(m *Machine, s *shardpb.State, b topology.Birth) {
	s.Exemplars = exemplars.ListOf(func(yield func(exemplars.Item) bool) {
		for item := range m.exemplars.All() {
			if m.goesTo(b, item.Series) && !yield(item) {
				return
			}
		}
	})
}

func (exemplarsPart) shed(m *Machine, b topology.Birth) {
	m.exemplars.Drop(func(item exemplars.Item) bool { return m.goesTo(b, item.Series) })
}

// erase also drops the exemplars of series that have expired, which no deletion finds.
func (exemplarsPart) erase(a *entryWriter, ids *index.Set) {
	view := a.db.View()
	defer view.Close()
	a.exemplars.Drop(func(item exemplars.Item) bool {
		id := samples.ID(item.Serial)
		_, _, exists := view.Span(id)
		return !exists || ids.Has(id)
	})
}
