package scatter

import (
	"context"
	"time"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/promql/cardinality"
)

const (
	// methodScan asks a store to run a job on replicas of its own.
	methodScan = "scan"
	// methodMerge asks a store to gather a job from other stores.
	methodMerge = "merge"
)

// A Scan is what a store makes of a job with its own replicas.
type Scan struct {
	cardinality.Answer               // of the shards that it can vouch for
	AsOf                   int64     // their least safe time, before they were read
	Ends                   feed.Ends // how far their logs had got afterwards
	ReadIndexes, Summaries ByShard   // theirs, for GetReadIndexes
	Fullest                float64   // as in a Result, if it is a merging store's
	Problem                string    // why the other shards were left out
	Miss                   Miss      // if any of them lacked only its pin
	// Size is the job's, by its price. If its class does not take that, the store has not run it.
	Size     Class
	Worked   time.Duration // how long the job took, its time in the queue aside
	CPU      time.Duration // what it took of the store's cores, also if it has failed
	Crowding float64       // the store's: see [transport.Crowding]
}

// A Scanner runs a job on some shards of one store.
type Scanner func(ctx context.Context, job Job, shards []Shard, account *budget.Account) (Scan, error)

// Serve makes a store answer both calls, and tell what they have cost. Memory comes from pool.
func (s *Scatterer) Serve(server *transport.Server, pool *budget.Pool, scan Scanner) {
	served := newServedCalls()
	server.Share(methodCost)
	server.Handle(methodCost, served.serveCost)
	serve := func(method string, run func(context.Context, Job, []route, *budget.Account) (Scan, Cost, error)) {
		server.Share(method)
		server.Handle(method, func(ctx context.Context, request []byte) ([]byte, error) {
			job, routes, err := decodeRequest(request, s.peers)
			if err != nil {
				return nil, err
			}
			if s.CheckFragment != nil {
				if err := s.CheckFragment(job.Fragment); err != nil {
					return nil, err
				}
			}
			account := pool.Open()
			defer account.Close()
			var cost Cost
			hash := served.begin(request)
			defer func() { served.end(hash, cost) }()
			result, cost, err := run(ctx, job, routes, account)
			if !job.Ticket.Class.Takes(result.Size) {
				return []byte{byte(result.Size)}, nil
			}
			if err == nil && result.Partial != nil && result.Partial.Size() > transport.SmallReply {
				err = pool.Hold(ctx, result.Partial.Size())
			}
			if err != nil {
				return nil, err
			}
			return encodeReply(result, cost, s.reportsCPU()), nil
		})
	}
	serve(methodScan, func(ctx context.Context, job Job, routes []route, account *budget.Account) (Scan, Cost, error) {
		shards := make([]Shard, len(routes))
		for i, r := range routes {
			shards[i] = r.Shard
		}
		result, err := scan(ctx, job, shards, account)
		if err == nil && result.Partial != nil && result.Partial.Size() > smallMessage {
			err = account.FitsBeside(result.Partial.Size()) // or else its reply would find the pool busy each time
		}
		return result, Cost{CPU: result.CPU}, err
	})
	serve(methodMerge, s.serveMerge)
}
