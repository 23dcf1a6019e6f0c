package ingest

import (
	"iter"
	"runtime"

	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/cluster/write"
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
	first, last         int32 // in request.samples
	bytes               int   // in a batch, if every series goes by its labels
	records, histograms int
	exemplars           []int32 // in request.exemplars
	standIns            int     // among records
	unknown             int     // series that the shard has said it lacks
	held                bool    // nothing of it is committed, since some of its series need a grant
	overtaken           bool    // the shard may have deleted some of its series since it was sent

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

const prefetchedParts = 16

// prefetch brings the first samples of some parts into the processor's cache. With hundreds of shards, a part's samples lie far apart, and were
// written a round ago. To follow one list is to wait for memory at each step, so this follows all side by side.
func prefetch(parts []*part) {
	const mostSteps = 512
	var at [prefetchedParts]int32
	steps, sum := 0, int32(0)
	for i, p := range parts {
		at[i] = p.first
		if !p.isDense() {
			steps = max(steps, min(p.records, mostSteps))
		}
	}
	for step := range steps {
		for i, p := range parts {
			if step < p.records {
				s := &p.request.samples[at[i]]
				at[i], sum = s.next, sum+p.request.touchSeries(s)
			}
		}
	}
	runtime.KeepAlive(sum) // or the loads would be optimised away
}

// touchSeries reads both ends of what a record needs of its series. That may be another shard's series,
// whose queue runs meanwhile, so it reads only fields that are fixed before any part is submitted.
func (r *request) touchSeries(s *sample) int32 {
	series := &r.series[s.series]
	sum := int32(series.sender)
	if series.standIn {
		sum++
	}
	return sum
}

// isDense reports whether the part has so many of its request's samples that it is quickest to prefetch them all, in order.
func (p *part) isDense() bool { return int(p.last-p.first) < 6*p.records }

// appendTo appends the part's records to a batch.
func (p *part) appendTo(batch *write.RecordWriter) {
	r, named := p.request, int32(-1)
	if p.isDense() {
		var sum int32
		for i := p.first; i <= p.last; i++ {
			sum += r.touchSeries(&r.samples[i])
		}
		runtime.KeepAlive(sum)
	}
	for _, s := range p.samples() {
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

// markUnknown notes the series of some records of a batch as unknown to their shard,
// and reports whether that is news. The numbers ascend.
func markUnknown(parts []*part, records []int) (news bool) {
	first := 0
	for _, p := range parts {
		for n, s := range p.samples() {
			if len(records) > 0 && records[0] == first+n {
				series := &p.request.series[s.series]
				news, records = news || !series.unknown, records[1:]
				switch {
				case series.unknown:
				case p.request.needsGrants:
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
