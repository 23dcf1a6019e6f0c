//go:build !purego

package kernel

import (
	"golang.org/x/sys/cpu"

	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

// fill is fillPortable, eight or four windows at once where the processor can. It may overwrite some after the one that it stops at.
func (r *pairedRates) fill(from int, out []float64) int {
	switch whole := from + (len(out)-from)&^3; {
	case hasAVX512 && from < len(out):
		return fillRatesAVX512(r, sideOf(r.first), sideOf(r.last), &out[0], from, len(out))
	case hasAVX2 && cpu.X86.HasFMA && from < whole:
		if from = fillRatesAVX2(r, sideOf(r.first), sideOf(r.last), &out[0], from, whole); from < whole {
			return from
		}
	}
	return r.fillPortable(from, out)
}

func lastChanges(kind int64, p *chunk.Pairs, out []float64) {
	over, done := 0.0, 0
	if p.Even {
		over = seconds(int64(p.First.Ages[0] - p.Last.Ages[0]))
	}
	switch {
	case kind != counter|perSecond:
	case hasAVX512 && len(out) >= 8:
		done = len(out) &^ 7
		lastRatesAVX512(over, sideOf(&p.First), sideOf(&p.Last), &out[0], done)
	case hasAVX2 && len(out) >= 4:
		done = len(out) &^ 3
		lastRatesAVX2(over, sideOf(&p.First), sideOf(&p.Last), &out[0], done)
	}
	lastChangesPortable(kind, p, done, out)
}

// A side is the lists of a chunk.Side.
type side struct {
	v           *float64
	ages, slots *int32
}

func sideOf(s *chunk.Side) side { return side{&s.V[0], &s.Ages[0], &s.Slots[0]} }

//go:noescape
func fillRatesAVX512(r *pairedRates, first, last side, out *float64, from, n int) (done int)

// fillRatesAVX2 takes a multiple of four windows.
//
//go:noescape
func fillRatesAVX2(r *pairedRates, first, last side, out *float64, from, n int) (done int)

// lastRatesAVX512 is irate, for whole vectors of windows. It takes the seconds between their samples, or 0 if those differ.
//
//go:noescape
func lastRatesAVX512(over float64, first, last side, out *float64, n int)

//go:noescape
func lastRatesAVX2(over float64, first, last side, out *float64, n int)
