package sched

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cluster/scatter"
	"github.com/fanoutdb/fanout/test/known"
)

func TestKnownARulePassesAnyNumberOfSlicesThatOverrun(t *testing.T) {
	var took time.Duration
	onStore(t, 1, func(_ *testing.T, s store) {
		hostile := s.sendMany(mostOverruns+10, func(int) *read { return &read{cost: ms / 2, really: time.Minute} })
		time.Sleep(5 * time.Second)
		took = s.succeeded(s.send(&read{class: scatter.Rule, cost: ms}))
		s.succeeded(hostile...)
	})
	known.Bug(t, "B21", func(t known.T) { require.Less(t, took, time.Second) })
}
