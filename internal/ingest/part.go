package ingest

import (
	"iter"
	"slices"
	"sync"

	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/ingest/route"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

const (
	// maxPartBytes is where a shard's share of a request is split, so that no
	// log entry is much larger than maxBatchBytes.
	maxPartBytes = 256 << 10
	// recordBytes is about what a record takes beside its series and its histogram.
	recordBytes = 12
)

// A part is some of a request's samples that are all for one shard. Each sample becomes one record of
// a batch.
type part struct {
	leader.Owner
	request             *request
	bundle              uint8 // of pulses, if the request has any
	first, last         int32 // in request.samples
	bytes               int   // in a batch, if every series goes by its labels
	records, histograms int
	exemplars           []int32       // in request.exemplars
	standIns            int           // among records
	unknown             int           // series that the shard has said it lacks
	held                bool          // nothing of it is committed, since some of its series need a grant
	strayed             bool          // some of its series are lost, so it must be cut again
	lastPermit          *route.Permit // which the next new series may share
	overtaken           bool          // the shard may have deleted some of its series since it was sent

	run write.Run // its records, unless it is empty: see encodeParts

	// Set by the queue. The receipt's refusals count from this part's first record. If it says Moved, the part must be cut again.
	receipt write.Receipt
	err     error
}

// link adds a sample of the request to the end of the part.
func (p *part) link(i int32) {
	r := p.request
	s := &r.samples[i]
	if p.records == 0 || r.samples[p.last].series != s.series {
		p.bytes += len(r.at(r.series[s.series].key))
	}
	if p.records == 0 {
		p.first = i
	} else {
		r.samples[p.last].next = i
	}
	p.last, p.records, p.bytes = i, p.records+1, p.bytes+recordBytes
	if int(i) >= r.sentSamples() {
		p.standIns++
	}
	if s.histogram != (span{}) {
		p.histograms, p.bytes = p.histograms+1, p.bytes+len(r.at(s.histogram))
	}
}

// samples yields the part's samples, each with the number of its record in the part.
func (p *part) samples() iter.Seq2[int, *sample] {
	return func(yield func(int, *sample) bool) {
		for n, i := 0, p.first; n < p.records && yield(n, &p.request.samples[i]); n++ {
			i = p.request.samples[i].next
		}
	}
}

// encodeParts encodes the records of the parts that have only plain ones, while the processor still has the samples in its cache. By the
// time that a batch leaves, a part's samples would lie far apart in memory. A request that is large, or finds memory short, goes without.
func (r *request) encodeParts() {
	const sampleBytes = write.MostPlainBytes - len(samples.Digest{})
	size := len(r.samples)*sampleBytes + len(r.series)*len(samples.Digest{}) + (len(r.parts)+1)*write.MostPlainBytes // A series may be in several.
	if r.inSequences || r.batch != nil || r.onBehalf != 0 || len(r.encoded) > 0 || r.used+int64(size) > r.ordinaryBytes() {
		return
	}
	if r.reserve(int64(size)) != nil {
		r.used -= int64(size)
		return
	}
	r.encoded = slices.Grow(r.encoded, size)[:size]
	room := r.encoded[:0]
	for i := range r.parts {
		p := &r.parts[i]
		if p.histograms > 0 || p.unknown > 0 {
			continue
		}
		p.run = write.Run{B: room}
		for n, at, named := 0, p.first, int32(-1); n < p.records; n++ {
			s, digest := &r.samples[at], (*samples.Digest)(nil)
			if s.series != named {
				digest = &r.series[s.series].digest
			}
			p.run.Add(digest, s.t, s.f)
			at, named = s.next, s.series
		}
		room = p.run.B[len(p.run.B):]
	}
}

// appendTo appends the part's records to a batch.
func (p *part) appendTo(batch *write.RecordWriter) {
	if len(p.run.B) > 0 {
		batch.WriteRun(&p.run)
		return
	}
	r, named := p.request, int32(-1)
	var following *sequence
	if r.inSequences {
		following = sequences.Get().(*sequence)
		defer sequences.Put(following)
		defer following.writeTo(batch)
	}
	for _, s := range p.samples() {
		if following != nil {
			if s.series == named && s.histogram == (span{}) && write.MayFollow(following.times, s.t) {
				following.times, following.values = append(following.times, s.t), append(following.values, s.f)
				continue
			}
			following.writeTo(batch)
		}
		series := &r.series[s.series]
		record := write.Record{T: s.t, F: s.f, Sender: r.senderOfRecord(series)}
		switch {
		case s.series == named:
		case series.unknown:
			record.Labels = r.at(series.key)
		default:
			record.Digest = &series.digest
		}
		if named = s.series; s.histogram != (span{}) {
			record.Histogram = r.at(s.histogram)
		}
		batch.Write(&record)
	}
}

// A sequence gathers the floats that follow a record of their series.
type sequence struct {
	times  []int64
	values []float64
}

var sequences = sync.Pool{New: func() any { return new(sequence) }}

// writeTo empties the sequence into a batch.
func (s *sequence) writeTo(batch *write.RecordWriter) {
	if len(s.times) >= write.LeastSequence {
		batch.WriteSequence(s.times, s.values)
	} else {
		for i, t := range s.times {
			batch.Write(&write.Record{T: t, F: s.values[i]})
		}
	}
	s.times, s.values = s.times[:0], s.values[:0]
}

// markUnknown notes the series of some records of a batch as unknown to their shard,
// and reports whether that is news. The numbers ascend.
func markUnknown(parts []*part, records []int) (news bool) {
	first := 0
	for _, p := range parts {
		for n, s := range p.samples() {
			if len(records) > 0 && records[0] == first+n {
				series := &p.request.series[s.series]
				news, records = news || !series.unknown || len(p.run.B) > 0, records[1:]
				p.run.B = nil
				switch {
				case series.unknown:
				case !p.mayName(s.series):
				case p.request.needsGrants && series.grant != granted:
					series.grant, p.held = wanted, true
				default:
					series.unknown = true
					p.unknown++
				}
			}
		}
		first += p.records
	}
	return news
}

// finish hands the part back to its request, after which the queue must not touch it.
func (p *part) finish(receipt write.Receipt, err error) {
	p.receipt, p.err = receipt, err
	p.request.pending.Done()
}
