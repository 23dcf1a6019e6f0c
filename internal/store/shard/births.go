package shard

import (
	"runtime/debug"
	"slices"
	"unsafe"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A series may begin on a shard only if its sender agrees with the fence, and then only beside its kin, or where
// the newest window places it. Only the leader searches for kin. Its entry names one, which replicas check by its id.

// A finding is what the leader has found out about a record that names its series by labels. Its numbers are stored in logs.
type finding uint64

const (
	foundNothing finding = iota
	foundCrowded         // the key has filled its quota, and the series has no kin here
	foundKin             // and those that follow: foundKin + the id of one
)

// terms are a write.Placement, decoded.
type terms struct {
	epoch   uint64
	rows    map[placement.ID]*placement.Row
	insists map[placement.ID]bool
}

func termsOf(p *write.Placement) (t terms, err error) {
	if p == nil {
		return t, nil
	}
	t.epoch, t.insists = p.Epoch, map[placement.ID]bool{}
	for _, key := range p.Insists {
		t.insists[placement.IDOf(key)] = true
	}
	t.rows, err = rowsOf(p.Rows)
	return t, err
}

// mayWiden reports whether a key's new series can go to another window, if this shard has no room.
func (t *terms) mayWiden(key placement.ID) bool { return t.rows[key].Narrow() && !t.insists[key] }

// A birth says what becomes of the current record's series, if the shard lacks it.
type birth struct {
	key     placement.ID
	verdict write.Reason
	movable bool // a limit on series turns it back, and does not refuse it
}

// takeTerms precedes an entry's records.
func (a *entryWriter) takeTerms(hasRecords bool) (err error) {
	if a.terms, err = termsOf(a.Placement); err == nil {
		a.fence.adopt(a.terms.epoch, a.terms.rows)
	}
	a.takeStretch()
	if hasRecords && a.stage() != Settled && a.usesRows() {
		a.fence.writtenAt = a.index
	}
	return err
}

// judgeBirth is called for each record that has labels.
func (a *entryWriter) judgeBirth() birth {
	found := foundNothing
	if len(a.findings) > 0 {
		found, a.findings = finding(a.findings[0]), a.findings[1:]
	}
	if !a.usesRows() {
		return birth{}
	}
	p := a.placer.Of(a.key)
	if p.Key.Job == "" {
		return birth{}
	}
	b := birth{key: p.Key.ID()}
	row := a.terms.rows[b.key]
	switch {
	case !a.handover && (a.stage() != Settled || !a.fence.agrees(a.terms.epoch, b.key, row)):
		b.verdict = write.Elsewhere
	case found >= foundKin && a.db.Exists(samples.ID(found-foundKin)), a.fence.hasGrave(b.key, p.Hash):
	case a.handover || !a.owned.Range.Has(row.Newest().Place(p.Hash)):
		b.verdict = write.Elsewhere
	case found == foundCrowded:
		b.verdict = write.Crowded
	default:
		b.movable = a.terms.mayWiden(b.key)
	}
	return b
}

// turnBack has the receipt tell the sender what it needs to place the current record's series anew.
func (a *entryWriter) turnBack(reason write.Reason) (write.Reason, error) {
	if a.receipt.Fence == nil {
		a.receipt.Fence, a.told = new(write.Fence), map[told]bool{}
	}
	key, f := a.birth.key, a.receipt.Fence
	if news := (told{key, reason != write.Elsewhere}); !a.told[news] {
		a.told[news] = true
		a.fence.tell(f, key, a.terms.rows[key])
		if news.crowded {
			f.Crowded = append(f.Crowded, &write.KeyCount{Id: key.Proto()}) // which the leader counts
		}
	}
	return reason, nil
}

type told struct {
	key     placement.ID
	crowded bool
}

// newcomers are the series of one key that an entry names by labels.
type newcomers struct {
	job    string
	places []int // of each one's first record, among the entry's findings
	hashes []topology.Hash
}

// screen adds the leader's findings to an entry from prepare. The series that it lets in count against their
// quotas until the caller has seen the entry applied or fail, and concludes the grants. If handover is set, all need kin.
func (m *Machine) screen(entry []byte, handover bool) (_ []byte, _ grants, err error) {
	d := wire.NewDecoder(entry)
	h := decodeHeader(d)
	t, err := termsOf(h.Placement)
	if err != nil {
		return nil, nil, err
	}
	byKey, firsts := newcomersIn(d.B)
	h.findings, h.handover = make([]uint64, len(firsts)), handover

	owned, view := m.shown.Load().owned.Range, m.indexView()
	defer view.Close()
	granted := grants{}
	defer func() {
		if err != nil {
			m.counts.conclude(m, granted, nil)
		}
	}()
	defer view.Catch(debug.SetPanicOnFault(true), &err)
	for key, n := range byKey {
		row, room := t.rows[key], int64(len(n.hashes))
		isNewest := func(hash topology.Hash) bool { return !handover && owned.Has(row.Newest().Place(hash)) }
		if t.mayWiden(key) {
			if room, err = m.counts.reserve(m, key, room, row.QuotaIn(owned)); err != nil {
				return nil, nil, err
			}
			granted[key] = room
		}
		sought := n.hashes
		if room == int64(len(n.hashes)) { // so a series of the newest generation needs no search
			sought = slices.DeleteFunc(slices.Clone(sought), isNewest)
		}
		var kin map[topology.Hash]samples.ID
		if len(sought) > 0 {
			kin = view.FindKin(key, n.job, sought)
		}
		for i, hash := range n.hashes {
			switch id, has := kin[hash]; {
			case has && id < h.ids.next: // or the entry would not vouch for it
				h.findings[n.places[i]] = uint64(foundKin) + uint64(id)
			case !isNewest(hash):
			case room > 0:
				room--
			default:
				h.findings[n.places[i]] = uint64(foundCrowded)
			}
		}
	}
	if err := view.Verify(); err != nil {
		return nil, nil, err
	}
	for i, first := range firsts {
		h.findings[i] = h.findings[first]
	}
	if !slices.ContainsFunc(h.findings, func(f uint64) bool { return finding(f) != foundNothing }) && !handover {
		return entry, granted, nil
	}
	e := wire.Encoder{B: make([]byte, 0, len(entry)+4*len(firsts))}
	h.encode(&e)
	return append(e.B, d.B...), granted, nil
}

// newcomersIn also numbers the records that have labels, with a job or without, and says which is the first of each one's series.
func newcomersIn(records []byte) (byKey map[placement.ID]*newcomers, firsts []int) {
	byKey = map[placement.ID]*newcomers{}
	seen, placer := map[string]int{}, samples.KeyPlacer{}
	reader := write.NewRecordReader(records)
	defer reader.Release()
	for some := reader.Next(); len(some) > 0; some = reader.Next() {
		for i := range some {
			labels := some[i].Labels
			if labels == nil {
				continue
			}
			if first, isRepeat := seen[string(labels)]; isRepeat {
				firsts = append(firsts, first)
				continue
			}
			first := len(firsts)
			seen[unsafe.String(unsafe.SliceData(labels), len(labels))], firsts = first, append(firsts, first)
			if p := placer.Of(labels); p.Key.Job != "" {
				key := p.Key.ID()
				n := byKey[key]
				if n == nil {
					n = &newcomers{job: p.Key.Job}
					byKey[key] = n
				}
				n.places, n.hashes = append(n.places, first), append(n.hashes, p.Hash)
			}
		}
	}
	return byKey, firsts
}

// indexView returns a view that keeps its tables of hashes in the store's cache.
func (m *Machine) indexView() *samples.View {
	view := m.db.View()
	if m.config.IndexCache != nil {
		view.UseCache(m.config.IndexCache())
	}
	return view
}
