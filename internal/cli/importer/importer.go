// Package importer copies history into a cluster through backfill: from TSDB blocks, or from a server by remote read.
//
// A sample that is sent twice counts once. So progress is recorded only after
// it is made, and an import that was cut short repeats a little and skips nothing. A sample
// that was refused is no progress: a later run offers it again.
//
// What is imported cannot be taken back. So series that differ in the source stay apart, the
// replicas of an HA group become one series, and what can be checked is checked before anything is sent.
package importer

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/cli/remoteread"
)

// Config describes one import.
type Config struct {
	Cluster
	State        string            // the file that records progress
	Since, Until int64             // samples before Since, and from Until on, are left out
	Labels       map[string]string // added to series that lack them, as external labels are
	// ExactLabels is the user's word that Labels, which may be empty, lacks none of the source's external labels.
	ExactLabels bool
	// ReplicaLabels tell the replicas of an HA group apart, beside those that are known to.
	ReplicaLabels []string
	// TenantLabel, if it is set, gets the name of each block's tenant.
	TenantLabel string
	// RenamedTenant is the user's word that the source's tenant of this name is meant to go into one of another.
	RenamedTenant string
	Overlap       Overlap
	// SkipRefused goes on when samples are refused for being too old, in conflict, duplicates of another HA sender's, or invalid.
	SkipRefused bool
	// Progress is told which share of the work is done. Calls do not overlap.
	Progress func(share float64)
	Logger   *slog.Logger
}

// A Tally is what a run has done.
type Tally struct {
	Sent, Skipped int64    // samples, and those of them that were refused and skipped
	Duplicates    int64    // samples that were not sent, since another replica or the cluster covers their time
	Uncovered     int64    // samples that were not sent, since another replica has the turn, though their series has none near them
	Conflicts     int64    // samples that were not sent, since the cluster has another value at their very time
	Recent        int64    // samples that were not sent, since a live sender may have yet to deliver their time
	Expired       int64    // samples that were sent, but had passed retention since the import began
	Relabelled    int64    // samples that were not sent, since the cluster has their series under other labels at that time
	Gaps          []string // sentences on the history that was left out
}

type run struct {
	Config
	state   *state
	server  *remoteread.Server // the source, unless that is blocks
	senders chan struct{}      // holds a token for each request in flight
	readers chan struct{}      // and one for each goroutine that reads, beyond the first
	// replicaLabels are the sorted names of all labels of a series that may name its replica.
	replicaLabels []string
	// wasInRetention says that all samples are known to have been inside retention when the import began. One that has expired since is no loss.
	wasInRetention bool
	// takesWhatIsKept says that nobody has asked for a time: the import is of what the cluster keeps, and goes on past what it does not.
	takesWhatIsKept bool
	// rehearsing says that samples are only compared with the cluster's. Nothing is sent or counted.
	rehearsing bool

	mu    sync.Mutex
	tally Tally
	share float64 // of the work, which is done
}

// readers is how many parts are read at once.
const readers = 4

// with runs an import, and saves its progress however it ends.
func with(cfg Config, work func(*run) error) (Tally, error) {
	if cfg.Since >= cfg.Until {
		return Tally{}, errors.New("--since must be before --until")
	}
	s, err := loadState(cfg.State)
	if err != nil {
		return Tally{}, err
	}
	r := &run{Config: cfg, state: s, senders: make(chan struct{}, senders), readers: make(chan struct{}, readers-1)}
	r.replicaLabels = slices.AppendSeq(slices.Clone(cfg.ReplicaLabels), maps.Keys(cfg.HAGroups))
	slices.Sort(r.replicaLabels)
	if err = work(r); err == nil {
		r.Progress(1)
	}
	return r.tally, errors.Join(err, s.save())
}

// resumably tells work when the import began, which is before this run if that goes on after another.
func (r *run) resumably(key string, work func(began time.Time) error) error {
	began := cmp.Or(get(r.state, &r.state.Began, key), time.Now().UnixMilli())
	set(r.state, &r.state.Began, key, began)
	err := work(time.UnixMilli(began))
	if err == nil {
		r.state.finish(key)
	}
	return err
}

// attempt is part of the key of all progress. So none outlasts its import, after which the source and the cluster
// may both change, and none outlasts a removal of samples. What the cluster still has is then compared, and not sent.
func (r *run) attempt(began time.Time) string {
	return digest(began.UnixMilli(), r.Removals, r.rehearsing)
}

// rehearsed goes through the source twice, so that any series of another sender is refused before the first is sent.
func (r *run) rehearsed(pass func() error) error {
	if r.Overlap != Fill { // which refuses no sender
		r.Logger.Info("comparing the source with what the cluster has")
		r.rehearsing = true
		if err := pass(); err != nil {
			return err
		}
		r.rehearsing, r.share = false, 0
	}
	return pass()
}

func (r *run) advance(share float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.share += share
	if !r.rehearsing {
		r.Progress(min(r.share, 0.99))
	}
}

func (r *run) count(t Tally) {
	if r.rehearsing {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.tally.Sent += t.Sent
	r.tally.Skipped += t.Skipped
	r.tally.Duplicates += t.Duplicates
	r.tally.Uncovered += t.Uncovered
	r.tally.Conflicts += t.Conflicts
	r.tally.Recent += t.Recent
	r.tally.Expired += t.Expired
	r.tally.Relabelled += t.Relabelled
}

// checkRetention refuses an import whose oldest samples the cluster would refuse.
func (r *run) checkRetention(oldest int64, began time.Time) error {
	horizon := r.horizon(began)
	r.wasInRetention = r.Retention > 0 && !r.RetentionsDiffer && oldest >= horizon
	if oldest < horizon && !r.SkipRefused {
		return fmt.Errorf("the import begins at %s, but the cluster keeps nothing before %s: raise its retention with `fanout settings --retention`, "+
			"or leave out old samples with --since or --skip-refused", formatTime(oldest), formatTime(horizon))
	}
	return nil
}

func formatTime(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339) }

// A span is the time from start until before end, in Unix milliseconds.
type span struct{ start, end int64 }

const day = int64(24 * time.Hour / time.Millisecond)

// days cuts a span at each midnight in UTC. An import goes day by day, so it holds at most a day of any series.
func (s span) days() (days []span) {
	for start := s.start; start < s.end; {
		end := min(s.end, start-(start%day+day)%day+day)
		days, start = append(days, span{start, end}), end
	}
	return days
}

func (s span) widenedBy(margin int64) span { return span{s.start - margin, s.end + margin} }
