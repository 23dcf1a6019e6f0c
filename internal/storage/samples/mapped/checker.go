package mapped

import "encoding/binary"

// A Checker verifies the very bytes of a file that pass through it, once and in order. It keeps 1/256 of them.
type Checker struct {
	name    string
	size    int64
	written int64
	sum     uint32 // of the bytes before end
	end     []byte // the last of the file, which have all of its trailer
}

// NewChecker takes the name and the size of a file, which must not be 0.
func NewChecker(name string, size int64) *Checker { return &Checker{name: name, size: size} }

// Write refuses the last bytes of a file that is damaged.
func (c *Checker) Write(b []byte) (int, error) {
	mostTrailer := mostListBytes + 4*(c.size/sectorSize+1) + footerSize
	n := min(max(c.size-mostTrailer-c.written, 0), int64(len(b)))
	c.sum, c.end = extendSum(c.sum, b[:n]), append(c.end, b[n:]...)
	if c.written += int64(len(b)); c.written > c.size || c.written == c.size && !c.sound() {
		return 0, &CorruptError{c.name, "its copy fails its checksum"}
	}
	return len(b), nil
}

func (c *Checker) sound() bool {
	lastSum := len(c.end) - footerSize - 4 // which is that of the whole body
	if lastSum < 0 {
		return false
	}
	footer := c.end[lastSum+4:]
	body := binary.LittleEndian.Uint64(footer) - uint64(c.size-int64(len(c.end))) // the part of it that is in end
	return body <= uint64(lastSum) &&
		trailerChecksum(c.end[body:len(c.end)-4]) == binary.LittleEndian.Uint32(footer[8:]) &&
		extendSum(c.sum, c.end[:body])^Salt(c.name) == binary.LittleEndian.Uint32(c.end[lastSum:])
}
