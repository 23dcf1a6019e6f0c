package ingest

import (
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/store/shard"
)

const (
	// maxPartBytes is where a shard's share of a request is split, so that no
	// log entry is much larger than maxBatchBytes.
	maxPartBytes = 256 << 10
	// recordOverhead bounds what a record costs beyond its labels and its
	// histogram: its own bytes, and a run.
	recordOverhead = 64
	partOverhead   = 256
	reserveStep    = 64 << 10
)

// A request is one HTTP request's samples, sorted by shard. Its handler owns
// it, except that each part is a lane's from submit until it is done.
type request struct {
	account        *budget.Account
	used, reserved int64 // of account, for records
	deadline       time.Time

	records shard.RecordWriter // in the order of the message
	runs    []run
	parts   []part
	open    []int32 // for each shard, 1 + the index of the part being filled
	pending sync.WaitGroup
	refusals

	// The series being added.
	key     []byte
	shard   int
	started bool // it has a run in its shard's open part
}

// A run is some records of one series, the first of which has its labels.
type run struct {
	start, end int32 // in request.records
	next       int32 // the part's next run, or 0
}

// A part is some of a request's runs that are all for one shard.
type part struct {
	request             *request
	shard               int
	first, last         int32
	bytes               int
	records, histograms int

	// Set by the lane. The receipt's refusals count from this part's first record.
	receipt shard.Receipt
	err     error
}

var requests = sync.Pool{New: func() any { return new(request) }}

func newRequest(shards int, account *budget.Account) *request {
	r := requests.Get().(*request)
	r.account = account
	r.open = append(r.open, make([]int32, shards)...)
	return r
}

func (r *request) release() {
	if cap(r.records.B) > maxPooledBytes {
		return
	}
	clear(r.parts)
	buffer := r.records.B[:0]
	*r = request{runs: r.runs[:0], parts: r.parts[:0], open: r.open[:0]}
	r.records.B = buffer
	requests.Put(r)
}

// startSeries charges for the labels even if no sample follows, which bounds the work of reading them.
func (r *request) startSeries(s *series) error {
	r.key, r.shard, r.started = s.key, s.hash.Shard(len(r.open)), false
	return r.reserve(int64(len(s.key)))
}

// add appends a sample to the series last started.
func (r *request) add(record *shard.Record) error {
	need := recordOverhead + len(record.Histogram)
	if open := r.open[r.shard]; open == 0 || r.parts[open-1].bytes >= maxPartBytes {
		r.parts = append(r.parts, part{request: r, shard: r.shard})
		r.open[r.shard], r.started = int32(len(r.parts)), false
		need += partOverhead + len(r.key)
	}
	p := &r.parts[r.open[r.shard]-1]
	start := len(r.records.B)
	if !r.started {
		r.started, record.Labels = true, r.key
		r.runs = append(r.runs, run{start: int32(start)})
		p.link(int32(len(r.runs) - 1))
	}
	if err := r.reserve(int64(need)); err != nil {
		return err
	}
	r.records.Write(record)
	r.runs[p.last].end = int32(len(r.records.B))
	p.bytes += len(r.records.B) - start
	p.records++
	if record.Histogram != nil {
		p.histograms++
	}
	return nil
}

// reserve accounts for n more bytes. Version 2.0 spells each label once, so a
// small message can stand for any amount of records.
func (r *request) reserve(n int64) error {
	if r.used += n; r.used <= r.reserved {
		return nil
	}
	if r.used > maxRecordBytes {
		return errTooLarge
	}
	more := r.used + reserveStep - r.reserved
	r.reserved += more
	return r.account.Reserve(more)
}

func (p *part) link(next int32) {
	if p.records == 0 {
		p.first = next
	} else {
		p.request.runs[p.last].next = next
	}
	p.last = next
}

// appendTo appends the part's records to a batch.
func (p *part) appendTo(batch []byte) []byte {
	r := p.request
	for i := p.first; ; i = r.runs[i].next {
		batch = append(batch, r.records.B[r.runs[i].start:r.runs[i].end]...)
		if i == p.last {
			return batch
		}
	}
}

// finish hands the part back to its request, after which the lane must not touch it.
func (p *part) finish(receipt shard.Receipt, err error) {
	p.receipt, p.err = receipt, err
	p.request.pending.Done()
}
