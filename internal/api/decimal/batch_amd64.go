package decimal

import "golang.org/x/sys/cpu"

var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512CD

// Fill replaces the batch's values by up to BatchLen others.
func (b *Batch) Fill(values []float64) {
	if hasAVX512 && len(values) > 0 {
		fillAVX512(b, &values[0], 1<<len(values)-1)
	}
}

// fillAVX512 has a bit of present for each value.
//
//go:noescape
func fillAVX512(b *Batch, values *float64, present uint64)
