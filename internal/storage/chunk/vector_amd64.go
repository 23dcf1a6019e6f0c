//go:build !purego

package chunk

import "golang.org/x/sys/cpu"

// Each function here does what its portable twin does, eight or four items at once where the
// processor can. The vector code reads past what it needs, so it also takes a chunk with slack.

var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI &&
	cpu.X86.HasAVX512VBMI2 && cpu.X86.HasAVX512VPOPCNTDQ && cpu.X86.HasAVX512GFNI && cpu.X86.HasBMI2

func (r *run) slack() int      { return cap(r.values.planes) - len(r.values.planes) }
func (r *run) useAVX512() bool { return hasAVX512 && r.slack() >= Slack }

func (r *run) locate(w *sweep) {
	// The vector code multiplies by 32 bits of the interval, and takes two latenesses from one load.
	if r.useAVX512() && r.interval < 1<<28 {
		locateAVX512(r, w)
	} else {
		r.locatePortable(w)
	}
}

func (r *run) fetch(slots []int64, vs []float64) {
	switch n := len(slots); {
	case n > 0 && r.useAVX512():
		fetchAVX512(r, &slots[0], &vs[:n][0], n)
	case n >= 4 && cpu.X86.HasAVX2 && r.slack() >= Slack/2:
		done := n &^ 3
		fetchAVX2(r, &slots[0], &vs[:n][0], done)
		r.fetchPortable(slots[done:], vs[done:])
	default:
		r.fetchPortable(slots, vs)
	}
}

const (
	// slotsPerFetch is how many slots are decoded in the time that it takes to fetch one.
	slotsPerFetch = 6
	// pickReach is how many values pickAVX512 loads at once.
	pickReach = 32
)

// fetch decodes a stretch of r and picks from that, if the edges in it are close together.
func (k *Seeker) fetch(r *run) {
	starts, ends := k.first.slots, k.last.slots
	from, to := int64(maxSlots), int64(0)
	for _, slots := range [...][]int64{starts, ends} {
		if len(slots) > 0 {
			from, to = min(from, slots[0]), max(to, slots[len(slots)-1]+1)
		}
	}
	n := int(to - from)
	if n <= 0 || n > slotsPerFetch*(len(starts)+len(ends)) || !r.useAVX512() {
		k.fetchEach(r)
		return
	}
	k.vs = resize(k.vs, n+pickReach)
	r.readValues(int(from), k.vs[:n])
	for _, s := range [...]*edges{&k.first, &k.last} {
		if len(s.slots) > 0 {
			pickAVX512(&k.vs[0], from, &s.slots[0], &s.values()[0], len(s.slots))
		}
	}
}

func (r *run) readTimes(from int, out []int64) {
	if r.useAVX512() {
		readTimesAVX512(r, from, &out[0], len(out))
	} else {
		r.readTimesPortable(from, out)
	}
}

func (r *run) readValues(from int, out []float64) {
	if r.useAVX512() {
		readValuesAVX512(r, from, &out[0], len(out))
	} else {
		r.readValuesPortable(from, out)
	}
}

//go:noescape
func locateAVX512(r *run, w *sweep)

//go:noescape
func fetchAVX512(r *run, slots *int64, vs *float64, n int)

// fetchAVX2 overwrites the slots.
//
//go:noescape
func fetchAVX2(r *run, slots *int64, vs *float64, n int)

// pickAVX512 sets vs[i] to decoded[slots[i]-from]. The slots ascend.
//
//go:noescape
func pickAVX512(decoded *float64, from int64, slots *int64, vs *float64, n int)

//go:noescape
func readTimesAVX512(r *run, from int, out *int64, n int)

//go:noescape
func readValuesAVX512(r *run, from int, out *float64, n int)

// prefetch asks for b to be brought into the cache, and does not wait.
//
//go:noescape
func prefetch(b []byte)
