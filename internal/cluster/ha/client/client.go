// Package client is a query node's half of package ha. It gets a verdict on each sample of an HA sender before that is
// written, and carries out the sweeps and parcels that deciding shards order. It remembers no verdict, so nodes need not agree.
//
// Like package ha, it serves only a cluster that is at version 3, or has just left it, and is not to be changed.
package client

import (
	"context"
	"iter"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
)

// Host is all that the package needs of the write path.
type Host interface {
	// AppendSample appends a series with one sample to a message of remote write 1.0. If histogram is not nil, it takes the place of t and f.
	AppendSample(message []byte, labels iter.Seq2[string, string], t int64, f float64, histogram []byte) []byte
	// Decode reads such a message, for the tenant with some value of tenant.StoredLabel. The result is charged to the account.
	Decode(owner string, message []byte, _ *budget.Account) (*Batch, error)
	// Store writes such a message for an HA group. Samples that their shards refuse are no error.
	Store(owner string, message []byte) error
	// Crowded reports whether requests that wait hold so much memory that none should be held.
	Crowded() bool
}

// A Client is safe for concurrent use.
type Client struct {
	host     Host
	leaders  *leader.Client
	pool     *budget.Pool
	logger   *slog.Logger
	complain rate.Sometimes
	sweeping sync.Map // has the shards whose sweeps a goroutine is carrying out
	ctx      context.Context
}

// New returns a client that ends with ctx. pending, unless it is nil, returns the shards that were heard to have sweeps or parcels.
func New(ctx context.Context, host Host, leaders *leader.Client, pool *budget.Pool, pending func() []int, logger *slog.Logger) *Client {
	c := &Client{host: host, leaders: leaders, pool: pool, logger: logger, complain: rate.Sometimes{Interval: 10 * time.Second}, ctx: ctx}
	if pending != nil {
		go c.resumeSweeping(pending)
	}
	return c
}
