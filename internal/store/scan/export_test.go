package scan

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
