package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/storage/pairs/pairstest"
)

// scrape has a sender write some series every 15 s between two times.
func (c *haCluster) scrape(sender string, from, to int64, series ...string) {
	c.sent = nil
	for t := from; t < to; t += 15 * second {
		for _, one := range series {
			c.sent = append(c.sent, haSample{Sent: pairstest.Sent{Sample: pairstest.Sample{T: t, V: 1}, Labels: parseSeries(one + " cluster=c __replica__=" + sender)}})
		}
	}
	c.deliver(len(c.sent))
}

// The query nodes of this cluster plan as if no flag named a replica label.
func TestAQueryNodePlansWithTheReplicaLabelsThatTheStoresRemember(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, now := startHACluster(t, 0), time.Now().UnixMilli()
		for _, sender := range []string{"a", "b"} {
			c.scrape(sender, now-10*minute, now, "x")
		}
		time.Sleep(2 * time.Second)
		p, err := c.anyNode().Plan(query.Request{Text: `sum(x{__replica__="b"})`, Start: now, End: now})
		require.NoError(t, err)
		require.True(t, p.ScansSender())
	})
}
