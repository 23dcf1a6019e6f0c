// Package witness writes to a cluster and reads from it, records every request
// and reply, and judges the record against Fanout's promises.
//
// It knows only what a client can know, and what was done to the cluster. The values are chosen so
// that an answer can be decoded: a group has ten series, and each series owns five bits (a digit) of
// the group's sum. So even an aggregation says exactly which samples it counted, and how often.
package witness

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/lab/client"
)

// A Record is all that happened in one run. Its times are Unix milliseconds.
type Record struct {
	TurnedAway []Span // the writes of other senders than the witness that got a 503

	Began, Ended int64
	LateWindow   int64
	Calm         Span  // see Witness.Calm
	Strict       bool  // see Config
	Jobs         bool  // likewise
	Paired       int64 // since when HA senders have written, or 0
	Copies       []Copy
	Writes       []*Write
	Reads        []*Read
	Beside       []*Read // see Witness.ReadBeside
	Wounds       []Wound
}

// A Span is a stretch of time.
type Span struct{ From, To int64 }

// An Exchange is one request's fate.
type Exchange struct {
	Node         string
	Sent, Done   int64
	client.Reply // with Status 0 if none came, and then Raw says why
}

func (e *Exchange) ok() bool { return e.Status/100 == 2 }

func (e *Exchange) text() string {
	body, _ := e.Body()
	return string(body)
}

func (e *Exchange) String() string {
	s := fmt.Sprintf("sent to %s at %s, %d after %d ms", e.Node, clock(e.Sent), e.Status, e.Done-e.Sent)
	if !e.ok() {
		s += fmt.Sprintf(" %.500q", e.text())
	}
	return s
}

// A Write is one attempt to store samples.
type Write struct {
	Exchange
	Samples  []Sample // all of one kind, unless they are the history that a run starts with
	Backfill bool
}

// A Read is one query.
type Read struct {
	Exchange
	Question
	// Last is set on reads of everything, made once all replicas have every
	// write. The strong ones are what all others are judged against.
	Last bool
}

func (r *Read) String() string {
	return fmt.Sprintf("%s (no-store %t, strong %t, seal %s), %s", r.Query, r.NoStore, r.Strong, r.Header.Get(sealHeader), &r.Exchange)
}

// A Wound records when a fault was in place, and which failures it excuses. With only its times set,
// every shard has two sound replicas, and so no query may fail.
type Wound struct {
	Name string
	// The fault is injected between Began and Struck, and lasts until Lifted. The cluster is whole
	// again at Healed.
	Began, Struck, Lifted, Healed int64

	Out      []string // query nodes that need not answer, though what they do answer must be right
	Restarts bool     // the nodes in Out start again, so their seals may move back
	Crowded  bool     // the nodes in Out are flooded with requests, so they may say 429
	Stalls   bool     // some shard has no quorum: writes and strong reads may fail
	Dark     bool     // some shard may have no replica that can vouch for anything
	Lost     []int    // shards that no query node reaches: every query must fail

	// Seamless says that not even a write or a strong read may fail, at a node that is not in Out.
	Seamless bool
	// MinoritySince, if set, says that the nodes in Out reach one replica of every shard, which has had no write since then.
	MinoritySince int64
	// ClockShift is how far the wall clocks of two or all of the zones are ahead. While they
	// are behind the seal may wait, and while they are ahead a sample may be that much newer.
	ClockShift int64
	// ShiftStays says that the shards' clocks are set from those wall clocks. They never go back, so a sample may be that much newer for good.
	ShiftStays bool
	// ColdBefore, if set, says that the bucket is down. A read of earlier times may get a 503 that names it.
	ColdBefore int64
	// Undoes, if set, is the time whose writes `fanout restore` or `recover` may have given up.
	Undoes Span
}

func (w *Wound) overlaps(from, to int64) bool { return w.Began <= to && from <= w.Healed }

// wounded reports whether a wound that matches was open at any time in [from, to].
func (r *Record) wounded(from, to int64, matches func(*Wound) bool) bool {
	for i := range r.Wounds {
		if w := &r.Wounds[i]; w.overlaps(from, to) && (matches == nil || matches(w)) {
			return true
		}
	}
	return false
}

func (r *Record) excused(e *Exchange) bool {
	return r.wounded(e.Sent, e.Done, func(w *Wound) bool { return slices.Contains(w.Out, e.Node) })
}

// Save writes the record to a file.
func (r *Record) Save(path string) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	out := bufio.NewWriter(f)
	return errors.Join(gob.NewEncoder(out).Encode(r), out.Flush(), f.Close())
}

// Load reads what Save wrote.
func Load(path string) (*Record, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	r := new(Record)
	return r, gob.NewDecoder(f).Decode(r)
}

// Now is the record's clock.
func Now() int64 { return time.Now().UnixMilli() }

// clock formats a time as the nodes' logs do.
func clock(ms int64) string { return time.UnixMilli(ms).UTC().Format("15:04:05.000") }
