package shard

import (
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// Replicas that run different builds stay equal only if those builds apply every entry alike. To notice if they do not, each
// replica keeps a running hash of its decisions, and each entry carries the hash that its author had when it wrote the entry.
//
// A replica that had another hash at that point counts and logs it, and goes on. It cannot tell which of the two is right,
// and if it stopped, one entry from a faulty leader would stop every replica of the shard for good.

// Disagreement is what such a replica logs.
const Disagreement = "this replica has applied the log differently from its leader, so the two may give different answers"

// An applyHash stands for all that a replica has decided up to an entry.
type applyHash struct{ index, sum uint64 }

// keptHashes is more entries than are usually on their way at once. An entry whose author was further behind is not checked.
const keptHashes = 256

func (h applyHash) proto() *shardpb.ApplyHash { return &shardpb.ApplyHash{Index: h.index, Sum: h.sum} }

func applyHashOf(p *shardpb.ApplyHash) applyHash { return applyHash{p.GetIndex(), p.GetSum()} }

func (m *Machine) setHash(h applyHash) {
	m.hashes[h.index%keptHashes] = h
	m.shownHash.Store(&h)
}

// checkAgreement compares the hash of an entry's author with the replica's own, and then adds what came of the entry.
// Version 1 had no hash, so it starts after that version's last entry, wherever each replica's checkpoint was.
func (a *entryWriter) checkAgreement() {
	if a.version == version.V1 {
		return
	}
	if own := a.hashes[a.hash.index%keptHashes]; own.index == a.hash.index && own != a.hash {
		a.config.Metrics.disagreements.Inc()
		a.config.Metrics.warnDisagreement.Do(func() {
			a.config.Logger.Error(Disagreement, "byEntry", own.index)
		})
	}
	sum := a.shownHash.Load().sum
	for _, refusal := range a.receipt.Refusals {
		// An expired sample is refused unless it is still on disk, and each replica deletes in its own time.
		if refusal.Reason != write.Expired {
			sum = combine(combine(sum, uint64(refusal.Record)), uint64(refusal.Reason))
		}
	}
	for _, ruling := range a.rulings.GetRulings() {
		for _, verdict := range ruling.Verdicts {
			sum = combine(sum, uint64(verdict))
		}
	}
	if a.version >= version.V3 {
		sum = combine(combine(sum, a.sampleSum), a.sumOfRulings())
	}
	if a.deleted != nil {
		sum = combine(sum, uint64(a.deleted.Series))
	}
	if a.receipt.Again {
		sum = combine(sum, 1)
	}
	for _, state := range [...]uint64{a.index, uint64(a.seal.Through), uint64(a.expiry.hidden()), uint64(a.expiry.deleted), a.lineage.now.sum, a.settings.Version} {
		sum = combine(sum, state)
	}
	a.setHash(applyHash{a.index, sum})
}

// hashSample adds a sample as the replica has read it. The refusals say whether it was stored.
func (a *entryWriter) hashSample(r *write.Record) {
	value := math.Float64bits(r.F)
	if r.Histogram != nil {
		value = xxhash.Sum64(r.Histogram)
	}
	a.sampleSum = sumWith(a.sampleSum, r.ID, r.T, value)
}

func (a *entryWriter) hashRow(ids []samples.ID, t int64, values []float64) {
	sum := a.sampleSum
	for i, id := range ids {
		sum = sumWith(sum, uint64(id)+1, t, math.Float64bits(values[i]))
	}
	a.sampleSum = sum
}

func sumWith(sum, recordID uint64, t int64, value uint64) uint64 {
	return combine(sum, combine(combine(recordID, uint64(t)), value))
}

// sumOfRulings covers what decides, beside the verdicts, which samples of HA senders are stored.
func (a *entryWriter) sumOfRulings() uint64 {
	sum := uint64(a.takeovers)
	for i, ruling := range a.rulings.GetRulings() {
		for series, span := range ruling.Taken { // in any order
			sum += combine(combine(series+uint64(i), uint64(span.GetFrom())), uint64(span.GetThrough()))
		}
	}
	return sum
}
