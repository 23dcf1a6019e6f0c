package chunk

// A picker reads the values in some slots of a strip: those of one side of all windows, or of both.
type picker struct {
	sides  [2]wanted
	count  int // of sides
	reach  int // bounds the distance from the first to the last of stripLanes wanted slots
	octets int // bounds the octets that any eight wanted slots lie in
	every  int // if it is not 0, the lists of slots are its multiples

	// These are scratch.
	offsets []int32
	decoded []float64
	slots   []int64
	frames  frames
}

// wanted are some ascending slots of a strip, each less shift, and room for their values.
// Beyond its end the list has stripLanes more slots, none of which is below its last.
type wanted struct {
	slots    []int32
	shift    int
	vs       []float64
	from, to int // those in the piece at hand
}

func (k *picker) size() int {
	return 4*cap(k.offsets) + 8*(cap(k.decoded)+cap(k.slots)+cap(k.sides[0].vs)+cap(k.sides[1].vs))
}

// want sets a side, forgets those after it, and returns where its values will be.
func (k *picker) want(side int, slots []int32, shift int) []float64 {
	w := &k.sides[side]
	w.slots, w.shift, w.vs, w.to = slots, shift, resize(w.vs, len(slots)+stripLanes)[:len(slots)], 0
	k.count = side + 1
	return w.vs
}

// pickAll gives each wanted slot its value, or anything if it is a hole. They are about a step apart.
func (k *picker) pickAll(p *strip, step int64) {
	sides, perSlot := k.sides[:k.count], float64(p.interval)/float64(step)
	apart := func(steps int) int {
		if k.every > 0 {
			return steps * k.every
		}
		return int((int64(steps)*step + p.spread + p.interval - 1) / p.interval)
	}
	k.reach, k.octets = apart(stripLanes-1), (apart(lanes-1)+lanes-1)/lanes+1
	for i := range p.pieces {
		c := &p.pieces[i]
		first, last, n := maxSlots, 0, 0 // of the run's slots that are wanted
		for j := range sides {
			w := &sides[j]
			shift := w.shift - c.shift
			for w.from = w.to; w.from < len(w.slots) && int(w.slots[w.from])+shift < c.from; {
				w.from++
			}
			w.to = countBelow(w.slots, c.to-shift, w.from+int(float64(c.to-c.from)*perSlot))
			if w.from < w.to {
				first, last, n = min(first, int(w.slots[w.from])+shift), max(last, int(w.slots[w.to-1])+shift), n+w.to-w.from
			}
		}
		if n > 0 {
			k.pick(c, first, last, n)
		}
	}
	for j := range sides {
		sides[j].pickLoose(p.loose, k.every)
	}
}

// countBelow counts the slots below a limit, starting from a guess.
func countBelow(slots []int32, limit, guess int) int {
	n := min(guess, len(slots))
	for n < len(slots) && int(slots[n]) < limit {
		n++
	}
	for n > 0 && int(slots[n-1]) >= limit {
		n--
	}
	return n
}

// pickLoose serves the slots that no run has. A hole gets the value of the next sample.
func (w *wanted) pickLoose(loose []loosePiece, every int) {
	i, slots, out := w.to, w.slots, w.vs[:len(w.slots)]
	for j := range loose {
		c := &loose[j]
		shift := w.shift - c.slot
		if every == 1 && uint(i+shift) < uint(len(c.vs)) {
			i += copy(out[i:], c.vs[i+shift:])
		}
		for ; i < len(slots) && int(slots[i])+shift < len(c.vs); i++ {
			out[i] = c.vs[max(int(slots[i])+shift, 0)]
		}
	}
}

// pickPortable serves the n wanted slots of a piece, which lie from the first to the last of its run's slots.
func (k *picker) pickPortable(c *piece, first, last, n int) {
	if k.wantsAll() || c.quickerToDecode(last-first, n, 3) {
		k.decodeAndPick(c, first, last)
		return
	}
	for j := range k.count {
		w := &k.sides[j]
		c.fetchPortable(k.slotsIn(c, w), w.vs[w.from:w.to])
	}
}

// wantsAll reports whether there is one side, which wants every slot.
func (k *picker) wantsAll() bool { return k.every == 1 && k.count == 1 }

func (k *picker) decodeAndPick(c *piece, first, last int) {
	if w := &k.sides[0]; k.wantsAll() {
		c.readValues(first, w.vs[w.from:w.to])
		return
	}
	k.decoded = resize(k.decoded, last+1-first)
	c.readValues(first, k.decoded)
	for j := range k.count {
		w := &k.sides[j]
		vs, decoded, shift := w.vs[w.from:w.to], k.decoded, w.shift-c.shift-first
		for i, slot := range w.slots[w.from:][:len(vs)] {
			vs[i] = decoded[int(slot)+shift]
		}
	}
}

// slotsIn returns the wanted slots of a piece as slots of its run. The last is repeated beyond the list, to fill a vector.
func (k *picker) slotsIn(c *piece, w *wanted) []int64 {
	k.slots = resize(k.slots, w.to-w.from+lanes)
	slots, shift, slot := k.slots[:w.to-w.from], int64(w.shift-c.shift), int64(0)
	for i, narrow := range w.slots[w.from:][:len(slots)] {
		slot = int64(narrow) + shift
		slots[i] = slot
	}
	for i := range lanes {
		k.slots[len(slots)+i] = slot
	}
	return slots
}
