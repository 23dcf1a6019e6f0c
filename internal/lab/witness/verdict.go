package witness

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A Rule is a promise, or a part of one, that a record can break.
type Rule string

const (
	Exact      Rule = "exact"                // each sample counts once, and nothing else counts
	Fresh      Rule = "fresh"                // in 30 s; on a healthy cluster in 5 s, or 25 s if over a minute old
	Strong     Rule = "strong"               // a strong read sees every acknowledged write
	Backfill   Rule = "backfill"             // every query after it sees it
	Repeatable Rule = "repeatable"           // the same samples give the same bytes, and nothing changes behind the seal
	Seal       Rule = "seal"                 // the header is there, trails the clock, keeps up and never moves back
	Whole      Rule = "whole or nothing"     // a lost shard is a prompt 503 that names it
	Available  Rule = "available"            // no query fails while a replica can vouch for it
	Writable   Rule = "writable"             // writes resume within 5 s
	Refusals   Rule = "refusals"             // a 400 has a cause, names it, and keeps the rest
	Durable    Rule = "durable"              // every replica ends with every acknowledged sample
	Lasting    Rule = "lasting"              // an upgrade fails no request at a node that is running
	Heals      Rule = "heals"                // no node dies by itself, and the cluster needs no operator
	Exercised  Rule = "exercised too little" // the run proves nothing

	Restorable      Rule = "restorable"       // a backup has every write that was acknowledged before it began
	OneState        Rule = "one state"        // each step of an answer comes from one state of each shard
	CaughtUp        Rule = "caught up"        // a read that says it has caught up sees every acknowledged write
	Unseen          Rule = "unseen"           // what one reply had, each later reply to that question has
	UnseenElsewhere Rule = "unseen elsewhere" // and each later reply to any other question that selects it
)

// What a run has to have seen, to be worth anything.
const (
	seenAcked      = "samples acknowledged"
	seenSealed     = "samples refused as too old"
	seenTooNew     = "samples refused as too new"
	seenConflict   = "samples refused as conflicts"
	seenResend     = "resends acknowledged"
	seenAnswers    = "answers"
	seenCaughtUp   = "answers that had caught up"
	seenCached     = "answers from a cache"
	seenWounded    = "replies under a fault"
	seenSteps      = "points compared with Prometheus"
	seenParts      = "parts of histograms compared with Prometheus"
	seenRatios     = "steps of ratios whose samples were still arriving"
	seenListed     = "series and labels that were due in a list"
	seenApart      = "answers that read the straggling series apart"
	seenPeerFilled = "answers from another query node's cache"
	seenTwins      = "cached answers compared with uncached"
	seenHerd       = "answers about the herd from a cache"
	seenJustTimely = "timely samples asked for just as they became due, in a calm"
	seenJustLate   = "late samples asked for just as they became due, in a calm"
	seenLost       = "refusals for a lost shard"
	seenNoBucket   = "refusals for the bucket"
	seenAlone      = "answers from a last replica"
	seenRestored   = "samples restored from a backup"
	seenMinority   = "answers that a minority owed"
	seenMissed     = "questions to a minority about sealed samples that it missed"
)

func seenDue(r Rule) string { return "samples due by the rule " + string(r) }

// A Verdict is what a record shows.
type Verdict struct {
	Violations map[Rule]int
	Examples   []string // the first few of each rule, and its first about each kind of series
	Seen       map[string]int
	// In milliseconds, where no wound excuses them.
	SlowestAnswer, SlowestWrite, SlowestRefusal int64

	shown map[topic]bool // in Examples
}

type topic struct {
	rule Rule
	kind Kind
}

const examplesPerRule = 3

// Violate adds a violation. It is about the kind of series that a read among args has asked for.
func (v *Verdict) Violate(rule Rule, format string, args ...any) {
	v.Violations[rule]++
	show := v.Violations[rule] <= examplesPerRule
	for _, arg := range args {
		if r, ok := arg.(*Read); ok && !v.shown[topic{rule, r.Kind}] {
			v.shown[topic{rule, r.Kind}], show = true, true
		}
	}
	if show {
		v.Examples = append(v.Examples, fmt.Sprintf("%s: %s", rule, fmt.Sprintf(format, args...)))
	}
}

// Holds reports whether every promise was tried and kept.
func (v *Verdict) Holds() bool { return len(v.Violations) == 0 }

func (v *Verdict) String() string {
	var b strings.Builder
	for _, what := range slices.Sorted(maps.Keys(v.Seen)) {
		fmt.Fprintf(&b, "%12d %s\n", v.Seen[what], what)
	}
	fmt.Fprintf(&b, "%12d ms for the slowest answer\n%12d ms for the slowest write\n", v.SlowestAnswer, v.SlowestWrite)
	if v.SlowestRefusal > 0 {
		fmt.Fprintf(&b, "%12d ms for the slowest refusal\n", v.SlowestRefusal)
	}
	for _, example := range v.Examples {
		fmt.Fprintf(&b, "VIOLATION %s\n", example)
	}
	for _, rule := range slices.Sorted(maps.Keys(v.Violations)) {
		fmt.Fprintf(&b, "BROKEN %s: %d times\n", rule, v.Violations[rule])
	}
	return b.String()
}

type judge struct {
	*Record
	Verdict
	facts    map[Cell]*fact
	byTime   [kinds][]*fact // those that were stored
	twins    map[twinKey]twin
	gaps     map[*Read]gap // of every answer that can be decoded
	caughtUp map[*Read]bool
	told     sealHistory // by all nodes
}

// Judge checks a record against every promise.
func Judge(r *Record) *Verdict {
	r = r.lessRollbacks()
	j := &judge{
		Record: r, Verdict: Verdict{Violations: map[Rule]int{}, Seen: map[string]int{}, shown: map[topic]bool{}},
		facts: map[Cell]*fact{}, twins: map[twinKey]twin{}, gaps: map[*Read]gap{}, caughtUp: map[*Read]bool{}, told: sealsOf(r.Reads, func(*Read) bool { return true }),
	}
	if j.learnFacts() {
		j.checkWrites()
		for _, read := range r.Reads {
			if read.ok() {
				j.checkAnswer(read)
			}
		}
		j.checkUnseen()
		for _, c := range r.Copies {
			j.checkCopy(c)
		}
	}
	j.checkSeals()
	j.checkPauses()
	for _, read := range slices.Concat(r.Reads, r.Beside) {
		j.checkStatus(read)
	}
	j.checkExercise()
	return &j.Verdict
}

func (j *judge) checkExercise() {
	least := map[string]int{
		seenAcked: 1000, seenSealed: 5, seenTooNew: 5, seenConflict: 5, seenResend: 2,
		seenAnswers: 200, seenCached: 10, seenWounded: 20, seenSteps: 1000, seenTwins: 10,
		seenDue(Fresh): 100, seenDue(Strong): 100, seenDue(Backfill): 100, seenDue(Repeatable): 10,
	}
	least[seenParts], least[seenListed], least[seenRatios] = 1000, 100, 20
	if slices.ContainsFunc(j.Reads, func(r *Read) bool { return r.Node != j.Reads[0].Node }) {
		least[seenPeerFilled] = 10
	}
	if len(j.byTime[herd]) > 0 {
		least[seenHerd] = 100
	}
	if j.Calm.To-j.Calm.From > freshAlways {
		least[seenJustTimely] = 100
		if lagOfOverdue(j.LateWindow) > timely {
			least[seenJustLate] = 100
		}
	}
	for _, w := range j.Wounds {
		if w.MinoritySince != 0 {
			least[seenMinority], least[seenMissed] = 10, 10
		}
		if w.ColdBefore != 0 {
			least[seenNoBucket] = 3
		}
		if len(w.Lost) > 0 {
			least[seenLost] = 10
		} else if w.Stalls && !w.Dark && w.Began < j.Ended {
			least[seenAlone] = 10
		}
	}
	for _, what := range slices.Sorted(maps.Keys(least)) {
		if j.Seen[what] < least[what] {
			j.Violate(Exercised, "%d %s, not %d", j.Seen[what], what, least[what])
		}
	}
}
