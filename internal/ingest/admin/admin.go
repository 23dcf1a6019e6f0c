// Package admin changes a cluster other than by writing samples: its settings, its version and its
// stored rule groups, and it deletes series.
//
// Every change is decided in a shard's log. A Client remembers no progress, so any query node may make any
// change, and one that has failed halfway is finished by asking for it again.
package admin

import (
	"log/slog"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/ha/client"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
)

// electionPatience outlasts an election, so that a caller rarely sees one.
const electionPatience = 8 * time.Second

// A Client makes such changes. It is safe for concurrent use.
type Client struct {
	leaders  *leader.Client
	setAside *client.Client // reaches the samples of HA senders that cluster version 3 has yet to store
	ha       []retention.HALabels
	logger   *slog.Logger

	mu      sync.Mutex
	notices []settings.Notice // see announce
}

// New returns a client that reaches the shards through leaders.
func New(leaders *leader.Client, setAside *client.Client, ha []decode.HALabelPair, logger *slog.Logger) *Client {
	c := &Client{leaders: leaders, setAside: setAside, logger: logger}
	for _, pair := range ha {
		c.ha = append(c.ha, retention.HALabels(pair))
	}
	return c
}

func (c *Client) version() version.Cluster { return c.leaders.Peers.Version().Get() }
