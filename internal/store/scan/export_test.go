package scan

import (
	"context"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// The tests that need a whole cluster are outside the package, since querytest imports it.

// AddJobs gives s more partials to merge, as if so many morsels had run at once.
func (s *Scan) AddJobs(n int) error {
	for range n {
		j, err := s.newJob()
		if err != nil {
			return err
		}
		s.putJob(j)
	}
	return nil
}

// Prepare begins a scan whose morsels the caller runs.
func Prepare(ctx context.Context, f *plan.Fragment, shards []Shard, account *budget.Account) (Work, error) {
	return newScan(ctx, f, shards, account).prepare()
}

func (s *Scan) Result() (*partial.Partial, error) {
	defer s.close()
	return s.finish()
}
