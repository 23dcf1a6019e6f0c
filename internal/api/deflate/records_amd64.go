package deflate

import "golang.org/x/sys/cpu"

var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VBMI && cpu.X86.HasBMI1 && cpu.X86.HasBMI2

// putUsualRecords is putRecords, up to the first record that is not a match and at most 32 narrow bytes. It returns how many it has added.
func (z *Writer) putUsualRecords(text []byte, bounds []int32) int {
	if !hasAVX512 {
		return 0
	}
	_ = text[bounds[len(bounds)-1]+Overread-1]
	return putRecordsAVX512(&z.cursor, &z.out, &text[0], bounds)
}

//go:noescape
func putRecordsAVX512(c *cursor, out *buffer, text *byte, bounds []int32) int
