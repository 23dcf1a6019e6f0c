package query

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
	"github.com/fanoutdb/fanout/internal/query/admit"
)

func TestARequestIsGivenUpOnlyInAnOverload(t *testing.T) {
	for name, c := range map[string]struct {
		crowd          int
		overloadedFrom time.Duration
		endsAfter      time.Duration
	}{
		"a surge":                 {0, 0, 25 * time.Second},
		"a cold cache":            {1000, 0, 25 * time.Second},
		"room to spare for 100 s": {0, 100 * time.Second, 101 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				n, began := &Node{queue: admit.New(0, func() int { return c.crowd }, nil)}, time.Now()
				for range 5 { // one fills the window, and the others wait
					time.AfterFunc(c.overloadedFrom, func() { n.queue.Admit(t.Context(), &admit.Request{Rule: true}, admit.Everywhere, scatter.Heavy, nil) })
				}
				ctx, stop := n.withPatience(t.Context())
				defer stop()
				select {
				case <-ctx.Done():
				case <-time.After(5 * time.Minute):
				}
				require.Equal(t, failure.Shed, failure.KindOf(context.Cause(ctx)))
				require.InDelta(t, c.endsAfter, time.Since(began), float64(time.Second))
			})
		})
	}
}
