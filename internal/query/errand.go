package query

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/query/querypb"
	"github.com/fanoutdb/fanout/internal/query/running"
)

// An errand is work for another node's query: steps that this node owns, or a task. Both nodes list the query, and either can
// cancel it. The node that sent the errand charges for it, so the reply brings a bill. If there is no reply, the work may well go on.
// That node then follows the errand to its end with a second call, and holds its query meanwhile. What it does not collect is charged here.
const (
	methodFollow = "follow"
	// billKept is how long a bill waits to be collected.
	billKept = 10 * time.Second
)

// The paths under which a node lists the queries that no client has sent to it.
const errandPath, renewalPath = "errand", "renewal"

// OnUnclaimedCost names who charges for what no client's request has been billed for.
func (n *Node) OnUnclaimedCost(charge func(running.Description, running.Cost)) {
	n.chargeUnclaimed.Store(&charge)
}

func (n *Node) unclaimed(d running.Description, cost running.Cost) {
	if charge := n.chargeUnclaimed.Load(); charge != nil && cost.CPU > 0 {
		(*charge)(d, cost)
	}
}

// sendErrand calls another query node for as long as wait says so. It adds the errand to the request, and takes the bill from the reply.
func (q *prepared) sendErrand(ctx context.Context, wait func(*transport.Peer) bool, peer *transport.Peer, method string, request *wire.Encoder) ([]byte, error) {
	payer, message := q.request.Payer, new(querypb.Errand)
	if payer != nil {
		message.Id, message.Dashboard, message.Panel = rand.Uint64()|1, []byte(payer.Dashboard), []byte(payer.Panel)
		message.DashboardTitle, message.PanelTitle = []byte(payer.DashboardTitle), []byte(payer.PanelTitle)
	}
	request.Message(message)
	reply, err := q.node.callWhile(ctx, wait, peer, method, request.B)
	payer.Charge(running.Cost{NetworkBytes: int64(len(request.B) + len(reply))})
	if err == nil && len(reply) > 0 {
		var bill querypb.Bill
		d := wire.NewDecoder(reply)
		d.Message(&bill)
		if pay(payer, &bill); !bill.Cancelled {
			return d.B, d.Err()
		}
		err = running.ErrCancelled
	}
	if kind := failure.KindOf(err); payer != nil && kind != failure.Unavailable { // as from another build, which has done nothing
		q.node.follow(payer, peer, message.Id, err != nil && kind != failure.Execution)
	}
	return nil, err
}

// follow collects an errand's bill in the background. If its computation may go on, the payer stays listed until then.
func (n *Node) follow(payer *running.Query, peer *transport.Peer, id uint64, mayGoOn bool) {
	ask := func(cancel bool) {
		isHeard := func(peer *transport.Peer) bool { return peer.Probe() < transport.Lost }
		var bill querypb.Bill
		reply, err := n.callWhile(context.Background(), isHeard, peer, methodFollow, wire.Marshal(&querypb.Follow{Id: id, Cancel: cancel}))
		if err == nil && wire.Unmarshal(reply, &bill) == nil {
			pay(payer, &bill)
		}
	}
	var done func()
	if mayGoOn {
		done = payer.Hold(func() { ask(true) })
	} else {
		done = payer.Owe()
	}
	go func() {
		defer done()
		ask(false)
	}()
}

func pay(payer *running.Query, b *querypb.Bill) {
	payer.Charge(running.Cost{CPU: time.Duration(b.CpuNanoseconds), Series: b.Series, NetworkBytes: b.NetworkBytes, Hedges: b.Hedges})
	if b.Cancelled {
		payer.Cancel()
	}
}

// An errand is one that this node runs.
type errand struct {
	node    *Node
	id      uint64
	query   *running.Query // nil if nobody pays
	settled chan struct{}
}

// beginErrand lists the query of another node, and makes it the request's payer. The caller must call end.
func (n *Node) beginErrand(ctx context.Context, from string, r *Request, m *querypb.Errand) (context.Context, *errand) {
	e := &errand{node: n, id: m.Id}
	if m.Id == 0 {
		return ctx, e
	}
	e.query, e.settled = new(running.Query), make(chan struct{})
	r.Payer = e.query
	asker := running.Asker{
		Client: r.Client, Dashboard: string(m.Dashboard), DashboardTitle: string(m.DashboardTitle), Panel: string(m.Panel), PanelTitle: string(m.PanelTitle),
	}
	ctx = n.Running.Begin(ctx, e.query, running.Description{Tenants: r.Tenants, Asker: asker, Address: from, Path: errandPath, Text: r.Text})
	n.errands.Store(e.id, e)
	return ctx, e
}

// takeBill returns what the errand has cost since the last bill. A reply begins with one.
func (e *errand) takeBill() *querypb.Bill {
	c := e.query.TakeCost()
	return &querypb.Bill{CpuNanoseconds: int64(c.CPU), Series: c.Series, NetworkBytes: c.NetworkBytes, Hedges: c.Hedges, Cancelled: e.query.Cancelled()}
}

// end is deferred with the call's results. If the query was cancelled on this node, it tells the node that asked.
func (e *errand) end(reply *[]byte, err *error) {
	if e.query == nil {
		return
	}
	billed := len(*reply) > 0
	if !billed && e.query.Cancelled() {
		var only wire.Encoder
		only.Message(&querypb.Bill{Cancelled: true})
		*reply, *err = only.B, nil
	}
	e.query.Leave(nil, func(time.Duration) {
		close(e.settled)
		if billed || e.query.CPU() == 0 {
			e.node.writeOff(e.id)
			return
		}
		n, id := e.node, e.id // The timer must not keep the query's text.
		time.AfterFunc(billKept, func() { n.writeOff(id) })
	})
}

// writeOff forgets an errand, and charges for it here unless its bill has been collected.
func (n *Node) writeOff(id uint64) {
	if found, ok := n.errands.LoadAndDelete(id); ok {
		q := found.(*errand).query
		n.unclaimed(q.Description, q.TakeCost())
	}
}

// serveFollow is the other end of follow.
func (n *Node) serveFollow(ctx context.Context, request []byte) ([]byte, error) {
	var follow querypb.Follow
	if err := wire.Unmarshal(request, &follow); err != nil {
		return nil, err
	}
	found, ok := n.errands.Load(follow.Id)
	if !ok {
		return nil, nil
	}
	e := found.(*errand)
	if follow.Cancel {
		e.query.Cancel()
		return nil, nil
	}
	select {
	case <-e.settled:
		defer n.writeOff(e.id)
		return wire.Marshal(e.takeBill()), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
