package settings

import (
	"errors"
	"time"

	"github.com/fanoutdb/fanout/internal/base/retention"
)

// Retentions are those that differ from the cluster's, and what they have deleted. They are empty before cluster version 4.
type Retentions struct {
	policy  retention.EncodedPolicy
	longest time.Duration // that the policy names

	// Cuts says before which time each series' samples have been deleted. It only ever moves on, whatever the policy does.
	Cuts retention.EncodedHorizons
	// cutsAfter is a time before which all series have been deleted. Cuts leaves out the horizons that are wholly before it.
	cutsAfter int64
}

// must is for the encodings in Settings, which Validate has checked.
func must[T any](decoded T, err error) T {
	if err != nil {
		panic("settings: retentions that were never validated, or are brief: " + err.Error())
	}
	return decoded
}

// Differ reports whether any tenant or selector has a retention of its own.
func (r Retentions) Differ() bool { return r.policy != "" }

// Policy returns the retentions of tenants and selectors.
func (r Retentions) Policy() retention.Policy { return must(r.policy.Decode()) }

// WithPolicy returns r with other retentions.
func (r Retentions) WithPolicy(p retention.Policy) Retentions {
	r.policy, r.longest = p.Encode(), p.Longest()
	return r
}

// CutSoFar decodes Cuts.
func (r Retentions) CutSoFar() retention.Horizons { return must(r.Cuts.Decode()) }

// CutsBeyond returns the cuts that r adds to earlier ones.
func (r Retentions) CutsBeyond(earlier Retentions) retention.Horizons {
	if r.Cuts == earlier.Cuts {
		return nil
	}
	return r.CutSoFar().Beyond(earlier.CutSoFar()).After(earlier.cutsAfter)
}

// WithCuts returns r with more cuts. All series have been deleted before some time, or 0 if that is not known.
func (r Retentions) WithCuts(more retention.Horizons, deletedBefore int64) Retentions {
	after := max(r.cutsAfter, deletedBefore)
	if cuts := r.CutSoFar().With(more...).After(after).Encode(); cuts != r.Cuts {
		r.Cuts, r.cutsAfter = cuts, after
	}
	return r
}

// LongestRetention is that of the series which are kept longest. A shard's own expiry goes by it.
func (s Settings) LongestRetention() time.Duration { return max(s.Retention, s.Retentions.longest) }

// Horizon returns the time before which each series that has a shorter retention has expired at some time, rounded down to a step.
func (s Settings) Horizon(now int64, step time.Duration) retention.Horizon {
	return s.Retentions.Policy().Horizon(now, step, s.Retention, s.Heir())
}

func (r Retentions) validate(lateWindow time.Duration) error {
	if r == (Retentions{}) {
		return nil
	}
	if len(r.policy) > longestLimits {
		return errors.New("too many tenants have a retention of their own: give the usual one to --retention")
	}
	cuts, err := r.Cuts.Decode()
	if err == nil {
		_, err = cuts.Compile()
	}
	if err != nil {
		return err
	}
	policy, err := r.policy.Decode()
	if err != nil {
		return err
	}
	return policy.Check(lateWindow)
}
