package transfer

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
)

const (
	// Speeds are taken over the last minute, and judged only after half of one.
	keptReadings = 60
	judgeAfter   = 30 * time.Second
)

// A Stage is a part of a catch-up.
type Stage int

const (
	Copying   Stage = iota + 1 // the files of a snapshot
	Verifying                  // those files, before they replace the machine
	Replaying                  // entries from a peer
)

// Progress is how far a catch-up has come.
type Progress struct {
	Stage  Stage
	Source string

	Copied, Size int64         // bytes of the snapshot
	Rate         int64         // bytes a second at which it arrives
	Behind       time.Duration // the age of the last entry that was replayed

	Left    time.Duration // until the replica has caught up with writes as well; 0 if unknown
	Stalled bool          // at the present speed it never will
	Error   string        // why the last attempt failed, if nothing has arrived since
}

func (p Progress) String() string {
	var text string
	switch size := func(bytes int64) string { return humanize.Bytes(uint64(bytes)) }; p.Stage {
	case Copying:
		text = fmt.Sprintf("copied %s of %s from %s, at %s/s", size(p.Copied), size(p.Size), p.Source, size(p.Rate))
	case Verifying:
		text = fmt.Sprintf("verifying the %s copied from %s", size(p.Size), p.Source)
	case Replaying:
		text = fmt.Sprintf("replaying missed writes, %s behind", p.Behind)
	}
	switch {
	case p.Error != "" && text == "":
		text = p.Error
	case p.Error != "" && p.Stalled:
		text += ": NOT CONVERGING: " + p.Error
	case p.Error != "":
		text += ": " + p.Error
	case p.Stalled:
		text += ": NOT CONVERGING, since writes arrive faster: check the link, the disk and --catch-up-rate"
	case p.Left > 0:
		text += fmt.Sprintf(", about %s left", p.Left)
	}
	return text
}

// A Meter measures how fast a replica catches up. It is read about once a second, at the time now of a monotonic clock.
type Meter struct {
	stage    Stage
	readings []reading // of that stage
}

// A reading is an amount of work done: bytes copied, or milliseconds of history replayed.
type reading struct {
	at   time.Duration
	done int64
}

// speed takes a reading, and returns the work done a second, and whether it was measured for long enough to judge by.
func (m *Meter) speed(now time.Duration, stage Stage, done int64) (perSecond float64, sure bool) {
	if stage != m.stage {
		*m = Meter{stage: stage}
	}
	m.readings = append(m.readings[max(0, len(m.readings)-keptReadings):], reading{now, done})
	first := m.readings[0]
	return float64(max(0, done-first.done)) / max(now-first.at, time.Second).Seconds(), now-first.at >= judgeAfter
}

// Moving reports whether any work was done between the last two readings.
func (m *Meter) Moving() bool {
	n := len(m.readings)
	return n > 1 && m.readings[n-1].done > m.readings[n-2].done
}

// Copying counts the entries that must be fetched after the files as well: writes bytes for each second since the snapshot was made.
func (m *Meter) Copying(now time.Duration, c Copy, writes float64, age time.Duration) Progress {
	rate, sure := m.speed(now, Copying, c.Fetched)
	p := Progress{Stage: Copying, Source: c.Source, Copied: c.Copied, Size: c.Size, Rate: int64(rate), Stalled: sure && rate <= writes}
	p.Left = timeLeft(float64(c.Size-c.Copied)+writes*age.Seconds(), rate-writes)
	return p
}

// Replaying takes the stamp of the last entry that was applied, in Unix ms, and its age.
func (m *Meter) Replaying(now time.Duration, source string, stamp int64, age time.Duration) Progress {
	msPerSecond, sure := m.speed(now, Replaying, stamp)
	gain := msPerSecond/1000 - 1
	return Progress{Stage: Replaying, Source: source, Behind: age, Left: timeLeft(age.Seconds(), gain), Stalled: sure && gain <= 0}
}

// timeLeft returns how long it takes to close a gap at so much a second, or 0 if it never closes.
func timeLeft(gap, perSecond float64) time.Duration {
	if perSecond <= 0 {
		return 0
	}
	return time.Duration(min(gap/perSecond, 1e9)+1) * time.Second
}
