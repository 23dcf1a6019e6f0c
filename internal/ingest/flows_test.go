package ingest

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/cluster/transport/transporttest"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
)

// beforeSlowShard returns a router whose one shard takes so long for each record. If it is forgetful, every series is new to it.
func beforeSlowShard(t *testing.T, perRecord time.Duration, forgetful bool) *cluster {
	network, layout := new(transporttest.Network), &topology.Topology{Nodes: []topology.Node{{Name: "leader", RPC: "leader"}}}
	s := transport.NewServer(transport.Identity{Cluster: "c", Node: "leader"})
	s.Handle(write.MethodLeader, func(context.Context, []byte) ([]byte, error) { return []byte("leader"), nil })
	s.Handle(write.MethodCommit, func(_ context.Context, batch []byte) ([]byte, error) {
		d, receipt, n := wire.NewDecoder(batch), write.Receipt{}, 0
		d.Int()
		write.DecodeOrigin(d)
		reader := write.NewRecordReader(d.B)
		for records := reader.Next(); len(records) > 0; records = reader.Next() {
			for _, r := range records {
				if forgetful && r.Labels == nil {
					receipt.Unknown = append(receipt.Unknown, n)
				}
				n++
			}
		}
		if receipt.Unknown == nil {
			time.Sleep(time.Duration(n) * perRecord)
		}
		var e wire.Encoder
		receipt.Encode(&e)
		return e.B, nil
	})
	go s.Serve(network.Listen("leader"))
	t.Cleanup(s.Close)
	peers := transport.NewPeers(transport.Identity{Cluster: "c", Node: "query-0"}, layout)
	peers.Dial = network.Dial
	t.Cleanup(peers.Close)
	c := &cluster{t: t, router: New(Config{
		Shards: 1, Holders: func(int) []string { return []string{"leader"} }, Peers: peers,
		Pool: budget.NewPool("query-0", 16<<20), Logger: slog.New(slog.DiscardHandler),
	})}
	t.Cleanup(c.router.Close)
	return c
}

func requestOfJob(job string, series int, age time.Duration) *prompb.WriteRequest {
	var request prompb.WriteRequest
	for i := range series {
		s := point(fmt.Sprint(i), time.Now().Add(-age).UnixMilli(), 1)
		s.Labels = append(s.Labels, prompb.Label{Name: "job", Value: job})
		request.Timeseries = append(request.Timeseries, s)
	}
	return &request
}

// Each flood fills the router with over 4 s of the shard's work. Others wait for the batch in flight, and for their own.
func TestAFloodDelaysNeitherOtherSendersNorRules(t *testing.T) {
	wide := strings.Repeat("x", 500)
	for name, flood := range map[string]struct {
		job, otherJob string
		age           time.Duration
		newSeries     bool
	}{
		"a busy job":                {job: wide, otherJob: "quiet"},
		"a backlog of the same job": {job: wide, otherJob: wide, age: time.Hour},
		"new series":                {job: "runaway", otherJob: "quiet", newSeries: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := beforeSlowShard(t, 400*time.Microsecond, flood.newSeries)
				body := compress(requestOfJob(flood.job, 500, flood.age))
				var senders sync.WaitGroup
				defer senders.Wait()
				defer time.Sleep(2 * writeTimeout) // for the shard's last batch
				fill := func() {
					for synctest.Wait(); !c.router.full(); synctest.Wait() { // A batch may end at this very instant.
						senders.Go(func() { post(c.router.ServeWrite, decode.MediaType, body) })
						time.Sleep(time.Millisecond)
					}
					requireStatus(t, http.StatusServiceUnavailable, post(c.router.ServeWrite, decode.MediaType, body))
				}
				fill()
				began := time.Now()
				requireStatus(t, http.StatusNoContent, c.write(requestOfJob(flood.otherJob, 500, 0).Timeseries...))
				require.Less(t, time.Since(began), 2*time.Second)

				fill()
				result, _ := requestOfJob(flood.job, 10, flood.age).Marshal()
				began = time.Now()
				_, err := c.router.Record(tenant.Scope{}, result, time.Now())
				require.NoError(t, err)
				require.Less(t, time.Since(began), 2*time.Second)
			})
		})
	}
}
