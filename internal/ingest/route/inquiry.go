package route

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

const (
	// mostHashes keeps a call under a megabyte, and a leader's work on it to some milliseconds.
	mostHashes = 1 << 16
	// mostCalls is how many a node makes in a second. Beyond that, questions wait and share calls.
	mostCalls = 5000
	// callTimeout is how long a call goes on before those who still wait for it are counted again.
	callTimeout = 4 * time.Second
)

// A question asks one shard about some of one request's series. It is its inquiry's until it is sent to done, even if nobody waits.
type question struct {
	to     leader.Owner
	epoch  uint64
	keys   []*aboutKey
	hashes int
	asker  context.Context

	// A question has these in place of keys if it only probes.
	probes  []*probe // for the asker alone
	digests []byte
	has     []bool // nil if the shard has split

	done        chan<- *question // has room
	deletion    Deletion
	provisional bool // the shard does not promise yet to lack what it lacks
}

type aboutKey struct {
	key    *sought // for the asker alone
	series []int32 // in key.series, for each hash

	row     *placement.Row
	job     string
	hashes  []uint64
	present []bool // nil if the asker must start again
}

// A Deletion is a shard's last. Its clock had reached a stamp by some time of package monotonic.
type Deletion struct {
	At, Stamp int64
	By        time.Time
}

func (q *question) add(k *sought, series int32, hash topology.Hash) {
	if len(q.keys) == 0 || q.keys[len(q.keys)-1].key != k {
		q.keys = append(q.keys, &aboutKey{key: k, row: k.row, job: strings.Clone(k.key.Job)})
	}
	if about := q.keys[len(q.keys)-1]; len(about.series) == 0 || about.series[len(about.series)-1] != series {
		about.series, about.hashes = append(about.series, series), append(about.hashes, uint64(hash))
		q.hashes++
	}
}

// A lane keeps probes from waiting behind searches, which may need a shard's log and its index.
type lane struct {
	shard   int
	probing bool
}

// An inquiry carries the questions of many requests in one lane, with one call in flight.
type inquiry struct {
	router *Router

	mu      sync.Mutex
	waiting []*question
	running bool
	problem error // why the last call failed, if it did
}

func (r *Router) inquiryOf(l lane) *inquiry {
	found, ok := r.inquiries.Load(l)
	if !ok {
		found, _ = r.inquiries.LoadOrStore(l, &inquiry{router: r})
	}
	return found.(*inquiry)
}

func (in *inquiry) submit(asker context.Context, q *question) {
	in.mu.Lock()
	defer in.mu.Unlock()
	q.asker, in.waiting = asker, append(in.waiting, q)
	if !in.running {
		in.running = true
		go in.run()
	}
}

func (in *inquiry) lastProblem() error {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.problem
}

func (in *inquiry) run() {
	for some := in.take(); len(some) > 0; some = in.take() {
		next := time.Now().Add(in.router.calls.Reserve().Delay())
		err := in.router.ask(some)
		in.mu.Lock()
		if in.problem = err; err != nil {
			in.waiting, next = append(some, in.waiting...), time.Now().Add(leader.RetryPause)
		}
		in.mu.Unlock()
		sleep.For(in.router.ctx, time.Until(next))
	}
}

// take returns the questions for the next call. If there are none, it ends the run.
func (in *inquiry) take() (some []*question) {
	in.mu.Lock()
	defer in.mu.Unlock()
	hashes := 0
	in.waiting = slices.DeleteFunc(in.waiting, func(q *question) bool {
		if q.asker.Err() != nil || in.router.ctx.Err() != nil {
			return true
		}
		fits := len(some) == 0 || q.to == some[0].to && q.epoch == some[0].epoch && hashes+q.hashes <= mostHashes
		if fits {
			some, hashes = append(some, q), hashes+q.hashes
		}
		return fits
	})
	in.running = len(some) > 0
	return some
}

// ask makes one call for some questions, and finishes them unless it fails.
func (r *Router) ask(questions []*question) error {
	asked, abouts := merge(questions)
	ctx, cancel := context.WithTimeout(r.ctx, callTimeout)
	defer cancel()
	r.questions.Inc()
	var answer write.LocateAnswer
	err := r.leaders.Ask(ctx, questions[0].to, write.MethodLocate, asked, &answer)
	switch _, hasSplit := errors.AsType[leader.SplitError](err); {
	case hasSplit:
	case err != nil:
		return err
	case answer.Fence != nil:
		r.Learn(answer.Fence)
	default:
		if err := deal(answer.Present, questions, abouts); err != nil {
			return err
		}
	}
	deletion := Deletion{answer.DeletedAt, answer.Stamp, monotonic.Now()}
	for _, q := range questions {
		q.deletion, q.provisional = deletion, answer.Provisional
		q.done <- q
	}
	return nil
}

// merge sends each row once, and returns the parts of the questions in the order of the answer. It leaves out
// those whose row is shorter than another's, which the shard would refuse.
func merge(questions []*question) (*write.LocateQuestion, []*aboutKey) {
	var ids []placement.ID
	byID := map[placement.ID][]*aboutKey{}
	for _, q := range questions {
		for _, about := range q.keys {
			switch id, others := about.row.ID, byID[about.row.ID]; {
			case others == nil:
				ids, byID[id] = append(ids, id), []*aboutKey{about}
			case about.row.Generations() > others[0].row.Generations():
				byID[id] = []*aboutKey{about}
			case about.row.Generations() == others[0].row.Generations() && about.job == others[0].job:
				byID[id] = append(others, about)
			}
		}
	}
	asked := &write.LocateQuestion{Epoch: questions[0].epoch}
	for _, q := range questions {
		asked.Digests = append(asked.Digests, q.digests...)
	}
	var abouts []*aboutKey
	for _, id := range ids {
		key := &write.Sought{Row: byID[id][0].row.Proto(), Job: []byte(byID[id][0].job)}
		for _, about := range byID[id] {
			key.Hashes, abouts = append(key.Hashes, about.hashes...), append(abouts, about)
		}
		asked.Keys = append(asked.Keys, key)
	}
	return asked, abouts
}

func deal(present []bool, questions []*question, abouts []*aboutKey) error {
	want := 0
	for _, q := range questions {
		want += len(q.probes)
	}
	for _, about := range abouts {
		want += len(about.hashes)
	}
	if len(present) != want {
		return errUnfitting
	}
	for _, q := range questions {
		q.has, present = present[:len(q.probes)], present[len(q.probes):]
	}
	for _, about := range abouts {
		about.present, present = present[:len(about.hashes)], present[len(about.hashes):]
	}
	return nil
}
