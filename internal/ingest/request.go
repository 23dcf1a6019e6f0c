package ingest

import (
	"context"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
	"github.com/fanoutdb/fanout/internal/ingest/metadata"
	"github.com/fanoutdb/fanout/internal/ingest/route"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

const (
	reserveStep = 64 << 10
	// digestedAtOnce is so few series that their keys are still in the processor's nearest cache.
	digestedAtOnce = 32
	// These are what a request holds for each, with the slack of a growing slice. A sample may come back refused.
	seriesBytes = int64(unsafe.Sizeof(requestSeries{})) * 5 / 4
	sampleBytes = int64(unsafe.Sizeof(sample{})*5/4 + unsafe.Sizeof(write.Refusal{}))
	partBytes   = int64(unsafe.Sizeof(part{})) * 5 / 4
	// sendingBytes is the most that a shardQueue reserves for a batch.
	sendingBytes = 2 * (maxBatchBytes + maxPartBytes + decode.MaxHistogramBytes + decode.MaxLabelBytes)
)

// A phase is what a request does with the samples that are decoded into it. See Fill.
type phase uint8

const (
	keeping  phase = iota // a want of memory is an error
	trying                // it keeps them while they are few and there is memory, and then turns to counting
	counting              // it keeps nothing, and only adds up what they would take
)

// A request is one HTTP request's samples, and the decode.Sink for them. Its handler owns it, except that
// each part, with its samples and their series, is a shardQueue's from submit until it is done.
type request struct {
	account        *budget.Account
	used, reserved int64 // of account
	limit          int64 // on used
	deadline       time.Time
	sent           sending
	body           *turnTaker      // may be nil
	handedOff      context.Context // unless nil, it ends when the node that handed the request off takes it back
	tenant         tenant.Scope
	needsGrants    bool           // for its new series
	overLimit      string         // why some of those got none
	dropped        decode.Dropped // by the tenant's relabelling
	flow           flowKey
	tag, weight    int64 // see flows
	patient        bool  // it may wait for a round; see steadiness
	backfill       bool
	inSequences    bool // its series' floats are sent so: see write.WriteSequence
	ruler          bool // it is the cluster's own, so a conflict is no refusal

	phase    phase
	counted  count
	digested int // of series

	// These are in the order of the message. They hold no pointers, so the collector skips them.
	series  []requestSeries
	runs    []targetRun
	samples []sample
	bytes   []byte // keys and histograms
	encoded []byte // the parts' runs

	sentHashes []uint64 // beside series, as far as the last that relabelling has changed

	exemplars sentExemplars
	metadata  heldMetadata

	metadataTable *metadata.Table // may be nil
	described     metadata.Entry  // the last that it was given
	describedOn   metadata.Day

	senders        []sender          // of HA groups
	senderNumbers  map[string]uint16 // by ID, 1 + the index in senders
	bundles        []bundle          // of their pulses
	standsFor      []int32           // beside the last series, which are stand-ins
	standInSamples int               // they are the last

	delivery Delivery

	ruling
	conflict bool // one of the ruler's samples met another value

	layout  *topology.Layout // by which new parts are cut
	parts   []part
	open    []int32 // for each bundle and shard, 1 + the index of the part being filled
	pending sync.WaitGroup
	placing
	refusals
}

// A count is what one pass over a message has met. All that a request is charged follows from it,
// so the charge is the same in every phase.
type count struct {
	series, samples, bytes int            // the lengths that the request's lists need
	lastChanged            int            // the value of series at the last that relabelling has changed
	spelled, nextCheck     int            // see Spell
	charged                [512]uint64    // see recall
	sender                 *decode.Sender // of the last series, if it has one
	target                 route.Target   // likewise
}

// A span is a stretch of request.bytes.
type span struct{ start, end int32 }

type requestSeries struct {
	key     span
	hash    topology.Hash
	place   topology.Hash  // on the ring; its hash until guessPlaces
	sender  uint16         // see senderOf
	digest  samples.Digest // see digestSeries
	unknown bool           // to the shard, which must be sent the key
	grant   grantState
	state   placeState
	standIn bool  // see addStandIn
	bundle  uint8 // of its sender's pulses

	mayHaveCounterpart bool // and so need a stand-in
}

type sample struct {
	t         int64
	f         float64
	histogram span  // zero for a float; any other span follows a key
	series    int32 // in request.series
	next      int32 // the next sample of its part
}

var requests = sync.Pool{New: func() any { return new(request) }}

func newRequest(layout *topology.Layout, account *budget.Account) *request {
	r := requests.Get().(*request)
	// The rest of the account's limit is left for a batch of these samples, without which they could never leave.
	all := account.Spare() + account.Held()
	r.account, r.limit = account, min(max(all-sendingBytes, all/4), decode.MaxRecordBytes)
	r.cutBy(layout)
	return r
}

// cutBy closes the parts so far, and has later ones cut by a layout.
func (r *request) cutBy(layout *topology.Layout) {
	r.layout, r.open = layout, append(r.open[:0], make([]int32, max(len(r.bundles), 1)*layout.Span())...)
}

// takenBack returns an error once another node has done the request itself. It must not be sent again
// then, since its sender may have had an answer, and deleted its series.
func (r *request) takenBack() error {
	if r.handedOff == nil {
		return nil
	}
	return r.handedOff.Err()
}

func (r *request) release() {
	if max(r.used, r.reserved) > decode.MaxPooledBytes {
		return
	}
	clear(r.parts[:cap(r.parts)])
	*r = request{series: r.series[:0], runs: r.runs[:0], samples: r.samples[:0], bytes: r.bytes[:0], encoded: r.encoded[:0], parts: r.parts[:0], open: r.open[:0]}
	requests.Put(r)
}

// Fill calls read, which adds a message's series and samples to the request.
//
// A request that turns out to be large, or finds memory short, is first counted to its end. So
// whether it is too large never depends on what else is in flight, and one that is has taken next to
// nothing. If it fits, its lists are made once, at their final size, and read is called again.
func (r *request) Fill(read func() error) error {
	refused := r.refusals
	r.phase = trying
	err := read()
	counted := r.phase == counting
	r.phase = keeping
	if spare := r.reserved - r.used - r.used/4 - reserveStep; spare > 0 { // Foresee was wrong
		r.account.Release(spare)
		r.reserved -= spare
	}
	if err != nil || !counted {
		return err
	}
	r.dropExemplars()
	r.dropMetadata()
	if err := r.reserve(0); err != nil {
		return err
	}
	r.series, r.samples, r.bytes = slices.Grow(r.series[:0], r.counted.series), slices.Grow(r.samples[:0], r.counted.samples), slices.Grow(r.bytes[:0], r.counted.bytes)
	r.runs = r.runs[:0]
	r.used, r.counted, r.refusals, r.senders, r.senderNumbers = 0, count{}, refused, nil, nil
	r.digested, r.sentHashes = 0, nil
	return read()
}

// ordinaryBytes is the most that a request keeps before it is known to fit. On all but the smallest nodes, that
// is room for vmagent's 10,000 series with long labels.
func (r *request) ordinaryBytes() int64 {
	return min(r.limit, max(r.limit/16, decode.MaxPooledBytes))
}

// Foresee takes the bytes of the message that its series have taken so far, and that are left. It grows the
// lists once. Left to append, they would be copied twenty times, into five times their size of fresh memory, and that just when
// requests pile up and find none to reuse.
func (r *request) Foresee(read, left int) {
	if r.phase != trying {
		return
	}
	whole := func(n int) int { return int(int64(n) * int64(read+left) / int64(read)) }
	if whole(len(r.series)) <= cap(r.series) && whole(len(r.samples)) <= cap(r.samples) && whole(len(r.bytes)) <= cap(r.bytes) {
		return
	}
	ample := func(n int) int { return whole(n + n/8) }
	need := int64(ample(int(r.used)))
	if need > r.ordinaryBytes() || need > r.reserved && r.account.Reserve(need-r.reserved) != nil {
		return
	}
	r.reserved = max(r.reserved, need)
	r.series, r.samples, r.bytes = growOnce(r.series, whole, ample), growOnce(r.samples, whole, ample), growOnce(r.bytes, whole, ample)
}

func growOnce[T any](list []T, whole, ample func(int) int) []T {
	if whole(len(list)) <= cap(list) {
		return list
	}
	return append(make([]T, 0, ample(len(list))), list...)
}

// Spell counts n bytes that have been read, whether or not they are kept. A short message can refer to a long
// text many times, so this bounds the work of decoding it. That work also ends here once the sender has left.
func (r *request) Spell(n int) error {
	if r.counted.spelled += n + 1; r.counted.spelled < r.counted.nextCheck {
		return nil
	}
	return r.checkSpelled()
}

func (r *request) checkSpelled() error {
	const checkEvery = 4 << 10
	if r.counted.spelled > decode.MaxRecordBytes {
		return decode.ErrTooLarge
	}
	r.counted.nextCheck = min(r.counted.spelled+checkEvery, decode.MaxRecordBytes+1)
	return r.account.Err()
}

// StartSeries charges for the labels even if no sample follows.
func (r *request) StartSeries(s *decode.Series) (err error) {
	if err := r.Spell(s.Taken); err != nil {
		return err
	}
	r.counted.series++
	r.counted.bytes += len(s.Key)
	size := seriesBytes + int64(len(s.Key))
	if s.SentAs != 0 {
		size += sentAsBytes * int64(r.counted.series-r.counted.lastChanged)
		r.counted.lastChanged = r.counted.series
	}
	if s.From != r.counted.sender {
		size += r.counted.chargeSender(s.From)
	}
	if target := (route.Target{Job: s.JobHash, Hash: s.TargetHash}); target != r.counted.target {
		size += r.beginRun(target, len(r.series))
	}
	if r.counted.series <= len(r.open) { // a shard's first part; its others take under a thousandth of their samples
		size += partBytes
	}
	if err := r.reserve(size); err != nil || r.phase == counting {
		return err
	}
	r.series = append(r.series, requestSeries{})
	series := &r.series[len(r.series)-1]
	series.key, series.hash, series.place, series.mayHaveCounterpart = r.keep(s.Key), s.Hash, s.Hash, s.MayHaveCounterpart
	if s.SentAs != 0 {
		r.noteSentAs(s.SentAs)
	}
	if s.From != nil {
		series.sender, err = r.senderOf(s.From)
	}
	r.digestSome()
	return err
}

// KeyRoom lends the end of the request's bytes.
func (r *request) KeyRoom() []byte { return r.bytes[len(r.bytes):cap(r.bytes)] }

// AddRows charges what StartSeries and Add would.
func (r *request) AddRows(rows []decode.Row) error {
	c, keyBytes := &r.counted, rows[len(rows)-1].KeyEnd
	if err := r.Spell(keyBytes); err != nil {
		return err
	}
	each := seriesBytes + sampleBytes
	if c.sender != nil {
		each += pulseBytes
	}
	size := int64(len(rows))*each + int64(keyBytes) + partBytes*int64(min(len(rows), max(len(r.open)-c.series, 0)))
	c.series, c.samples, c.bytes = c.series+len(rows), c.samples+len(rows), c.bytes+keyBytes
	first := len(r.series)
	for i := range rows {
		if job, hash := rows[i].Target(); job != c.target.Job || hash != c.target.Hash {
			size += r.beginRun(route.Target{Job: job, Hash: hash}, first+i)
		}
	}
	if err := r.reserve(size); err != nil || r.phase == counting {
		return err
	}
	sender, base, firstSample := r.series[first-1].sender, int32(len(r.bytes)), len(r.samples)
	r.bytes = r.bytes[:len(r.bytes)+keyBytes]
	r.series, r.samples = slices.Grow(r.series, len(rows))[:first+len(rows)], slices.Grow(r.samples, len(rows))[:firstSample+len(rows)]
	series, samples, start := r.series[first:][:len(rows)], r.samples[firstSample:][:len(rows)], base
	clear(series)
	clear(samples)
	for i := range rows {
		row, s, end := &rows[i], &series[i], base+int32(rows[i].KeyEnd)
		s.key, s.hash, s.place, s.sender, s.mayHaveCounterpart = span{start, end}, row.Hash, row.Hash, sender, row.MayHaveCounterpart()
		samples[i].t, samples[i].f, samples[i].series, start = row.T, row.F, int32(first+i), end
	}
	r.digestSome()
	return nil
}

func (r *request) Account() *budget.Account { return r.account }

func (r *request) Invalid(describe func() string) { r.refuse(invalid, describe) }

// Add appends a sample to the series last started.
func (r *request) Add(t int64, f float64, histogram []byte) error {
	r.counted.samples++
	r.counted.bytes += len(histogram)
	size := sampleBytes + int64(len(histogram))
	if r.counted.sender != nil {
		size += pulseBytes
	}
	if err := r.reserve(size); err != nil || r.phase == counting {
		return err
	}
	r.samples = append(r.samples, sample{})
	s := &r.samples[len(r.samples)-1]
	s.t, s.f, s.series = t, f, int32(len(r.series)-1)
	if histogram != nil {
		s.histogram = r.keep(histogram)
	}
	return nil
}

func (r *request) keep(b []byte) span {
	r.bytes = append(r.bytes, b...)
	return span{int32(len(r.bytes) - len(b)), int32(len(r.bytes))}
}

func (r *request) at(s span) []byte { return r.bytes[s.start:s.end] }

// reserve accounts for n more bytes. Version 2.0 spells each label once, so a
// small message can stand for any amount of series.
func (r *request) reserve(n int64) error {
	if r.used += n; r.used <= r.reserved {
		return nil
	}
	return r.reserveMore()
}

func (r *request) reserveMore() error {
	if r.used > r.limit {
		return decode.ErrTooLarge
	}
	if r.phase == trying && r.used > r.ordinaryBytes() {
		r.phase = counting
	}
	if r.phase == counting {
		return nil
	}
	more := r.used + reserveStep - r.reserved
	switch err := decode.Reserve(r.account, more); {
	case err == nil:
		r.reserved += more
	case r.phase == trying:
		r.phase = counting
	default:
		return err
	}
	return nil
}

// digestSome follows new series. It leaves those that would not fill a Digester.
func (r *request) digestSome() {
	if left := len(r.series) - r.digested; left >= digestedAtOnce {
		r.digestUpTo(len(r.series) - left%digestedAtOnce)
	}
}

// digestSeries gives a digest to each series that lacks one.
func (r *request) digestSeries() { r.digestUpTo(len(r.series)) }

func (r *request) digestUpTo(end int) {
	var digester samples.Digester
	for i := r.digested; i < end; i++ {
		digester.Add(r.at(r.series[i].key), &r.series[i].digest)
	}
	digester.Flush()
	r.digested = end
}

// split deals the samples into parts. Before cluster version 4, those of HA senders must have their verdicts.
func (r *request) split() {
	r.digestSeries()
	if len(r.parts) == 0 {
		r.parts = slices.Grow(r.parts, min(len(r.series), len(r.open)))
	}
	for i := 0; i < len(r.samples); i = r.dealFloats(i + 1) {
		series := &r.series[r.samples[i].series]
		if series.sender != 0 {
			r.senders[series.sender-1].samples++
			if r.batch != nil && r.leftOutByRuling(i) {
				continue
			}
		}
		r.partOf(series).link(int32(i))
	}
	r.encodeParts()
	r.noteDelivery()
}

// dealFloats is split's loop for the samples from i on, as long as they are floats that need no ruling, and that a begun part has room for.
// It returns the first that it leaves.
func (r *request) dealFloats(i int) int {
	samples, series, parts, open, layout := r.samples[:r.sentSamples()], r.series, r.parts, r.open, r.layout
	for ; r.batch == nil && i < len(samples); i++ {
		s := &samples[i]
		own := &series[s.series]
		n := open[layout.Owner(own.place)]
		if n == 0 || own.state != placed || own.bundle != 0 || s.histogram != (span{}) {
			break
		}
		p := &parts[n-1]
		if p.records == 0 || p.bytes >= maxPartBytes {
			break
		}
		if s.series != samples[i-1].series {
			p.bytes += int(own.key.end - own.key.start)
		}
		if own.sender != 0 {
			r.senders[own.sender-1].samples++
		}
		samples[p.last].next = int32(i)
		p.last, p.records, p.bytes = int32(i), p.records+1, p.bytes+recordBytes
	}
	return i
}

// openPart returns a part of a bundle for a shard that has room for more.
func (r *request) openPart(bundle uint8, shard int) *part {
	open := r.openIn(bundle, shard)
	if *open == 0 || r.parts[*open-1].bytes >= maxPartBytes {
		p := part{request: r, Owner: leader.OwnerIn(r.layout, shard), bundle: bundle}
		p.bytes = p.pulses().bytes
		r.parts = append(r.parts, p)
		*open = int32(len(r.parts))
	}
	return &r.parts[*open-1]
}

func (r *request) openIn(bundle uint8, shard int) *int32 {
	return &r.open[int(bundle)*r.layout.Span()+shard]
}
