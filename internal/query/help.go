package query

import (
	"context"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/promql/operator"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/query/cache"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
	"github.com/fanoutdb/fanout/internal/query/querypb"
	"github.com/fanoutdb/fanout/internal/query/root"
	"github.com/fanoutdb/fanout/internal/query/shuffle"
)

// methodTask asks another query node to run a task of a large stage.
const methodTask = "task"

// helpers returns the other query nodes. They read at this query's pin,
// so a task gives the same result wherever it runs.
func (q *prepared) helpers() []shuffle.Helper {
	if q.read.Pin.Layout != q.read.View.Layout { // A helper would take the pin for one of the view's.
		return nil
	}
	var helpers []shuffle.Helper
	for _, peer := range q.node.others() {
		helpers = append(helpers, func(ctx context.Context, task shuffle.Task) (dispatch.Result, error) {
			return q.askHelp(ctx, peer, task)
		})
	}
	return helpers
}

func (q *prepared) askHelp(ctx context.Context, peer *transport.Peer, task shuffle.Task) (dispatch.Result, error) {
	var e wire.Encoder
	e.Uint64(q.read.View.Histories)
	q.request.encode(&e)
	q.read.Demand.Encode(&e)
	q.read.Pin.Encode(&e)
	task.Encode(&e)

	started := time.Now()
	reply, err := q.sendErrand(ctx, q.node.worthWaitingFor, peer, methodTask, &e)
	if err != nil {
		q.read.Record(dispatch.Stage{Fragment: "a task that another node did not finish", Work: dispatch.Work{Hedges: 1}})
		return dispatch.Result{}, err
	}
	if err := q.read.Account.Reserve(int64(len(reply))); err != nil {
		return dispatch.Result{}, err
	}
	defer q.read.Account.Release(int64(len(reply)))
	d := wire.NewDecoder(reply)
	version, theirs := cache.DecodeVersion(d, started), dispatch.DecodeStats(d)
	q.read.View.Frontier.Add(feed.DecodeEnds(d))
	out, err := partial.Decode(d.B, q.read.Account)
	if err == nil {
		want := partial.Spec{Op: partial.Records, Grid: task.Grid}
		if task.State {
			want = operator.StateOf(q.plan.Node(task.Node), task.Grid)
		}
		err = dispatch.Expect(out, want)
	}
	if err != nil {
		return dispatch.Result{}, err
	}
	q.read.RecordFrom(peer.Name(), theirs)
	q.read.Record(dispatch.Stage{
		Fragment: "a task, on another query node", Steps: task.Grid.Len, Seconds: time.Since(started).Seconds(),
		Work: dispatch.Work{NetworkBytes: int64(len(e.B) + len(reply))},
	})
	return dispatch.Result{Partial: out, Version: version.At(q.read.Pin)}, nil
}

// serveTask is the other end of askHelp.
func (n *Node) serveTask(call context.Context, asker string, body []byte) (reply []byte, err error) {
	d := wire.NewDecoder(body)
	view := n.OwnView()
	if histories := d.Uint64(); d.Err() == nil && histories != view.Histories {
		return nil, failure.New(failure.Unavailable, "%s goes by other shards, or by another history of some shard", n.config.Name)
	}
	request, demand, pin, task := decodeRequest(d), feed.DecodeDemand(d), n.DecodePin(d, view.Layout), shuffle.DecodeTask(d)
	message := new(querypb.Errand)
	d.Message(message)
	if err := d.Finish(); err != nil {
		return nil, err
	}
	if !n.Ready() {
		return nil, failure.New(failure.Unavailable, "%s has not heard from every shard yet", n.config.Name)
	}
	ctx, errand := n.beginErrand(call, asker, &request, message)
	defer errand.end(&reply, &err)
	account := n.config.Pool.OpenAs(request.class())
	defer account.Close()
	p, err := n.planForPeer(request, account)
	if err != nil {
		return nil, err
	}
	read := &dispatch.Read{Dispatcher: n.dispatcher, Tenants: request.Tenants, View: view, Demand: demand, Pin: pin, Request: request.admission(ctx), Account: account, Payer: request.Payer}
	result, err := root.Help(ctx, p, task, read, account)
	if err == nil {
		err = n.config.Pool.Hold(call, result.Size())
	}
	if err != nil {
		return nil, err
	}
	var e wire.Encoder
	e.Message(errand.takeBill())
	result.Version.Encode(&e, view)
	read.Stats().Encode(&e)
	view.Frontier.Ends().Encode(&e)
	return result.Encode(e.B), nil
}
