package store

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/placement/planner"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/table"
	"github.com/fanoutdb/fanout/internal/store/shard"
)

// The store that leads the deciding shard runs the planner of windows. All that it keeps for that is a guess, which the next leader makes anew.

const (
	// A review also follows a new leader, topology or version of the settings. It waits for settleTime, since it needs every shard's answer.
	settleTime = 30 * time.Second
	// choresPeriod is how often the store looks whether anything is due.
	choresPeriod = time.Second
	// choreTimeout bounds a review.
	choreTimeout = time.Minute
)

// A placer is the state of a store's part in that.
type placer struct {
	stop    context.CancelFunc
	running sync.WaitGroup
	loads   loadGauge

	turn    chan struct{} // holds a token while the other fields are used, and so from planning a decision until it is committed
	planner *planner.Planner
	basis   basis     // of the planner
	heard   time.Time // of the loads that it has
}

// A basis is what a planner is made for.
type basis struct {
	topology *topology.Topology
	settings uint64
}

func (n *Node) startPlacer() {
	n.config.Server.Handle(table.MethodAsk, n.handleTable)
	n.config.Server.Handle(table.MethodCopy, n.handleTableCopy)
	n.config.Server.Handle(table.MethodLoads, n.handleLoads)
	n.config.Server.Share(table.MethodAsk, table.MethodCopy, table.MethodLoads)
	ctx, stop := context.WithCancel(context.Background())
	n.placer.stop, n.placer.turn = stop, make(chan struct{}, 1)
	n.placer.loads.start(ctx, n, &n.placer.running)
	n.placer.running.Go(func() { n.doPlacersChores(ctx) })
}

func (p *placer) close() {
	p.stop()
	p.running.Wait()
}

// withRows returns the settings under which keys get rows, if those of s call for windows.
func (n *Node) withRows(s settings.Settings) settings.Settings {
	s.HasRows = s.HasRows || planner.Narrows(n.topology.Load(), s.Mode())
	return s
}

func (n *Node) handleTable(ctx context.Context, body []byte) ([]byte, error) {
	var request table.Request
	reply := new(table.Reply)
	from, err := n.whileLeading(body, &request, func(r *shard.Replica, _ topology.Range) error {
		needs, err := table.NeedsOf(&request)
		if err != nil || r.ID != settings.DecidingShard || len(needs) > table.MostNeeds {
			return failure.New(failure.BadData, "shard %d cannot meet these %d needs (%v)", r.ID, len(needs), err)
		}
		if err := n.meet(ctx, r, needs); err != nil {
			return err
		}
		reply = table.Answer(r.Table(), request.Position)
		return nil
	})
	if err != nil {
		return nil, err
	}
	reply.Moved, reply.History, reply.Era, reply.InEra = from.moved, from.history, from.era.ID, from.era.Entries
	return n.marshalHeld(ctx, reply)
}

func (n *Node) handleTableCopy(ctx context.Context, body []byte) ([]byte, error) {
	var request table.Request
	if err := wire.Unmarshal(body, &request); err != nil {
		return nil, err
	}
	r, err := n.serving(settings.DecidingShard)
	if err != nil {
		return nil, err
	}
	return n.marshalHeld(ctx, table.Answer(r.Table(), request.Position))
}

// marshalHeld encodes a reply that may be large, and is then charged until it has been sent.
func (n *Node) marshalHeld(ctx context.Context, reply proto.Message) ([]byte, error) {
	const small = 64 << 10
	if size := proto.Size(reply); size > small {
		if err := n.config.Pool.Hold(ctx, int64(size)); err != nil {
			return nil, err
		}
	}
	return wire.Marshal(reply), nil
}

// meet returns once the replica's table has met some needs, and has all earlier decisions.
func (n *Node) meet(ctx context.Context, r *shard.Replica, needs []placement.Need) error {
	if _, err := r.ReadIndex(ctx); err != nil || len(needs) == 0 {
		return err
	}
	if !r.Settings().HasRows {
		return failure.New(failure.Unavailable, "the cluster's settings give no key a row")
	}
	var crowded []placement.ID
	for _, need := range needs {
		if need.Row != nil && !need.IsMetBy(r.Table()) {
			crowded = append(crowded, need.ID)
		}
	}
	found := n.placer.loads.recent(ctx, crowded)
	for i, need := range needs {
		if size, known := found.sizes[need.ID]; known {
			needs[i].Size = max(size, need.Active) // A follower may have answered.
		}
	}
	return n.plan(ctx, r, func(p *planner.Planner, t *placement.Table, day int32) *placement.Table {
		if found.heard.After(n.placer.heard) {
			p.Report(found.loads)
			n.placer.heard = found.heard
		}
		return p.Decide(t, needs, day)
	})
}

// plan commits what decide makes of the table.
func (n *Node) plan(ctx context.Context, r *shard.Replica, decide func(p *planner.Planner, t *placement.Table, day int32) *placement.Table) error {
	p := &n.placer
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	s := r.Settings()
	if now := (basis{n.topology.Load(), s.Version}); now != p.basis {
		p.planner, p.basis, p.heard = planner.New(now.topology, s), now, time.Time{}
	}
	t := r.Table()
	next := decide(p.planner, t, planner.Day(r.Status().Now))
	if next == t {
		return nil
	}
	return r.ChangeTable(ctx, t, next)
}

// doPlacersChores begins rows once the cluster has grown or been upgraded into windows, and reviews them.
func (n *Node) doPlacersChores(ctx context.Context) {
	var reviewed basis
	var due time.Time
	for sleep.For(ctx, choresPeriod) {
		r := n.Shard(settings.DecidingShard)
		if r == nil || !r.Status().Leader || !r.Status().Serving {
			reviewed = basis{}
			continue
		}
		s := r.Settings()
		now := basis{n.topology.Load(), s.Version}
		if now != reviewed {
			reviewed, due = now, time.Now().Add(settleTime)
			if !planner.Narrows(now.topology, s.Mode()) { // That review asks no shard.
				due = time.Now()
			}
		}
		chore, cancel := context.WithTimeout(ctx, choreTimeout)
		switch {
		case s.Version > 0 && n.withRows(s) != s:
			_, _ = n.decide(chore, func(s settings.Settings) settings.Settings { return s }) // or else the next look does
		case s.HasRows && !time.Now().Before(due):
			due = time.Now().Add(planner.ReviewPeriod)
			if err := n.review(chore, r); err != nil && ctx.Err() == nil {
				n.config.Logger.Info("the review of the jobs' windows is put off", "err", err)
				due = time.Now().Add(2 * settleTime)
			}
		}
		cancel()
	}
}

func (n *Node) review(ctx context.Context, r *shard.Replica) (err error) {
	var sizes map[placement.ID]planner.Size
	if planner.Narrows(n.topology.Load(), r.Settings().Mode()) && r.Table().Len() > 0 {
		if sizes, err = n.surveySizes(ctx, r.Table()); err != nil {
			return err
		}
	}
	for {
		var changed uint64
		err := n.plan(ctx, r, func(p *planner.Planner, t *placement.Table, day int32) *placement.Table {
			next := p.Review(t, sizes, day)
			changed = next.Position() - t.Position()
			return next
		})
		if err != nil || changed < planner.MostReviewed {
			return err
		}
	}
}

// surveySizes puts all series without a row under the zero ID.
func (n *Node) surveySizes(ctx context.Context, t *placement.Table) (map[placement.ID]planner.Size, error) {
	// The gauge's survey shows which stores are silent, and it closes the links in the end.
	n.placer.loads.recent(ctx, nil)
	sleep.For(ctx, loadsPatience)
	sizes := map[placement.ID]planner.Size{}
	_, err := table.Survey(ctx, n.config.Peers, n.topology.Load(), choreTimeout/4, &table.LoadQuestion{AllKeys: true}, func(key *table.KeyLoad) {
		id := placement.IDOf(key.Id)
		if row, _ := t.Row(id); row == nil {
			id = placement.ID{}
		}
		sizes[id] = planner.Size{Series: sizes[id].Series + key.Series, Samples: sizes[id].Samples + key.Samples}
	})
	return sizes, err
}
