//go:build !purego

package chunk

// An octet is eight slots of a frame, whose differences are one byte of each plane. Where only some slots are wanted, AVX2 adds up
// whole octets, and then counts the bits before each wanted slot in its own. That takes a third of the time of decoding all.

const (
	// A layer is four planes, so that an octet's bytes of it are one item of 32 bits.
	layerPlanes = 4
	mostLayers  = maxOffsetPlanes / layerPlanes
	// octetReach is how many octets the vector code picks eight slots from.
	octetReach = 2 * lanes
)

// pickByOctets is pickOffsets for a column that is not signed.
func (k *picker) pickByOctets(c *piece, first, last int) bool {
	frame, frames := first>>frameShift, last>>frameShift-first>>frameShift+1
	room := frames*lanes + octetReach // for the octets' first offsets, and then for each layer of their bits
	k.offsets = resize(k.offsets, (1+mostLayers)*room)
	layers := 1
	for layer := 0; layer < layers; layer++ {
		planes := readOctetsAVX2(&c.run, frame, frames, layerPlanes*layer, &k.offsets[0], &k.offsets[(1+layer)*room])
		if layers = max((planes+layerPlanes-1)/layerPlanes, 1); layers > mostLayers {
			return false
		}
	}
	for j := range k.count {
		if w := &k.sides[j]; w.from < w.to {
			pickOctetsAVX2(&c.run, &k.offsets[0], room, layers, w.shift-c.shift-frame<<frameShift, &w.slots[w.from], &w.vs[w.from], w.to-w.from, k.octets)
		}
	}
	return true
}

// readOctetsAVX2 lists the bits of the layer that begins at a plane, and adds their share to the offsets. From plane 0 it sets those.
// It returns the most planes of any frame.
//
//go:noescape
func readOctetsAVX2(r *run, frame, frames, plane int, offsets, bits *int32) (planes int)

// pickOctetsAVX2 sets vs[i] to the value of slots[i]+shift. Any eight slots lie in so many octets, at most octetReach.
//
//go:noescape
func pickOctetsAVX2(r *run, offsets *int32, room, layers, shift int, slots *int32, vs *float64, n, octets int)
