package scan

import (
	"context"
	"errors"

	"github.com/fanoutdb/fanout/internal/promql/cardinality"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

var errCensusFull = errors.New("the census has no room for more values")

// addCensus adds the record of one shard's values of a label.
func addCensus(ctx context.Context, search *samples.Search, name string, shard int, out *partial.Partial) error {
	var values cardinality.CensusWriter
	err := search.LabelValues(ctx, name, func(value string) error {
		if !values.Add(value) {
			return errCensusFull
		}
		return nil
	})
	if err != nil && !errors.Is(err, errCensusFull) {
		return err
	}
	return out.AddRecord(values.Record(shard))
}
