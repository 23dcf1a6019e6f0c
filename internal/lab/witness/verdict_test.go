package witness

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/oracle"
)

const (
	began      = 1_800_000_000_000
	lateWindow = 30 * second
)

// A story is a record made by hand. Its answers are Prometheus's, over whichever samples a test says.
type story struct {
	*testing.T
	Record
	stored []Sample // in order of time
}

// newStory has a minute of one group's samples, each acknowledged 10 ms after its time.
func newStory(t *testing.T) *story {
	s := &story{T: t, Record: Record{Began: began, Ended: began + 3*minute, LateWindow: lateWindow}}
	for at := int64(began); at < began+minute; at += slot {
		var row []Sample
		for digit := range uint8(digits) {
			row = append(row, Cell{at, 0, onTime, digit}.sample())
		}
		s.write(at, http.StatusNoContent, "", row...)
		s.stored = append(s.stored, row...)
	}
	return s
}

func (s *story) write(at int64, status int, text string, samples ...Sample) *Write {
	w := &Write{Exchange: Exchange{"query-0", at, at + 10, client.Reply{Status: status, Raw: []byte(text)}}, Samples: samples}
	s.Writes = append(s.Writes, w)
	return w
}

// ask adds a read at a time, of the 10 s that end at end.
func (s *story) ask(at, end int64, f form, text string, sees []Sample) *Read {
	q := Question{Query: client.Query{Start: end - 10*second, End: end, Step: slot}, Group: allGroups, Form: f, Reach: slot}
	if f == computed {
		q.Reach = 5 * second
	}
	return s.answer(at, q.saying(text), sees)
}

const sum = `sum by (group) (sum_over_time(X[W]))`

func (s *story) sum(at, end int64, sees []Sample) *Read { return s.ask(at, end, decodable, sum, sees) }

func (s *story) answer(at int64, q Question, sees []Sample) *Read {
	var facts []*fact
	for _, sample := range sees {
		if sample.Kind == q.Kind {
			facts = append(facts, &fact{Sample: sample})
		}
	}
	answer, err := oracle.Evaluate(s.Context(), source(facts, false), q.Query)
	require.NoError(s, err)
	result := []any{}
	for _, series := range answer.Series {
		result = append(result, map[string]any{"metric": series.Metric, "values": series.Floats})
	}
	body, err := json.Marshal(map[string]any{"data": map[string]any{"resultType": "matrix", "result": result}})
	require.NoError(s, err)
	r := &Read{Exchange: Exchange{"query-0", at, at + 5, client.Reply{Status: http.StatusOK, Header: http.Header{}, Raw: body}}, Question: q}
	s.Reads = append(s.Reads, r.sealed(at-s.LateWindow-second))
	return r
}

// list adds a look-up of the one slot at end.
func (s *story) list(at, end int64, lookup string, items any) *Read {
	r := s.sum(at, end, nil)
	r.Question = Question{Query: client.Query{Lookup: lookup, Start: end, End: end}, Group: allGroups, Form: listed, Reach: 1}
	r.Raw, _ = json.Marshal(map[string]any{"data": items})
	return r
}

// histograms stores two, and adds a read of their sum.
func (s *story) histograms(at int64) *Read {
	const t = began + minute
	pair := []Sample{Cell{t, 0, native, 1}.sample(), Cell{t, 0, native, 2}.sample()}
	s.write(t, http.StatusNoContent, "", pair...)
	s.stored = append(s.stored, pair...)
	q := Question{Query: client.Query{Start: t, End: t, Step: slot}, Kind: native, Group: allGroups, Form: decodable, Reach: slot}
	return s.answer(at, q.saying(sum), s.stored)
}

// missOld stores a sample that has some age when it is acknowledged, and adds a read, a while later, that lacks it.
func (s *story) missOld(age, later int64) {
	old := Cell{began + minute, 0, onTime, 0}.sample()
	acked := s.write(old.T+age-10, http.StatusNoContent, "", old).Done
	s.LateWindow = hour
	s.sum(acked+later, old.T, s.stored)
	s.stored = append(s.stored, old)
}

// rollBack gives up the writes of one second.
func (s *story) rollBack(from int64) {
	s.Wounds = append(s.Wounds, Wound{Began: from, Healed: from + second, Undoes: Span{from, from + second}})
}

// backUp adds the copy of a backup that began at a time.
func (s *story) backUp(at int64, has []Sample) {
	r := s.answer(at, everything(onTime, at), has)
	s.Reads = s.Reads[:len(s.Reads)-1]
	s.Copies = append(s.Copies, Copy{at, []*Read{r}})
}

func (r *Read) sealed(through int64) *Read {
	r.Header.Set(sealHeader, strconv.FormatInt(through, 10))
	return r
}

func (r *Read) caughtUp() {
	r.Raw = fmt.Appendf(nil, `%s,"stats":{"fanout":{"caughtUp":true}}}}`, r.Raw[:len(r.Raw)-2])
}

func (r *Read) failed(text string) *Read {
	r.Status, r.Raw = http.StatusServiceUnavailable, fmt.Appendf(nil, `{"errorType":"unavailable","error":%q}`, text)
	return r
}

func (s *story) without(drop func(Sample) bool) []Sample {
	return slices.DeleteFunc(slices.Clone(s.stored), drop)
}

func at(t int64) func(Sample) bool { return func(s Sample) bool { return s.T == t && s.Digit == 3 } }

func (s *story) wound(w Wound) {
	w.Began, w.Struck, w.Lifted, w.Healed = began+minute, began+minute, began+2*minute, began+2*minute
	s.Wounds = append(s.Wounds, w)
}

func (s *story) verdict() *Verdict {
	for k := range kinds {
		r := s.answer(s.Ended, everything(k, s.Ended), s.stored)
		r.Last, r.Strong = true, true
	}
	path := filepath.Join(s.TempDir(), "record")
	require.NoError(s, s.Save(path))
	saved, err := Load(path)
	require.NoError(s, err)
	return Judge(saved)
}

func TestTheJudgeCatches(t *testing.T) {
	const (
		past   = began + 20*second
		end    = began + minute - slot // the last sample
		during = began + 70*second     // a wound
		after  = began + 150*second
	)
	everyDigit := strings.Split("0123456789", "")
	tardy := Cell{past, 1, edge, 0}.sample()
	for _, c := range []struct {
		name string
		want Rule // or none
		tell func(s *story)
	}{
		{"nothing in right answers", "", func(s *story) {
			for _, text := range decodableTexts {
				s.ask(after, past, decodable, text, s.stored)
			}
			s.ask(after, past, computed, computedTexts[0], s.stored)
			s.sum(end+second, end, s.stored)
			s.sum(end+second, end, s.without(at(end)))
		}},
		{"nothing in right lists and histograms", "", func(s *story) {
			s.list(after, past, "label/digit/values", everyDigit)
			s.list(end+second, end, "label/digit/values", everyDigit[1:])
			s.list(after, past, "labels", []string{"__name__", "digit", "group", "kind", "life"})
			s.histograms(after)
		}},
		{"a list that lacks a value", Repeatable, func(s *story) { s.list(after, past, "label/digit/values", everyDigit[1:]) }},
		{"a list that lacks series", Fresh, func(s *story) {
			s.list(end+6*second, end, "series", []labels.Labels{labels.New(s.stored[0].pairs(false)...)})
		}},
		{"a value listed twice", Exact, func(s *story) { s.list(after, past, "label/life/values", []string{"0", "0"}) }},
		{"a value from outside the window", Exact, func(s *story) { s.list(after, began-slot, "label/life/values", []string{"0"}) }},
		{"a histogram with the right sum and a wrong bucket", Exact, func(s *story) {
			r := s.histograms(after)
			r.Raw = bytes.Replace(r.Raw, []byte("rule 0"), []byte("rule 1"), 1)
		}},
		{"a missing histogram", Repeatable, func(s *story) { s.histograms(after).Raw = s.sum(after, began-minute, nil).Raw }},
		{"a tripled sum", Exact, func(s *story) {
			r := s.ask(after, past, decodable, sum+" * 3", s.stored)
			r.Question = r.saying(sum)
		}},
		{"one sample counted twice, however new", Exact, func(s *story) {
			sees := slices.Clone(s.stored)
			sees[len(sees)-1].Mark *= 2
			s.sum(end+second, end, sees)
		}},
		{"a tripled rate", Exact, func(s *story) {
			r := s.ask(after, past, computed, computedTexts[0]+" * 3", s.stored)
			r.Question = r.saying(computedTexts[0])
		}},
		{"a rate that misses a sample", Exact, func(s *story) { s.ask(after, past, computed, computedTexts[0], s.without(at(past))) }},
		{"a sample seen before it was sent", Exact, func(s *story) { s.sum(end-second, end, s.stored) }},
		{"a sample that nobody wrote", Exact, func(s *story) { s.stored = append(s.stored, tardy) }},
		{"a failed write that surfaces and vanishes", Exact, func(s *story) {
			extra := Cell{end + slot, 0, onTime, 0}.sample()
			s.wound(Wound{Stalls: true})
			s.write(during, http.StatusServiceUnavailable, "", extra)
			s.sum(during+second, end+slot, append(slices.Clone(s.stored), extra))
		}},
		{"a lost sample", Durable, func(s *story) { s.stored = s.without(at(past)) }},
		{"a sample that one replica lacks", Durable, func(s *story) {
			s.answer(s.Ended, everything(onTime, s.Ended+second), s.without(at(past))).Last = true
		}},
		{"both sides of a conflict acknowledged", Durable, func(s *story) { s.write(end, http.StatusNoContent, "", Sample{s.stored[0].Cell, rivalMark}) }},
		{"a partial 200", Repeatable, func(s *story) {
			s.sum(after, past, s.without(func(s Sample) bool { return s.Digit%3 == 0 }))
		}},
		{"a 200 with a shard lost", Whole, func(s *story) {
			s.wound(Wound{Lost: []int{4}, Stalls: true})
			s.sum(during, past, s.stored)
		}},
		{"a 503 that names another shard", Whole, func(s *story) {
			s.wound(Wound{Lost: []int{4}, Stalls: true})
			s.sum(during, past, nil).failed("shards 1, 2 (store-4 is silent)")
		}},
		{"a slow 503", Whole, func(s *story) {
			s.wound(Wound{Lost: []int{4}, Stalls: true})
			s.sum(during, past, nil).failed("shard 4").Done += 2 * second
		}},
		{"nothing in a prompt 503", "", func(s *story) {
			s.wound(Wound{Lost: []int{4}, Stalls: true})
			s.sum(during, past, nil).failed("shards 3, 4")
		}},
		{"a changed past answer", Repeatable, func(s *story) {
			s.sum(after, past, s.stored)
			s.write(after+second, http.StatusNoContent, "", tardy)
			s.stored = append(s.stored, tardy)
		}},
		{"an answer without a sample that another node has reported as sealed", Repeatable, func(s *story) {
			s.wound(Wound{Out: []string{"query-1"}})
			s.sum(began+100*second, end, s.stored)
			s.sum(began+101*second, end, s.without(at(end))).sealed(past).Node = "query-1"
		}},
		{"nothing in a minority's 503 for a window that may be sealed", "", func(s *story) {
			s.wound(Wound{Out: []string{"query-0"}, MinoritySince: began + minute})
			s.sum(began+100*second, end, nil).failed("shard 4")
		}},
		{"a minority's 503 for a window that nobody can have sealed", Available, func(s *story) {
			s.wound(Wound{Out: []string{"query-0"}, MinoritySince: began + minute})
			s.sum(began+minute+second, end, nil).failed("shard 4")
		}},
		{"a minority's 503 for a window that it had sealed", Available, func(s *story) {
			s.sum(began+59*second, past, s.stored)
			s.wound(Wound{Out: []string{"query-0"}, MinoritySince: began + minute})
			s.sum(began+100*second, past, nil).failed("shard 4")
		}},
		{"the same numbers in other bytes", Repeatable, func(s *story) {
			s.sum(after, past, s.stored)
			r := s.sum(after, past, s.stored)
			r.Raw, r.NoStore = bytes.Replace(r.Raw, []byte(`"]`), []byte(`.0"]`), 1), true
		}},
		{"the same numbers with another warning", Repeatable, func(s *story) {
			s.sum(after, past, s.stored)
			r := s.sum(after, past, s.stored)
			r.Raw = bytes.Replace(r.Raw, []byte(`{"data"`), []byte(`{"warnings":["new"],"data"`), 1)
		}},
		{"6 s of staleness on a healthy cluster", Fresh, func(s *story) { s.sum(end+6*second, end, s.without(at(end))) }},
		{"6 s of it for a sample that was just a minute old", Fresh, func(s *story) { s.missOld(minute, 6*second) }},
		{"nothing in 25 s of it for an older one", "", func(s *story) { s.missOld(minute+1, 25*second) }},
		{"more of it for an older one", Fresh, func(s *story) { s.missOld(minute+1, 25*second+1) }},
		{"nothing in 10 s of it on a wounded one", "", func(s *story) {
			s.wound(Wound{})
			s.sum(during, end, s.without(at(end)))
		}},
		{"31 s of it on a wounded one", Fresh, func(s *story) {
			s.wound(Wound{})
			q := Question{Query: client.Instant("", end+31*second), Group: allGroups, Reach: minute}
			s.answer(q.End, q.saying("X[W]"), s.without(at(end))).sealed(end - second)
		}},
		{"a stale strong read", Strong, func(s *story) { s.sum(end+20, end, s.without(at(end))).Strong = true }},
		{"a backfill that a query misses", Backfill, func(s *story) {
			s.Writes[len(s.Writes)-1].Backfill = true
			s.sum(end+20, end, s.without(at(end)))
		}},
		{"a failed query with one replica out", Available, func(s *story) {
			s.wound(Wound{})
			s.sum(began+minute+1, past, nil).failed("shard 4")
		}},
		{"a sealed window that the last replica refuses", Available, func(s *story) {
			s.sum(began+minute-second, past, s.stored)
			s.wound(Wound{Stalls: true})
			s.sum(began+110*second, past, nil).failed("shard 4")
		}},
		{"an unsealed window that it refuses within 28 s", Available, func(s *story) {
			s.sum(began+minute-second, past, s.stored)
			s.wound(Wound{Stalls: true})
			s.sum(began+87*second, end, nil).failed("shard 4")
		}},
		{"nothing in its refusal after that", "", func(s *story) {
			s.sum(began+minute-second, past, s.stored)
			s.wound(Wound{Stalls: true})
			s.sum(began+89*second, end, nil).failed("shard 4")
		}},
		{"a last replica's refusal across the seal", Available, func(s *story) {
			s.wound(Wound{Stalls: true})
			s.sum(began+minute-second, past, s.stored)
			s.sum(began+70*second, began+45*second, nil).failed("shard 4")
		}},
		{"its refusal of what was sealed", Available, func(s *story) {
			s.wound(Wound{Stalls: true})
			s.sum(began+minute-second, past, s.stored)
			s.sum(began+70*second, began+20*second, nil).failed("shard 4")
		}},
		{"its refusal of what nobody can have sealed", Available, func(s *story) {
			s.wound(Wound{Stalls: true})
			s.sum(began+70*second, began+65*second, nil).failed("shard 4")
		}},
		{"writes that take 6 s to resume", Writable, func(s *story) {
			s.wound(Wound{})
			s.write(during, http.StatusServiceUnavailable, "", s.stored[0])
			s.write(during+6*second, http.StatusNoContent, "", s.stored[0])
		}},
		{"a 429 to a sender", Writable, func(s *story) { s.write(end, http.StatusTooManyRequests, "", tardy) }},
		{"a refusal without a cause", Refusals, func(s *story) {
			s.write(past+second, http.StatusBadRequest, fmt.Sprint("refused 1 of: ", past), tardy)
		}},
		{"a refusal that drops the other samples", Refusals, func(s *story) {
			s.write(after, http.StatusBadRequest, fmt.Sprint("refused 1 of: ", past), tardy, Cell{past, 2, edge, 0}.sample())
		}},
		{"a seal that moves back", Seal, func(s *story) {
			s.sum(after, past, s.stored)
			s.sum(after+100, past, s.stored).sealed(after - lateWindow - 2*second)
		}},
		{"a seal inside the late window", Seal, func(s *story) { s.sum(after, past, s.stored).sealed(after - lateWindow + second) }},
		{"a seal that stands still with one replica out", Seal, func(s *story) {
			s.wound(Wound{})
			s.sum(began+minute+41*second, past, s.stored).sealed(began + minute - lateWindow)
		}},
		{"nothing in a seal that waits for a sender that got a 503", "", func(s *story) {
			s.wound(Wound{})
			s.write(began+minute, http.StatusServiceUnavailable, "", tardy)
			s.sum(began+4*minute, past, s.stored).sealed(s.Ended - lateWindow)
		}},
		{"a seal that is not back in step 3 minutes later", Seal, func(s *story) {
			s.wound(Wound{})
			s.write(began+minute, http.StatusServiceUnavailable, "", tardy)
			s.sum(began+4*minute+second, past, s.stored).sealed(s.Ended - lateWindow)
		}},
		{"a seal that runs ahead with the clocks", Seal, func(s *story) {
			s.wound(Wound{ClockShift: minute})
			s.sum(during, past, s.stored).sealed(during - lateWindow + second)
		}},
		{"nothing in a sample that comes and goes before it is due", "", func(s *story) {
			s.sum(end+second, end, s.stored)
			s.sum(end+2*second, end, s.without(at(end)))
		}},
		{"that, when it is strict", Unseen, func(s *story) {
			s.Strict = true
			s.sum(end+second, end, s.stored)
			s.sum(end+2*second, end, s.without(at(end)))
		}},
		{"that, when the read had caught up", CaughtUp, func(s *story) { s.sum(end+2*second, end, s.without(at(end))).caughtUp() }},
		{"that, even before the acknowledgement", Unseen, func(s *story) {
			s.sum(end+1, end, s.stored)
			s.sum(end+8, end, s.without(at(end))).caughtUp()
		}},
		{"that from one question to another", UnseenElsewhere, func(s *story) {
			s.Strict = true
			s.sum(end+second, end+slot, s.stored)
			s.sum(end+2*second, end, s.without(at(end)))
		}},
		{"nothing, though it is strict, in replies that overlap", "", func(s *story) {
			s.Strict = true
			s.sum(end+second, end, s.stored)
			s.sum(end+second+1, end, s.without(at(end)))
		}},
		{"nothing in ratios over any samples", "", func(s *story) {
			for _, sides := range equalSides {
				s.ask(end+second, end+10*second, ratio, ratioOf(sides), s.without(at(end)))
			}
		}},
		{"a ratio whose sides are of different ages, though no sample of the step is due", OneState, func(s *story) {
			s.ask(end+second, end, ratio, fmt.Sprintf("vector(1 + (time() == bool %v) / 1e6)", float64(end)/1000), nil)
		}},
		{"a backup that lacks a write from before it", Restorable, func(s *story) { s.backUp(after, s.without(at(end))) }},
		{"nothing in one that lacks a later write", "", func(s *story) { s.backUp(end, s.without(at(end))) }},
		{"nothing in a write that a rollback has undone", "", func(s *story) {
			s.rollBack(end)
			s.sum(end+slot, end, s.stored)
			s.stored = s.without(at(end))
		}},
		{"an answer that still has it afterwards", Exact, func(s *story) {
			s.rollBack(end)
			s.sum(end+2*second, end, s.stored)
			s.stored = s.without(at(end))
		}},
		{"an earlier write that is lost with it", Durable, func(s *story) {
			s.rollBack(end)
			s.stored = s.without(at(end - slot))
		}},
		{"a missing seal", Seal, func(s *story) { s.sum(after, past, s.stored).Header.Del(sealHeader) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newStory(t)
			c.tell(s)
			v := s.verdict()
			want := []Rule{Exercised} // a story is short
			if c.want != "" {
				want = append(want, c.want)
			}
			require.ElementsMatch(t, want, slices.Collect(maps.Keys(v.Violations)), v.String())
		})
	}
}

func TestAnEmptyRecordProvesNothing(t *testing.T) {
	require.False(t, Judge(&Record{}).Holds())
}
