package client

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/value"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// mostLabelNames bounds the names that a piece follows, since each of its series is compared with all of them.
const mostLabelNames = 8192

// mostInPiece bounds the series of a piece, since its claim has a hash for each.
const mostInPiece = 16 << 10

// A piece is the series of a request that have one HA sender and one family. An up series is a piece by itself.
type piece struct {
	sender  int32 // see senderOf
	kind    seriesKind
	series  int
	labels  []pieceLabel     // sorted
	hashes  []uint64         // of its series
	ended   map[uint64]int64 // see ha.Claim
	scrapes []scrape         // in order, once all samples are in
	split   [][]byte         // names of labels by which the deciding shard wants it divided
	// mostInPart bounds the series of each part, if the piece is divided because its samples fit no parcel.
	mostInPart int

	// See ha.Ruling.
	contested, fromRules bool
	scrapedIn            uint64
	probe                *ha.Span
	taken                map[uint64]*ha.Span
	terms, ceded         *ha.Terms

	// See ha.Claim.
	probed  bool
	held    []uint64
	packing packing
	samples []byte
}

// A pieceLabel is a label that some of a piece's series have.
type pieceLabel struct {
	name, value string
	series      int
	varies      bool // they have different values
}

// A scrape is a piece's samples of one timestamp.
type scrape struct {
	t       int64
	witness uint64
	health  ha.Health
	verdict ha.Verdict
}

// scrapeBytes is the most that a sample adds to its piece, with the slack of a growing slice, and its verdict.
const scrapeBytes = int64(2*unsafe.Sizeof(scrape{}) + unsafe.Sizeof(ha.Verdict_KEEP))

// pieceBytes returns the memory that the batch's pieces will take.
func (r *Batch) pieceBytes() int64 {
	const seriesBytes, pieceBytes, labelBytes = 48, 384, 2 * int64(unsafe.Sizeof(pieceLabel{}))
	size, seen := scrapeBytes*int64(len(r.Samples)), map[uint64]bool{}
	for _, s := range r.Series {
		if s.Sender == 0 {
			continue
		}
		size += seriesBytes
		piece := s.family + uint64(s.Sender)
		if s.kind == colonSeries { // It may turn out to be a rule's, and so be divided by metric.
			piece += xxhash.Sum64String(samples.KeyValue(s.Key, model.MetricNameLabel))
		}
		if !seen[piece] {
			seen[piece], size = true, size+pieceBytes
			for range samples.KeyPairs(s.Key) {
				size += labelBytes
			}
		}
	}
	return size
}

// cut puts the series of HA groups into pieces, and returns those. Called again, it divides the pieces that must be split.
func (r *Batch) cut() (pieces []*piece) {
	type key struct {
		sender int32
		family uint64
	}
	if r.pieceOf == nil {
		r.pieceOf = make([]*piece, len(r.Series))
	}
	byKey, current := map[key]*piece{}, int32(-1)
	var p *piece
	var hash uint64 // of the current series
	for i := range r.Samples {
		s := &r.Samples[i]
		series := &r.Series[s.Series]
		if s.Series != current {
			current, p = s.Series, nil
			whole := r.pieceOf[current]
			if series.Sender == 0 || whole != nil && whole.split == nil {
				continue
			}
			if whole != nil && whole.fromRules {
				series.kind, series.family = ruleSeries, 0
			}
			k := key{series.Sender, series.family + whole.partOf(series.Key)}
			if p = byKey[k]; p == nil || len(p.hashes) == mostInPiece || whole != nil && len(p.hashes) >= cmp.Or(whole.mostInPart, mostInPiece) {
				p = &piece{sender: series.Sender, kind: series.kind}
				if whole != nil {
					p.scrapedIn = whole.scrapedIn
				}
				byKey[k], pieces = p, append(pieces, p)
			}
			r.pieceOf[current], hash = p, ha.SeriesHash(series.Key)
			p.addSeries(series.Key, hash)
		}
		if p != nil {
			p.addScrape(scrape{t: s.T, witness: hash, health: r.healthOf(s, series.kind)})
			p.followEnd(hash, s.T, r.isStale(s))
		}
	}
	for _, p := range pieces {
		all := p.scrapes
		slices.SortFunc(all, func(a, b scrape) int { return cmp.Compare(a.t, b.t) })
		p.scrapes = all[:0]
		for _, s := range all {
			p.addScrape(s)
		}
	}
	// A target's up goes first, since it names the target and says whether the scrape succeeded.
	slices.SortStableFunc(pieces, func(a, b *piece) int { return cmp.Or(cmp.Compare(a.sender, b.sender), cmp.Compare(a.kind, b.kind)) })
	return pieces
}

// partOf returns a hash of a series' values of the labels by which p must be split. p may be nil.
func (p *piece) partOf(key []byte) uint64 {
	if p == nil {
		return 0
	}
	var values []byte
	for _, name := range p.split {
		values = samples.AppendLabel(values, "", samples.KeyValue(key, string(name)))
	}
	return xxhash.Sum64(values)
}

func (p *piece) addSeries(key []byte, hash uint64) {
	p.series++
	if p.labels == nil {
		p.labels = make([]pieceLabel, 0, 8)
	}
	at := 0
	for name, value := range samples.KeyPairs(key) {
		for at < len(p.labels) && p.labels[at].name != name && p.labels[at].name < name {
			at++
		}
		switch {
		case at < len(p.labels) && p.labels[at].name == name:
			l := &p.labels[at]
			l.series, l.varies = l.series+1, l.varies || l.value != value
			at++
		case len(p.labels) < mostLabelNames:
			p.labels = slices.Insert(p.labels, at, pieceLabel{name: name, value: value, series: 1})
			at++
		}
	}
	if p.kind != upSeries {
		p.hashes = append(p.hashes, hash)
	}
}

// followEnd notes whether a series' last sample so far is a stale marker.
func (p *piece) followEnd(hash uint64, t int64, stale bool) {
	switch {
	case !stale:
		delete(p.ended, hash)
	case p.ended == nil:
		p.ended = map[uint64]int64{hash: t}
	default:
		p.ended[hash] = t
	}
}

func (p *piece) addScrape(s scrape) {
	if n := len(p.scrapes); n > 0 && p.scrapes[n-1].t == s.t {
		last := &p.scrapes[n-1]
		last.witness, last.health = min(last.witness, s.witness), max(last.health, s.health)
		return
	}
	p.scrapes = append(p.scrapes, s)
}

func (p *piece) verdictAt(t int64) ha.Verdict {
	i, _ := slices.BinarySearchFunc(p.scrapes, t, func(s scrape, t int64) int { return cmp.Compare(s.t, t) })
	return p.scrapes[i].verdict
}

// staleSum is the field that makes an encoded native histogram a stale marker.
var staleSum = binary.LittleEndian.AppendUint64([]byte{3<<3 | 1}, value.StaleNaN)

func (r *Batch) isStale(s *Sample) bool {
	return value.IsStaleNaN(s.F) || s.Histogram != nil && bytes.Contains(s.Histogram, staleSum)
}

// healthOf returns what a sample shows of its scrape.
func (r *Batch) healthOf(s *Sample, kind seriesKind) ha.Health {
	isFloat := s.Histogram == nil
	stale := r.isStale(s)
	switch {
	case kind == upSeries && (stale || isFloat && s.F == 0):
		return ha.Health_FAILED
	case kind == reportSeries || stale:
		return ha.Health_UNCLEAR
	}
	return ha.Health_ALIVE
}

// claim asks for verdicts on some of the piece's scrapes. groupLabel names the label of its sender's group.
func (p *piece) claim(groupLabel string, scrapes []scrape) *ha.Claim {
	c := &ha.Claim{Up: p.kind == upSeries, Colons: p.kind == colonSeries, Series: p.hashes, Ended: p.ended, Probed: p.probed, Held: p.held}
	c.Packed, c.Samples = p.packing == packed, p.samples
	namedBy := model.InstanceLabel
	if p.kind == ruleSeries || p.kind == alertSeries {
		namedBy = model.MetricNameLabel
	}
	for _, l := range p.labels {
		switch {
		case l.name == groupLabel || l.name == model.JobLabel || l.name == namedBy || l.name == tenant.StoredLabel,
			l.name == model.AlertNameLabel && p.kind == alertSeries:
			c.Family = samples.AppendLabel(c.Family, l.name, l.value)
		case l.name == model.MetricNameLabel:
		case l.varies || l.series < p.series, l.name == alertStateLabel && p.kind == alertSeries:
			c.Varying = append(c.Varying, []byte(l.name))
		default:
			c.Labels = samples.AppendLabel(c.Labels, l.name, l.value)
		}
	}
	for _, s := range scrapes {
		c.Times, c.Healths, c.Witnesses = append(c.Times, s.t), append(c.Healths, s.health), append(c.Witnesses, s.witness)
	}
	return c
}

// notePartial gives each sender the names of the labels that only some of its series have. The pieces are in the order of their senders.
func (r *Batch) notePartial(pieces []*piece) {
	having, all := map[string]int{}, 0
	for i, p := range pieces {
		all += p.series
		for _, l := range p.labels {
			if _, known := having[l.name]; known || len(having) < mostLabelNames {
				having[l.name] += l.series
			}
		}
		if i+1 < len(pieces) && pieces[i+1].sender == p.sender {
			continue
		}
		s := &r.Senders[p.sender-1]
		s.lone = all == 1
		for _, name := range slices.Sorted(maps.Keys(having)) {
			if having[name] < all {
				s.partial = append(s.partial, []byte(name))
			}
		}
		clear(having)
		all = 0
	}
}
