// Package ledger records, in a folder, which dataset a cluster holds and how
// far its series have been written.
//
// The record may trail the truth and never leads it. A writer that resumes
// from it may resend samples, but leaves no hole.
package ledger

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"github.com/fanoutdb/fanout/internal/lab/dataset"
)

const (
	// LateRegion is the region whose sender can be made to run late, by Lateness.
	LateRegion = 7
	Lateness   = 20 * time.Minute

	datasetFile = "dataset.json"
)

// A Lane is a set of series that are written in step: one region's long
// families, or its short ones.
type Lane int

// Lanes is the number of lanes.
const Lanes = Lane(2 * dataset.Regions)

// LaneOf returns the lane of a region's series of one family.
func LaneOf(region int, family dataset.Family) Lane {
	if family.Long() {
		return Lane(region)
	}
	return Lane(dataset.Regions + region)
}

// Region returns the lane's region.
func (l Lane) Region() int { return int(l) % dataset.Regions }

// A Frontier is a time for each lane, in Unix milliseconds. It stands for the
// samples at or before those times.
type Frontier [Lanes]int64

// At returns the frontier that is at t in every lane.
func At(t int64) (f Frontier) {
	for lane := range f {
		f[lane] = t
	}
	return f
}

// Of returns the frontier's time for a series.
func (f *Frontier) Of(s dataset.Series) int64 { return f[LaneOf(s.Target.Region, s.Family)] }

// Min returns the earlier of the two in each lane.
func (f Frontier) Min(other Frontier) Frontier {
	for lane := range f {
		f[lane] = min(f[lane], other[lane])
	}
	return f
}

// Max returns the later of the two in each lane.
func (f Frontier) Max(other Frontier) Frontier {
	for lane := range f {
		f[lane] = max(f[lane], other[lane])
	}
	return f
}

// Delayed returns the frontier with the late region moved back by Lateness.
func (f Frontier) Delayed() Frontier {
	f[LaneOf(LateRegion, dataset.Requests)] -= Lateness.Milliseconds()
	f[LaneOf(LateRegion, dataset.Apps)] -= Lateness.Milliseconds()
	return f
}

// Complete returns the latest time up to which the long families are all behind the frontier.
func (f Frontier) Complete() int64 { return slices.Min(f[:dataset.Regions]) }

// Empty returns the frontier that has none of a fleet's samples behind it.
func Empty(fleet *dataset.Fleet) (f Frontier) {
	for region := range dataset.Regions {
		for _, family := range dataset.Families {
			f[LaneOf(region, family)] = fleet.Start(family) - 1
		}
	}
	return f
}

// A Share is one of several senders' part of the targets.
type Share struct{ Index, Of int }

// Whole is the share of a sender that works alone.
var Whole = Share{0, 1}

// Holds reports whether the share has a slot. Every share has all regions.
func (s Share) Holds(slot int) bool { return slot/dataset.Regions%s.Of == s.Index }

// A Ledger describes what a cluster held when it was first started.
type Ledger struct {
	Spec   dataset.Spec `json:"dataset"`
	Seeded Frontier     `json:"seeded"`
	// Samples and Bytes are what the seeder put on one replica of each shard.
	Samples int64 `json:"samples"`
	Bytes   int64 `json:"bytes"`
	// Linked says that a shard's replicas were seeded as links to the same files.
	Linked bool `json:"linked"`
	// Pairs says that each of the fleet's clusters has the senders of Pair.
	Pairs bool `json:"pairs,omitempty"`

	dir string
}

// ErrMissing is what Open's error wraps if the folder has no ledger.
var ErrMissing = errors.New("no dataset")

// Create saves l as the ledger of dir.
func (l *Ledger) Create(dir string) error {
	l.dir = dir
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return save(filepath.Join(dir, datasetFile), l)
}

// Open reads the ledger of dir, and returns it with the fleet that it names.
func Open(dir string) (*Ledger, *dataset.Fleet, error) {
	l := &Ledger{dir: dir}
	err := load(filepath.Join(dir, datasetFile), l)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%s has %w: run fanout-lab seed first", dir, ErrMissing)
	}
	if err != nil {
		return nil, nil, err
	}
	fleet, err := dataset.New(l.Spec)
	return l, fleet, err
}

// Progress is how far writing has come. Every sample behind Acknowledged is
// stored, and none past Sent has left the writer.
type Progress struct {
	Acknowledged Frontier `json:"acknowledged"`
	Sent         Frontier `json:"sent"`
}

// Settled returns the progress of a writer that stopped at f with nothing under way.
func Settled(f Frontier) Progress { return Progress{f, f} }

type mark struct {
	Share Share `json:"share"`
	Progress
}

// Advance notes how far a share's writer has come.
func (l *Ledger) Advance(share Share, p Progress) error {
	name := fmt.Sprintf("written-%d-of-%d.json", share.Index, share.Of)
	return save(filepath.Join(l.dir, name), mark{share, p})
}

// Progress returns how far a share has come, however the targets were shared
// out in earlier runs.
func (l *Ledger) Progress(share Share) (Progress, error) {
	p := Settled(l.Seeded)
	paths, err := filepath.Glob(filepath.Join(l.dir, "written-*.json"))
	if err != nil {
		return p, err
	}
	acknowledged := map[Share]Frontier{}
	for _, path := range paths {
		var m mark
		if err := load(path, &m); err != nil {
			return p, err
		}
		acknowledged[m.Share], p.Sent = m.Acknowledged, p.Sent.Max(m.Sent)
	}
	p.Acknowledged = p.Acknowledged.Max(acknowledged[share])
	for s, together := range acknowledged {
		for i := range s.Of {
			together = together.Min(acknowledged[Share{i, s.Of}])
		}
		p.Acknowledged = p.Acknowledged.Max(together)
	}
	return p, nil
}

func save(path string, v any) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(text, '\n'), 0o644)
}

func load(path string, v any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
