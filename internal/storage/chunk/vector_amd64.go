//go:build !purego

package chunk

import (
	"math/bits"

	"golang.org/x/sys/cpu"
)

// Each function here does what its portable twin does, eight or four items at once where the
// processor can. The vector code reads past what it needs, so it also takes a chunk with slack.

var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI &&
	cpu.X86.HasAVX512VBMI2 && cpu.X86.HasAVX512VPOPCNTDQ && cpu.X86.HasAVX512GFNI && cpu.X86.HasAVX512VNNI && cpu.X86.HasBMI2

func (r *run) useAVX512() bool { return hasAVX512 && r.slack() >= Slack }
func (r *run) useAVX2() bool   { return cpu.X86.HasAVX2 && r.slack() >= Slack/2 }

func (r *run) locate(w *sweep) {
	switch {
	case r.useAVX512():
		if locateAVX512(r, w); r.flags&someLate != 0 {
			r.addMarkedLate(w)
		}
	case r.useAVX2() && r.flags&allLate == 0:
		if locateAVX2(r, w); r.flags&someLate != 0 {
			r.addSomeLate(w)
		}
	default:
		r.locatePortable(w)
	}
}

// addMarkedLate makes real the due times that locateAVX512 has marked.
func (r *run) addMarkedLate(w *sweep) {
	for word, lates := range w.lates[:len(w.doubts)] {
		for ; lates != 0; lates &= lates - 1 {
			if i := 64*word + bits.TrailingZeros64(lates); i < len(w.slots) {
				w.ts[i] += int64(r.late.at(r.lateBefore(int(w.slots[i]))))
			}
		}
	}
}

const (
	// slotsPerFetch is how many slots are decoded in the time that it takes to fetch one.
	slotsPerFetch = 5
	// pickReach is how many values pickAVX512 loads at once.
	pickReach = 32
)

// fetch gives the located edges their values. If they are close together, it decodes all that lies
// between them, and picks from that.
func (k *Seeker) fetch(r *run) {
	switch {
	case r.useAVX512():
		k.fetchAVX512(r)
	case !r.useAVX2():
		k.fetchPlain(r)
	case !k.fetchByDecoding(r, 1):
		if from, last, wanted := k.located(); wanted > 0 {
			k.frames.unpack(&r.values, from, last, r.values.base)
			r.fetchAVX2(&k.frames, k.first.sweep.slots, k.first.values())
			r.fetchAVX2(&k.frames, k.last.sweep.slots, k.last.values())
		}
	}
}

func (k *Seeker) fetchAVX512(r *run) {
	sides := [...]*edges{&k.first, &k.last}
	from, last, wanted := maxSlots, 0, 0
	for _, s := range sides {
		if slots := s.sweep.slots; len(slots) > 0 {
			slots = slots[:(len(slots)+lanes-1)&^(lanes-1)]
			from, last, wanted = min(from, int(slots[0])), max(last, int(slots[len(slots)-1])), wanted+len(slots)
		}
	}
	if wanted == 0 {
		return
	}
	dense := last-from < slotsPerFetch*wanted
	if dense {
		k.vs = resize(k.vs, last+1-from+pickReach)
		readValuesAVX512(r, from, &k.vs[0], last+1-from)
	} else {
		k.frames.unpack(&r.values, from, last, r.values.base)
	}
	for _, s := range sides {
		switch slots := s.sweep.slots; {
		case len(slots) == 0:
		case dense:
			pickAVX512(&k.vs[0], from, &slots[0], &s.V[s.done], len(slots))
		default:
			fetchAVX512(r, &k.frames, &slots[0], &s.V[s.done], len(slots))
		}
	}
}

// unpack reads the frames that have the slots from the first to the last, and adds a base to their anchors.
func (fs *frames) unpack(c *column, first, last int, base int64) {
	f, n := first>>frameShift, last>>frameShift-first>>frameShift+1
	c.anchors.unpack(f, base, fs.anchors[f:f+n])
	c.starts.unpack(f, 0, fs.starts[f:f+n+1])
}

// fetchAVX2 takes the frames of the slots.
func (r *run) fetchAVX2(f *frames, slots []int64, vs []float64) {
	if n := len(slots) &^ 3; n > 0 {
		fetchAVX2(r, f, &slots[0], &vs[:n][0], n)
		slots, vs = slots[n:], vs[n:]
	}
	r.fetchPortable(slots, vs)
}

func (r *run) readTimes(from int, out []int64) {
	switch {
	case !r.useAVX512() && r.slack() >= Slack && r.flags&allLate != 0:
		r.late.unpack(from, 0, out)
		for i, t := 0, r.due(from); i < len(out); i, t = i+1, t+r.interval {
			out[i] += t
		}
	case !r.useAVX512():
		r.readTimesPortable(from, out)
	case r.flags&allLate != 0:
		unpackAVX512(&r.late, from, r.origin, r.interval, &out[0], len(out))
	default:
		unpackAVX512(&packed{bytes: r.holes}, from, r.origin, r.interval, &out[0], len(out)) // items of no bits
	}
}

func (r *run) readValues(from int, out []float64) {
	switch {
	case r.useAVX512():
		readValuesAVX512(r, from, &out[0], len(out))
	case r.useAVX2() && r.hasOffsets():
		r.readValuesAVX2(from, out)
	default:
		r.readValuesPortable(from, out)
	}
}

// readValuesAVX2 decodes a few frames at a time, as offsets from the base.
func (r *run) readValuesAVX2(from int, out []float64) {
	const atOnce = 4 * frameLen
	var offsets [atOnce]int32
	for len(out) > 0 {
		skip := from & (frameLen - 1)
		n := min(len(out), atOnce-skip)
		switch whole := n &^ (lanes - 1); {
		case !readOffsetsAVX2(r, from>>frameShift, &offsets[0], frameCount(skip+n)):
			r.readValuesPortable(from, out)
			return
		case whole == 0:
			for i := range n {
				out[i] = toFloat(r.values.base+int64(offsets[skip+i]), r.divisor)
			}
		default: // The last vector overlaps the one before it.
			pickDenseAVX2(r, &offsets[skip], 1, &out[0], whole)
			pickDenseAVX2(r, &offsets[skip+n-lanes], 1, &out[n-lanes], lanes)
		}
		from, out = from+n, out[n:]
	}
}

//go:noescape
func locateAVX512(r *run, w *sweep)

//go:noescape
func locateAVX2(r *run, w *sweep)

//go:noescape
func fetchAVX512(r *run, f *frames, slots *int64, vs *float64, n int)

// fetchAVX2 overwrites the slots.
//
//go:noescape
func fetchAVX2(r *run, f *frames, slots *int64, vs *float64, n int)

// pickAVX512 sets vs[i] to decoded[slots[i]-from]. The slots ascend.
//
//go:noescape
func pickAVX512(decoded *float64, from int, slots *int64, vs *float64, n int)

// unpackAVX512 fills out with base + i*stride + p.at(i), for each i from the given one on.
//
//go:noescape
func unpackAVX512(p *packed, from int, base, stride int64, out *int64, n int)

//go:noescape
func readValuesAVX512(r *run, from int, out *float64, n int)

// prefetch asks for b to be brought into the cache, and does not wait.
//
//go:noescape
func prefetch(b []byte)

//go:noescape
func prefetchEach(list *byte, places []int32, sixteenths int)
