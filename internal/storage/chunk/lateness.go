package chunk

import "math/bits"

// This file reads how late the slots of a strip are.

// ageEvenly lists a side's Slots and Ages where its windows take every so many slots, from the one that it has listed on.
// It reads the lateness of only those.
func (p *strip) ageEvenly(s *Side, n, every int) {
	first, age := int(s.Slots[0]), s.Ages[0]
	s.Ages, s.Slots = resize(s.Ages, n+stripLanes)[:n], resize(s.Slots, n+stripLanes)[:n]
	ramp{int32(first), int32(every)}.fill(s.Slots)
	before := func(slot int) int { return min(int(uint32(max(slot-first, 0)+every-1)/uint32(every)), n) }
	done := 0
	for i := range p.pieces {
		c := &p.pieces[i]
		from, to := before(c.from+c.shift), before(c.to+c.shift)
		if from == to {
			continue
		}
		slot := first + from*every
		ramp{start: age}.fill(s.Ages[done:from])
		ramp{age - int32(c.due(slot-c.shift)-p.due(slot)), int32(every) * int32(p.interval-c.interval)}.fill(s.Ages[from:to])
		c.addLate(s.Ages[from:to], slot-c.shift, every, -1)
		done = to
	}
	ramp{start: age}.fill(s.Ages[done:])
	for _, c := range p.loose {
		for i, to := before(c.slot), before(c.end()); i < to; i++ {
			slot := first + i*every
			s.Ages[i] -= int32(c.ts[slot-c.slot] - p.due(slot))
		}
	}
}

// addLate adds to each item of a roomy list the lateness of slot from + i*every, times a sign.
func (r *run) addLate(out []int32, from, every int, sign int32) {
	switch {
	case r.flags&allLate != 0 && r.slack() >= Slack:
		r.late.addEvery(out, from, every, 0, sign)
	case r.flags&allLate != 0:
		for i := range out {
			out[i] += sign * int32(r.late.at(from+i*every))
		}
	case r.flags&someLate != 0:
		r.addSomeLateEvery(out, from, every, sign)
	}
}

// multiples[n] has the bits set whose places are multiples of n. The last stands for any greater n too.
var multiples = func() (words [65]uint64) {
	for n := 1; n < len(words); n++ {
		for bit := 0; bit < 64; bit += n {
			words[n] |= 1 << bit
		}
	}
	return words
}()

// addSomeLateEvery is addLate for a run with a few late slots. It looks at 64 at once.
func (r *run) addSomeLateEvery(out []int32, from, every int, sign int32) {
	last, pattern, back := from+(len(out)-1)*every, multiples[min(every, 64)], 64%every
	item, wanted, next := r.lateBefore(from&^63), pattern<<(from&63), from&63%every // next is a word's first wanted slot
	for at := from &^ 63; at <= last; at += 64 {
		late := load(r.lateSlots[at>>3:])
		for hits := late & wanted & lowBits[min(last+1-at, 64)]; hits != 0; hits &= hits - 1 {
			i := uint32(at+bits.TrailingZeros64(hits)-from) / uint32(every)
			out[i] += sign * int32(r.late.at(item+bits.OnesCount64(late&(hits-1)&^hits)))
		}
		next -= back
		next += every & (next >> 63)
		item, wanted = item+bits.OnesCount64(late), pattern<<uint(next)
	}
}

// readLate fills late.
func (p *strip) readLate() {
	p.late = resize(p.late, p.n+2+permuteReach)
	next := 0
	for i := range p.pieces {
		c := &p.pieces[i]
		clear(p.late[next : c.from+c.shift])
		next = c.to + c.shift
		p.readLateOf(c, ramp{int32(c.due(c.from) - p.due(c.from+c.shift)), int32(c.interval - p.interval)}, p.late[c.from+c.shift:next])
	}
	clear(p.late[next : p.n+1])
	for _, c := range p.loose {
		for i, t := range c.ts {
			p.late[c.slot+i] = int32(t - p.due(c.slot+i))
		}
	}
}

// A ramp is the integers start, start+step, and so on.
type ramp struct{ start, step int32 }

// fillPortable takes a roomy list.
func (r ramp) fillPortable(out []int32) {
	for rest, x := out[:(len(out)+3)&^3], r.start; len(rest) >= 4; rest, x = rest[4:], x+4*r.step {
		rest[0], rest[1], rest[2], rest[3] = x, x+r.step, x+2*r.step, x+3*r.step
	}
}

// readLatePortable fills a roomy list with a ramp, plus the lateness of each of c's slots in its run.
func (c *piece) readLatePortable(r ramp, out []int32) {
	if r.fill(out); c.flags&someLate != 0 {
		delaySome(&c.run, c.from, out)
	} else {
		c.addLate(out, c.from, 1, 1)
	}
}
