package replica

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
)

const (
	measureTicks = int(time.Second / tick)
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

// A copyState is what the host knows of a snapshot that it copies.
type copyState struct {
	source       string
	copied, size int64 // bytes, including those that did not have to be fetched
	fetched      int64
	stamp        int64 // of the snapshot's last entry
}

// A speedMeter measures how fast a replica catches up, and the rate of writes that any catch-up of
// this shard must outrun.
type speedMeter struct {
	progress Progress
	readings []reading // of the present stage
	fetchErr error     // of the last attempt, until more arrives
	writes   writeRate
}

// A reading is an amount of work done: bytes copied, or milliseconds of history replayed.
type reading struct {
	at   time.Duration
	done int64
}

// A writeRate is a moving average over about half a minute.
type writeRate struct {
	perSecond float64
	bytes     int // in this second
}

func (w *writeRate) count(bytes int) { w.bytes += bytes }

func (w *writeRate) endSecond() {
	w.perSecond += (float64(w.bytes) - w.perSecond) / 30
	w.bytes = 0
}

// measure brings g.progress up to date, once a second.
func (g *Group) measure() {
	if !g.catchingUp() {
		g.progress, g.readings, g.fetchErr = Progress{}, nil, nil
	}
	if g.core.ticks%measureTicks != 0 {
		return
	}
	g.writes.endSecond()
	var p Progress
	switch c, _ := g.core.host.copyOf(g.shard); {
	case !g.catchingUp():
	case g.restoring:
		p = Progress{Stage: Verifying, Source: c.source, Copied: c.size, Size: c.size}
	case c.size > 0 && len(g.fetched) == 0:
		p = g.measureCopy(c)
	case g.canReplay() && g.safeTime > 0:
		p = g.measureReplay()
	}
	if n := len(g.readings); n > 1 && g.readings[n-1].done > g.readings[n-2].done && g.fetching {
		g.fetchErr = nil
	}
	if g.fetchErr != nil {
		p.Error = g.fetchErr.Error()
	}
	if p.Stalled && !g.progress.Stalled {
		g.logger.Warn("the replica is not catching up", "progress", p.String())
	}
	g.progress = p
}

// speed takes a reading, and returns the work done a second, and whether it was measured for long enough to judge by.
func (g *Group) speed(stage Stage, done int64) (perSecond float64, sure bool) {
	if stage != g.progress.Stage {
		g.readings = nil
	}
	now := g.core.host.uptime()
	g.readings = append(g.readings[max(0, len(g.readings)-keptReadings):], reading{now, done})
	first := g.readings[0]
	return float64(max(0, done-first.done)) / max(now-first.at, time.Second).Seconds(), now-first.at >= judgeAfter
}

// measureCopy counts the entries that must be fetched after the files as well.
func (g *Group) measureCopy(c copyState) Progress {
	rate, sure := g.speed(Copying, c.fetched)
	var writes float64
	if !g.log.exists() || g.outrunAt > g.log.commit { // otherwise Raft brings them meanwhile
		for _, p := range g.core.peers {
			if r := g.recentReport(p.name); r != nil {
				writes = max(writes, float64(r.writeRate))
			}
		}
	}
	p := Progress{Stage: Copying, Source: c.source, Copied: c.copied, Size: c.size, Rate: int64(rate), Stalled: sure && rate <= writes}
	p.Left = timeLeft(float64(c.size-c.copied)+writes*g.ageOf(c.stamp).Seconds(), rate-writes)
	return p
}

func (g *Group) measureReplay() Progress {
	msPerSecond, sure := g.speed(Replaying, g.safeTime)
	behind, gain := g.ageOf(g.safeTime), msPerSecond/1000-1
	return Progress{Stage: Replaying, Source: g.source, Behind: behind, Left: timeLeft(behind.Seconds(), gain), Stalled: sure && gain <= 0}
}

func (g *Group) ageOf(stamp int64) time.Duration {
	if stamp == 0 || !g.clock.set() { // 0 is a snapshot of a shard's first state, or of a recovered one, which tells nothing of its age
		return 0
	}
	return time.Duration(max(0, g.Now()-stamp)/1000) * time.Second
}

// timeLeft returns how long it takes to close a gap at so much a second, or 0 if it never closes.
func timeLeft(gap, perSecond float64) time.Duration {
	if perSecond <= 0 {
		return 0
	}
	return time.Duration(min(gap/perSecond, 1e9)+1) * time.Second
}
