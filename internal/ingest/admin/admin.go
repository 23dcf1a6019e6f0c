// Package admin changes a cluster other than by writing samples: its settings, its version and its
// stored rule groups, and it deletes series.
//
// Every change is decided in a shard's log. A Client remembers nothing, so any query node may make any
// change, and one that has failed halfway is finished by asking for it again.
package admin

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
)

// electionPatience outlasts an election, so that a caller rarely sees one.
const electionPatience = 8 * time.Second

// A Client makes such changes. It is safe for concurrent use.
type Client struct {
	leaders  *leader.Client
	setAside SetAside
	logger   *slog.Logger
}

// SetAside reaches the samples of HA senders that have been acknowledged, but are not yet in their series' shards.
type SetAside struct {
	// StoreBefore returns once a shorter late window would seal none of them.
	StoreBefore func(ctx context.Context, lateWindow time.Duration) error
	// Erase takes out those of a deletion's look-up, or returns a SetAsideStraddler. It asks allowed before each
	// step, and tells it whether that step erases samples.
	Erase func(ctx context.Context, lookup []byte, allowed func(samples bool) error) error
}

// A SetAsideStraddler is the labels of a series of which a deletion's range covers only a part, if those samples count.
type SetAsideStraddler string

func (s SetAsideStraddler) Error() string {
	return fmt.Sprintf("%.2000s, of which an HA sender's samples are set aside", string(s))
}

// New returns a client that reaches the shards through leaders.
func New(leaders *leader.Client, setAside SetAside, logger *slog.Logger) *Client {
	return &Client{leaders: leaders, setAside: setAside, logger: logger}
}

func (c *Client) version() version.Cluster { return c.leaders.Peers.Version().Get() }
