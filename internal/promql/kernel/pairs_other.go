//go:build !amd64 || purego

package kernel

import "github.com/fanoutdb/fanout/internal/storage/chunk"

func (r *pairedRates) fill(from int, out []float64) int { return r.fillPortable(from, out) }

func lastChanges(kind int64, p *chunk.Pairs, out []float64) { lastChangesPortable(kind, p, 0, out) }
