package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/test/known"
)

func TestKnownANodeWithTenantsHelpsOneThatIsShortOfCores(t *testing.T) {
	var helped int
	bubble.Test(t, func(t *testing.T) {
		p := startPair(t, func(helper *Config) { helper.Tenants = noTenants{} })
		p.slow.coreWait.Store(int64(10 * time.Millisecond))
		p.run(t, 12*time.Second, p.slow, p.helper)
		helped = p.slow.handedOff("answered")
	})
	known.Bug(t, "K60", func(t known.T) { require.NotZero(t, helped) })
}
