package ingest

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/iotest"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/tenant"
)

type toldSeal struct {
	turnedAway int
	heldBack   int
	reached    []int64
	delivered  []int64
}

func (s *toldSeal) TurnedAway()                              { s.turnedAway++ }
func (s *toldSeal) HeldBack(string)                          { s.heldBack++ }
func (s *toldSeal) Reached(_ string, _ uint64, newest int64) { s.reached = append(s.reached, newest) }
func (s *toldSeal) Delivered(newest int64)                   { s.delivered = append(s.delivered, newest) }

func TestTheSealHearsOnlyOfSendersAndOfTheClustersOwnRefusals(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, seal := startCluster(t), &toldSeal{}
		c.router.seal = seal
		now := time.Now().UnixMilli()
		requireStatus(t, http.StatusNoContent, c.write(point("a", now-1, 1), point("a", now, 1)))
		requireStatus(t, http.StatusNoContent, c.backfill(point("b", now+1, 1)))
		result, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{point("c", now+2, 1)}}).Marshal()
		require.NoError(t, err)
		_, err = c.router.Record(tenant.Scope{}, result, time.Now())
		require.NoError(t, err)
		require.Equal(t, []int64{now}, seal.delivered)
		require.Equal(t, []int64{now}, seal.reached)

		brokenOff := httptest.NewRecorder()
		c.router.ServeWrite(brokenOff, httptest.NewRequest(http.MethodPost, "/", iotest.ErrReader(io.ErrUnexpectedEOF)))
		requireStatus(t, http.StatusServiceUnavailable, brokenOff)
		c.router.waiting.Add(c.pool.Size())
		requireStatus(t, http.StatusServiceUnavailable, c.backfill(point("b", now+3, 1)))
		require.Zero(t, seal.turnedAway)

		requireStatus(t, http.StatusServiceUnavailable, c.write(point("a", now+4, 1)))
		require.Equal(t, 1, seal.turnedAway, "too many samples wait")
		c.router.waiting.Add(-c.pool.Size())
		defer takeAll(t, c.pool)()
		requireStatus(t, http.StatusServiceUnavailable, c.write(point("a", now+4, 1)))
		require.Equal(t, 2, seal.turnedAway, "there is no memory to read the body")
	})
}

type overItsRate struct{ noTenants }

func (overItsRate) AdmitSamples(tenant.Scope, int, ...Copies) (time.Duration, error) {
	return time.Second, errBehind
}

// Otherwise any client could stop it for everybody.
func TestTheSealDoesNotWaitForATenantOverItsRate(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, seal := startCluster(t), &toldSeal{}
		c.router.seal, c.router.tenants = seal, overItsRate{}
		requireStatus(t, http.StatusServiceUnavailable, c.write(point("a", time.Now().UnixMilli(), 1)))
		require.Zero(t, seal.turnedAway)
		require.Equal(t, 1, seal.heldBack, "it waits only once that tenant's samples are nearly too late")
	})
}
