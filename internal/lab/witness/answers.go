package witness

import (
	"context"
	"encoding/json"
	"hash/crc64"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"

	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/oracle"
)

// dueBy returns the rule by which a read must see a stored sample, or none.
func (j *judge) dueBy(r *Read, seal int64, healthy bool, f *fact) Rule {
	switch {
	case r.Last:
		return Durable
	case f.backfilled && f.acked < r.Sent:
		return Backfill
	case !f.backfilled && f.T <= seal:
		return Repeatable
	case r.Strong && f.acked < r.Sent:
		return Strong
	case f.acked < min(r.End, r.Sent)-freshAlways, healthy && f.acked < r.Sent-showsWithin(f.T, f.acked):
		return Fresh
	case j.caughtUp[r] && f.acked < r.Sent:
		return CaughtUp
	}
	return ""
}

// selected returns the stored samples that some step of the read selects, by time.
func (j *judge) selected(r *Read) (facts []*fact) {
	all := j.byTime[r.Kind]
	for _, f := range all[sort.Search(len(all), func(i int) bool { return all[i].T > r.Start-r.Reach }):] {
		if f.T > r.End {
			break
		}
		if (r.Group == allGroups || f.Group == r.Group) && (r.Step == 0 || (r.End-f.T)%r.Step < r.Reach) {
			facts = append(facts, f)
		}
	}
	return facts
}

func (j *judge) checkAnswer(r *Read) {
	if r.Form == listed {
		j.checkList(r)
		return
	}
	j.Seen[seenAnswers]++
	stats := r.Reply.Stats()
	if stats != nil && slices.ContainsFunc(stats.Stages, func(s client.Stage) bool { return strings.HasPrefix(s.Fragment, "the result, from ") }) {
		if j.Seen[seenPeerFilled]++; r.NoStore {
			j.Violate(Repeatable, "another node's cache answered %s", r)
		}
	}
	if stats != nil && r.Kind == straggler && slices.ContainsFunc(stats.Stages, func(s client.Stage) bool { return strings.Contains(s.Fragment, " where ") }) {
		j.Seen[seenApart]++
	}
	if stats != nil && stats.CachedSteps > 0 {
		if r.Kind == herd {
			j.Seen[seenHerd]++
		}
		if j.Seen[seenCached]++; r.NoStore {
			j.Violate(Repeatable, "a cache answered %s", r)
		}
	}
	if stats != nil && stats.CaughtUp {
		j.caughtUp[r] = true
		j.Seen[seenCaughtUp]++
	}
	var marks map[Cell]uint8
	decodes := r.Form == raw || r.Form == decodable
	if decodes {
		marks, j.gaps[r] = j.decodeSums(r), nil
	}
	if r.Kind == native && decodes {
		j.checkBuckets(r, marks)
	}
	seal := j.sealFor(r)
	healthy := !j.wounded(r.Sent-freshHealthy, r.Done, nil)
	var due []*fact
	var doubts []int64 // the times of samples that it may or may not have seen
	counts, blamed := map[Rule]int{}, false
	for _, f := range j.selected(r) {
		rule := j.dueBy(r, seal, healthy, f)
		if rule != "" {
			due = append(due, f)
			counts[rule]++
			if rule == Fresh && healthy {
				j.countJustDue(r, f)
			}
		} else if f.offered <= r.Done {
			doubts = append(doubts, f.T)
		}
		if marks[f.Cell] == f.Mark && f.offered <= r.Done {
			delete(marks, f.Cell)
			f.noteShown(r)
		} else if decodes && rule == "" && f.offered <= r.Done {
			j.gaps[r] = append(j.gaps[r], f)
		} else if decodes && rule != "" && marks[f.Cell] == 0 && !blamed {
			j.Violate(rule, "%s, sent at %s and acknowledged at %s, is missing from %s", f.Cell, clock(f.offered), clock(f.acked), r)
			blamed = true
		}
	}
	for c, mark := range marks {
		j.Violate(Exact, "%s has the mark %d, where %+v is stored, in %s", c, mark, j.facts[c], r)
		break
	}
	for rule, n := range counts {
		j.Seen[seenDue(rule)] += n
	}
	if r.Form == computed {
		j.compute(r, due, doubts)
	}
	if r.Form == ratio {
		j.checkRatio(r, doubts)
	}
	if len(doubts) == 0 {
		j.compareBytes(r, len(due))
	}
}

// decodeSums reads, from the digits of an answer's sums, the marks of the samples that were counted.
func (j *judge) decodeSums(r *Read) map[Cell]uint8 {
	marks := map[Cell]uint8{}
	for _, s := range j.decode(r) {
		if r.Kind == native && s.Metric.Get(client.Part) != "sum" {
			continue // see checkBuckets
		}
		group, err := strconv.Atoi(s.Metric.Get("group"))
		for _, p := range s.Floats {
			if err != nil || !(p.F > 0 && p.F < 1<<(digits*digitBits)) || p.F != math.Floor(p.F) {
				j.Violate(Exact, "%s is %v at %d in %s", s.Metric, p.F, p.T, r)
				return marks
			}
			for n, digit := uint64(p.F), uint8(0); n > 0; n, digit = n>>digitBits, digit+1 {
				if mark := uint8(n % (1 << digitBits)); mark != 0 {
					c := Cell{p.T, int32(group), r.Kind, digit}
					if marks[c] += mark; s.Metric.Has("digit") && !c.belongsTo(s.Metric) {
						j.Violate(Exact, "%s has the value of %s in %s", s.Metric, c, r)
					}
				}
			}
		}
	}
	return marks
}

// checkBuckets checks all parts of an answer's histograms against the samples that their sums decode
// to.
func (j *judge) checkBuckets(r *Read, marks map[Cell]uint8) {
	var seen []*fact
	for c, mark := range marks {
		seen = append(seen, &fact{Sample: Sample{c, mark}})
	}
	slices.SortFunc(seen, byTime)
	j.compute(r, seen, nil)
}

func (c Cell) belongsTo(series labels.Labels) bool {
	return series.Get("digit") == strconv.Itoa(int(c.Digit)) && series.Get("life") == strconv.FormatInt(c.life(), 10) && series.Get("kind") == c.Kind.String()
}

func (j *judge) decode(r *Read) promql.Matrix {
	answer, err := r.Answer()
	if err != nil {
		j.Violate(Exact, "%v: %s", err, r)
		return nil
	}
	return answer.Series
}

// compute compares an answer with Prometheus's, at each step that reads no sample in doubt.
func (j *judge) compute(r *Read, due []*fact, doubts []int64) {
	want, err := oracle.Evaluate(context.Background(), source(due, j.Jobs), r.Query)
	if err != nil {
		j.Violate(Exact, "%v: %s", err, r)
		return
	}
	type point struct {
		series string
		t      int64
	}
	points := map[point][2][]float64{}
	for side, matrix := range []promql.Matrix{j.decode(r), want.Series} {
		for _, s := range matrix {
			name := s.Metric.String()
			for _, p := range s.Floats {
				if i, _ := slices.BinarySearch(doubts, p.T-r.Reach+1); i == len(doubts) || doubts[i] > p.T {
					values := points[point{name, p.T}]
					values[side] = append(values[side], p.F)
					points[point{name, p.T}] = values
				}
			}
		}
	}
	if r.Kind == native {
		j.Seen[seenParts] += len(points)
	} else {
		j.Seen[seenSteps] += len(points)
	}
	for p, values := range points {
		if !slices.EqualFunc(values[0], values[1], func(a, b float64) bool { return math.Abs(a-b) <= 1e-9*math.Abs(b) }) {
			j.Violate(Exact, "%s at %d is %v, and %v to Prometheus, in %s", p.series, p.t, values[0], values[1], r)
			return
		}
	}
}

// source serves facts, which are in order of time, to every selector.
func source(facts []*fact, withJob bool) oracle.Source {
	samples := map[Cell][]chunks.Sample{}
	var series []storage.Series
	for _, f := range facts {
		id := Cell{f.life(), f.Group, f.Kind, f.Digit}
		if samples[id] = append(samples[id], stored{f}); len(samples[id]) == 1 {
			series = append(series, &storage.SeriesEntry{Lset: labels.New(f.pairs(withJob)...), SampleIteratorFn: func(chunkenc.Iterator) chunkenc.Iterator {
				return storage.NewListSeriesIterator(chunks.SampleSlice(samples[id]))
			}})
		}
	}
	return func(int64, int64, []*labels.Matcher) []storage.Series { return slices.Clone(series) }
}

// stored is a fact as Prometheus's storage wants it.
type stored struct{ fact *fact }

func (s stored) T() int64                      { return s.fact.T }
func (stored) ST() int64                       { return 0 }
func (s stored) F() float64                    { return s.fact.value() }
func (s stored) H() *histogram.Histogram       { return s.fact.histogram() }
func (s stored) FH() *histogram.FloatHistogram { return s.H().ToFloat(nil) }
func (s stored) Copy() chunks.Sample           { return s }

func (s stored) Type() chunkenc.ValueType {
	if s.fact.Kind == native {
		return chunkenc.ValHistogram
	}
	return chunkenc.ValFloat
}

// A twinKey groups the reads that must have the same bytes. Samples are only ever added, so two reads
// of one query to which equally many samples are due are due the same ones.
type twinKey struct {
	query   client.Query
	samples int
}

func (r *Read) twinKey(samples int) twinKey {
	return twinKey{client.Query{Text: r.Text, Start: r.Start, End: r.End, Step: r.Step}, samples}
}

type twin struct {
	*Read
	sum uint64
}

var crcTable = crc64.MakeTable(crc64.ECMA)

func (j *judge) compareBytes(r *Read, samples int) {
	var envelope struct {
		Data            struct{ Result json.RawMessage }
		Warnings, Infos json.RawMessage
	}
	body, _ := r.Body()
	if samples == 0 || json.Unmarshal(body, &envelope) != nil {
		return // judged already
	}
	key := r.twinKey(samples)
	sum := crc64.Checksum(slices.Concat(envelope.Data.Result, envelope.Warnings, envelope.Infos), crcTable)
	if other, ok := j.twins[key]; ok && other.sum != sum {
		j.Violate(Repeatable, "the bytes differ between %s and %s", other.Read, r)
	} else if ok && other.NoStore != r.NoStore {
		j.Seen[seenTwins]++
	}
	j.twins[key] = twin{r, sum}
}
