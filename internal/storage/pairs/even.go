package pairs

// A Stretch describes consecutive samples of a leader's copy. Single stale markers may be among them, but not at either end.
// None may be a 0 in a series of the kind Up.
type Stretch struct {
	First, Last    int64 // the times of the first and the last
	MinGap, MaxGap int64 // bounds on the time from each to the next
}

// Lead returns how long before a window a Stretch with some MaxGap must begin, for Alone to hold.
func Lead(maxGap int64) int64 { return 2*maxGap + catchUp }

// Alone reports whether the merged series has just the samples of s in [mint, maxt], so that no other copy need be read.
//
// s is of the sender that Turns.Leader names for mint, and from and until are the other results of that call. The series may
// have no copy of another group, and no samples without a sender, in [mint-Foresight, maxt+Hindsight]. Neither may the
// leader have a stand-in there. others is at least the time of the newest sample or marker that any other copy has, and is
// the greatest of all times if the leader's has anything after s. It matters only if s ends before maxt.
func (s Stretch) Alone(mint, maxt, from, until, others int64) bool {
	wait := patience(s.MinGap)
	switch {
	case s.MaxGap > wait || s.MaxGap >= lookback || s.First > mint-Lead(s.MaxGap):
		return false
	case from > mint-Lead(s.MaxGap)-s.MaxGap || until <= maxt+s.MaxGap:
		return false
	}
	// Beyond its last sample, no other copy may have lasted, or be dated back by a takeover. Nor may its marker have become overdue.
	end := s.Last + min(wait, lookback)
	return s.Last >= maxt || others < min(end, until-Hindsight) && (maxt < end+delivery || others <= s.Last)
}
