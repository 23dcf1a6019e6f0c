package chunk

// This file finds the first and the last sample of each window of a Rises.

// findEdges sets all times. It takes from each change the rise to the window's first sample.
func (r *Rises) findEdges() {
	first, last := &r.parts[0], &r.parts[len(r.parts)-1]
	r.After = first.columns[behinds].base
	if r.Before = r.lead - r.After; r.Before <= 0 {
		r.Before = r.lead + first.columns[aheads].base
	}
	for i := range r.parts {
		p, end := &r.parts[i], last.through+1 // of the boundaries that have p's samples behind them
		if w := r.starting(p.from, p.through); w.From < w.To {
			r.findFirsts(p, w)
		}
		if p != last {
			next := &r.parts[i+1]
			if end = next.from; end > p.through {
				r.findFirstBetween(p, next)
			}
		}
		if w := r.starting(p.from-r.cells, end-r.cells); w.From < w.To {
			r.addTimes(r.Afters, w, &p.columns[behinds], r.cells-p.shift, 1, -r.After)
		}
	}

	width := int64(r.cells)*CellMillis + r.lead
	for i := range r.starting(0, first.from).To {
		r.setBefore(i, min(first.firstTime()-r.time(i*r.every)+r.lead, width))
	}
	for i := r.stepsBefore(last.through + 1 - r.cells); i < len(r.Changes); i++ {
		after := width
		if i*r.every < last.through {
			after = r.time(i*r.every+r.cells) - last.lastTime()
		}
		r.Afters[i], r.Odd = int32(after-r.After), append(r.Odd, int32(i))
	}
}

func (r *Rises) setBefore(window int, before int64) {
	if r.Befores[window] = int32(before - r.Before); before != r.Before {
		r.Odd = append(r.Odd, int32(window))
	}
}

func (r *Rises) markUneven(w Range) {
	if u := r.Uneven; u.From < u.To {
		w = Range{min(u.From, w.From), max(u.To, w.To)}
	}
	r.Uneven = w
}

// addTimes adds to some windows' times an offset, and an item of a column times a sign. Window i has item i*every+shift.
func (r *Rises) addTimes(times []int32, w Range, column *patched, shift int, sign int32, offset int64) {
	from, base := w.From*r.every+shift, sign*int32(column.base)+int32(offset)
	switch {
	case column.width != 0 || base != 0:
		items := column.items()
		items.addEvery(times[w.From:w.To], from, r.every, base, sign)
		column.addPatches(times[w.From:w.To], from, r.every, sign)
		r.markUneven(w)
	case column.patches != 0:
		r.Odd = column.addAndListPatches(times[:w.To], w.From, from, r.every, sign, r.Odd)
	}
}

// findFirsts is for windows that start at boundaries with samples of a part on both sides.
func (r *Rises) findFirsts(p *part, w Range) {
	behind, ahead := &p.columns[behinds], &p.columns[aheads]
	bridged := behind.base >= r.lead
	switch {
	case bridged:
		r.addTimes(r.Befores, w, ahead, -p.shift, 1, r.lead-r.Before)
		r.addBridges(r.Changes, p, w, -1)
	case behind.base+int64(lowBits[behind.width]) < r.lead:
		r.addTimes(r.Befores, w, behind, -p.shift, -1, r.lead-r.Before)
	default:
		r.chooseFirsts(p, w)
		return
	}
	// A patch may put the sample behind a boundary on the other side of the lead.
	for patch := 0; r.lead > 0 && patch < behind.patchCount(); patch++ {
		age := behind.base + behind.excess(patch)
		if age >= r.lead == bridged {
			continue
		}
		at := behind.place(patch)
		switch i := r.stepsBefore(at + p.shift); {
		case i*r.every != at+p.shift || i < w.From || i >= w.To:
		case bridged:
			r.setBefore(i, r.lead-age)
			r.Changes[i] += p.bridge(at)
		default:
			r.setBefore(i, r.lead+ahead.at(at))
			r.Changes[i] -= p.bridge(at)
		}
	}
}

// bridge returns the rise across one of the table's boundaries.
func (h *tableHeader) bridge(boundary int) int32 {
	rise := h.columns[bridges].at(boundary)
	for _, d := range h.drops() {
		if int(d.bridged) <= boundary && boundary < int(d.cell) {
			rise += int64(d.from)
		}
	}
	return int32(rise)
}

// addBridges adds that rise for the start of each of some windows, times a sign.
func (r *Rises) addBridges(list []int32, p *part, w Range, sign int32) {
	p.columns[bridges].addEvery(list[w.From:w.To], w.From*r.every-p.shift, r.every, sign)
	for _, d := range p.drops() {
		if d.bridged < d.cell {
			addTo(list, r.starting(p.shift+int(d.bridged), p.shift+int(d.cell)), sign*int32(int64(d.from)))
		}
	}
}

// chooseFirsts has each window begin with the sample behind its boundary if the lead takes that in, and else with the one ahead.
func (r *Rises) chooseFirsts(p *part, w Range) {
	r.bridges, r.behinds = roomy32(r.bridges, w.To), roomy32(r.behinds, w.To)
	behind := r.behinds[w.From:]
	befores, changes, across := r.Befores[w.From:][:len(behind)], r.Changes[w.From:][:len(behind)], r.bridges[w.From:][:len(behind)]
	clear(behind)
	clear(across)
	p.columns[behinds].addEvery(behind, w.From*r.every-p.shift, r.every, 1)
	p.columns[aheads].addEvery(befores, w.From*r.every-p.shift, r.every, 1)
	r.addBridges(r.bridges, p, w, 1)
	lead, usual := int32(r.lead), int32(r.Before)
	for i, age := range behind {
		ahead := (lead - 1 - age) >> 31 // no branch: it would be taken at random where scrapes keep to no grid
		befores[i], changes[i] = lead-usual-age+(befores[i]+age)&ahead, changes[i]-across[i]&ahead
	}
	r.markUneven(w)
}

// findFirstBetween is for the boundary that has the last sample of one part behind it, and the first of the next ahead.
func (r *Rises) findFirstBetween(p, next *part) {
	i, boundary := r.stepsBefore(p.through), r.time(p.through)
	switch {
	case i*r.every != p.through || i >= len(r.Changes):
	case boundary-p.lastTime() < r.lead:
		r.setBefore(i, r.lead+p.lastTime()-boundary)
	default:
		r.setBefore(i, r.lead+next.firstTime()-boundary)
		r.Changes[i] -= int32(next.jump)
	}
}
