package write

import (
	"errors"
	"slices"
)

// Check fails for a list that a shard cannot apply. It may be nil.
func (r *Relabelled) Check() error {
	if len(r.GetRecords()) != len(r.GetSentAs()) || !slices.IsSorted(r.GetRecords()) ||
		len(r.GetExemplars()) != len(r.GetExemplarsSentAs()) || !slices.IsSorted(r.GetExemplars()) {
		return errors.New("the list of relabelled records is malformed")
	}
	return nil
}
