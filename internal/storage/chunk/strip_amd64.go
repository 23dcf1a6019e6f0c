//go:build !purego

package chunk

import (
	"unsafe"

	"golang.org/x/sys/cpu"
)

// Each function here does what its portable twin does, with 32 bits to an item where the processor has vectors.

func (p *strip) readLateOf(c *piece, r ramp, out []int32) {
	switch {
	case !c.useAVX512():
		c.readLatePortable(r, out)
	case c.flags&allLate != 0:
		unpackNarrowAVX512(&c.late, c.from, r.start, r.step, &out[0], len(out))
	case c.flags&someLate != 0:
		// Counting the items of a part of the run would take longer than unpacking too many.
		from := c.lateBefore(c.from)
		n := min(len(out), 8*(len(c.late.bytes)-len(c.values.anchors.bytes))/int(c.late.width)-from)
		p.lateItems = resize(p.lateItems, n+2*stripLanes)
		unpackNarrowAVX512(&c.late, from, 0, 0, &p.lateItems[0], n)
		expandAVX512(&c.lateSlots[c.from>>3], c.from&7, &p.lateItems[0], r.start, r.step, &out[0], len(out))
	default:
		unpackNarrowAVX512(&packed{bytes: c.values.anchors.bytes}, 0, r.start, r.step, &out[0], len(out)) // items of no bits
	}
}

func (r ramp) fill(out []int32) {
	if cpu.X86.HasAVX2 && len(out) > 0 {
		fillRampAVX2(&out[:(len(out)+lanes-1)&^(lanes-1)][0], len(out), r.start, r.step)
	} else {
		r.fillPortable(out)
	}
}

func (p *strip) locate(x, step int64, after int, s *Side) {
	switch c := &p.pieces[0]; {
	case c.useAVX512():
		locateStripAVX512(p, x, step, stripLanes*step/p.interval, after, &s.Slots[0], &s.Ages[0], len(s.Ages))
	case c.useAVX2():
		locateStripAVX2(p, x, step, lanes*step/p.interval, after, &s.Slots[0], &s.Ages[0], len(s.Ages))
	default:
		p.locatePortable(x, step, after, s)
	}
}

const (
	// A run's integers, less its base, fit in 32 bits if its anchors and its frames' differences are no wider than these.
	maxOffsetAnchor = 30
	maxOffsetPlanes = 24
	// offsetsPerFetch is how many of those are decoded in the time that it takes to fetch one value.
	offsetsPerFetch     = 28
	offsetsPerFetchAVX2 = 16
)

// hasOffsets reports whether the vector code may try to read r's integers as such offsets.
func (r *run) hasOffsets() bool {
	return cpu.X86.HasBMI2 && r.divisor != 0 && r.values.anchors.width <= maxOffsetAnchor && uint64(r.values.base+1<<52) < 1<<53
}

func (k *picker) pick(c *piece, first, last, n int) {
	switch span := last - first; {
	case !c.useAVX2():
		k.pickPortable(c, first, last, n)
	case !c.useAVX512():
		k.pickAVX2(c, first, last, n)
	case span < offsetsPerFetch*n && k.pickOffsets(c, first, last, n):
	case k.wantsAll():
		k.decodeAndPick(c, first, last)
	case span < slotsPerFetch*n:
		k.decoded = resize(k.decoded, span+1+pickReach)
		readValuesAVX512(&c.run, first, &k.decoded[0], span+1)
		for j := range k.count {
			if w := &k.sides[j]; w.from < w.to {
				pickAVX512(&k.decoded[0], first, k.widen(c, w), &w.vs[w.from], w.to-w.from)
			}
		}
	default:
		k.frames.unpack(&c.values, first, last, c.values.base)
		for j := range k.count {
			if w := &k.sides[j]; w.from < w.to {
				fetchAVX512(&c.run, &k.frames, k.widen(c, w), &w.vs[w.from], w.to-w.from)
			}
		}
	}
}

func (k *picker) pickAVX2(c *piece, first, last, n int) {
	switch span := last - first; {
	case span < offsetsPerFetchAVX2*n && k.pickOffsets(c, first, last, n):
	case k.wantsAll() || c.quickerToDecode(span, n, 1):
		k.decodeAndPick(c, first, last)
	default:
		k.frames.unpack(&c.values, first, last, c.values.base)
		for j := range k.count {
			if w := &k.sides[j]; w.from < w.to {
				fetchAVX2(&c.run, &k.frames, k.widen(c, w), &w.vs[w.from], (w.to-w.from+3)&^3)
			}
		}
	}
}

// widen is slotsIn.
func (k *picker) widen(c *piece, w *wanted) *int64 {
	k.slots = resize(k.slots, w.to-w.from+lanes)
	widenAVX2(&w.slots[w.from], w.shift-c.shift, &k.slots[0], w.to-w.from)
	return &k.slots[0]
}

// pickOffsets decodes whole frames, as offsets of 32 bits from the run's base, and picks from those. It reports whether they fitted.
func (k *picker) pickOffsets(c *piece, first, last, n int) bool {
	if !c.hasOffsets() {
		return false
	}
	wide := c.useAVX512()
	if !wide && c.values.signed == 0 && k.octets <= octetReach && 4*n < 3*(last|(frameLen-1)-first&^(frameLen-1)) {
		return k.pickByOctets(c, first, last)
	}
	frame, frames := first>>frameShift, last>>frameShift-first>>frameShift+1
	k.offsets = resize(k.offsets, frames*frameLen+permuteReach+stripLanes)
	aligned := k.offsets[-uintptr(unsafe.Pointer(&k.offsets[0]))%64/4:]
	offsets := &aligned[0]
	if wide && k.every > 0 && k.every%4 == 0 && frames > 2 {
		return k.pickQuads(c, first, last, aligned)
	}
	if wide && !readOffsetsAVX512(&c.run, frame, offsets, frames) || !wide && !readOffsetsAVX2(&c.run, frame, offsets, frames) {
		return false
	}
	for j := range k.count {
		w := &k.sides[j]
		switch shift := w.shift - c.shift - frame<<frameShift; {
		case w.from == w.to:
		case wide:
			k.pickSide(c, w, aligned, shift, 0)
		default:
			k.pickSideAVX2(c, w, offsets, shift)
		}
	}
	return true
}

// pickSideAVX2 is pickSide without thinning.
func (k *picker) pickSideAVX2(c *piece, w *wanted, offsets *int32, shift int) {
	if every := k.every; every == 1 || every == 2 {
		pickDenseAVX2(&c.run, (*int32)(unsafe.Add(unsafe.Pointer(offsets), 4*(w.from*every+shift))), every, &w.vs[w.from], w.to-w.from)
	} else {
		pickOffsetsAVX2(&c.run, offsets, shift, &w.slots[w.from], &w.vs[w.from], w.to-w.from)
	}
}

// pickQuads is pickOffsets where each side wants at most one slot of each four, and always the same. It decodes only those.
func (k *picker) pickQuads(c *piece, first, last int, offsets []int32) bool {
	const perFrame = frameLen / 4
	frame, frames := first>>frameShift, last>>frameShift-first>>frameShift+1
	one, other := k.sides[0].shift-c.shift, k.sides[k.count-1].shift-c.shift
	k.frames.unpack(&c.values, first, last, 0)
	if !readQuadsAVX512(&c.run, &k.frames, frame, frames, &offsets[0], &offsets[(k.count-1)*frames*perFrame], one&3, other&3) {
		return false
	}
	for j := range k.count {
		if w := &k.sides[j]; w.from < w.to {
			k.pickSide(c, w, offsets[j*frames*perFrame:], (w.shift-c.shift)>>2-frame*perFrame, 2)
		}
	}
	return true
}

// pickSide gives each wanted slot the value of offsets[slot>>thinning+shift].
func (k *picker) pickSide(c *piece, w *wanted, offsets []int32, shift, thinning int) {
	if every := k.every >> thinning; every == 1 || every == 2 {
		pickDenseAVX512(&c.run, &offsets[w.from*every+shift], every, &w.vs[w.from], w.to-w.from)
	} else {
		pickOffsetsAVX512(&c.run, &offsets[0], shift, k.reach>>thinning, &w.slots[w.from], &w.vs[w.from], w.to-w.from, thinning)
	}
}

// pickDenseAVX512 takes all offsets, or every second.
//
//go:noescape
func pickDenseAVX512(r *run, offsets *int32, every int, vs *float64, n int)

// readQuadsAVX512 is readOffsetsAVX512 for the items 4i+phase alone, and likewise for another phase.
//
//go:noescape
func readQuadsAVX512(r *run, f *frames, frame, frames int, out, otherOut *int32, phase, otherPhase int) (ok bool)

// readOffsetsAVX512 fills out with the integers of some frames, less the base. It fails at a frame of over maxOffsetPlanes.
//
//go:noescape
func readOffsetsAVX512(r *run, frame int, out *int32, frames int) (ok bool)

//go:noescape
func readOffsetsAVX2(r *run, frame int, out *int32, frames int) (ok bool)

// pickOffsetsAVX512 sets vs[i] to the value of offsets[slots[i]>>thinning+shift]. See picker.reach.
//
//go:noescape
func pickOffsetsAVX512(r *run, offsets *int32, shift, reach int, slots *int32, vs *float64, n, thinning int)

//go:noescape
func pickOffsetsAVX2(r *run, offsets *int32, shift int, slots *int32, vs *float64, n int)

//go:noescape
func pickDenseAVX2(r *run, offsets *int32, every int, vs *float64, n int)

//go:noescape
func fillRampAVX2(out *int32, n int, start, step int32)

//go:noescape
func widenAVX2(slots *int32, shift int, out *int64, n int)

// unpackNarrowAVX512 fills out with a ramp, plus the items of p from one on.
//
//go:noescape
func unpackNarrowAVX512(p *packed, from int, start, step int32, out *int32, n int)

// expandAVX512 fills out with a ramp, plus the next of some items wherever a bit is set. It skips so many bits.
//
//go:noescape
func expandAVX512(bits *byte, skip int, items *int32, start, step int32, out *int32, n int)

// locateStripAVX512 also takes the whole slots in stripLanes steps.
//
//go:noescape
func locateStripAVX512(p *strip, x, step, whole int64, after int, slots, ages *int32, n int)

// locateStripAVX2 takes those in eight.
//
//go:noescape
func locateStripAVX2(p *strip, x, step, whole int64, after int, slots, ages *int32, n int)
