package scatter

import (
	"math"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/promql/cardinality"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
)

// mostHolders is far more stores than have a shard, even in the middle of a move.
const mostHolders = 32

// encodeRequest returns the call for an attempt.
func encodeRequest(job Job, a *attempt) (method string, request []byte) {
	e := wire.Encoder{B: make([]byte, 0, len(job.Fragment)+64+16*len(a.shards))}
	job.Demand.Encode(&e)
	e.Varint(job.QuietSince)
	e.Bool(job.GetReadIndexes)
	e.Bytes(job.Fragment)
	e.Byte(byte(job.Ticket.Class))
	e.Varint(job.Ticket.Admitted)
	e.Byte(job.Ticket.flags())
	e.Count(len(a.shards))
	for _, t := range a.shards {
		e.Int(t.ID)
		e.Uvarint(uint64(t.History))
		e.Int(t.Children)
		e.Uvarint(t.Pin.Index)
		e.Uvarint(t.Pin.Index - t.Pin.Least)
		if !a.merge {
			e.Count(0)
			continue
		}
		e.Count(len(t.stores))
		for _, store := range t.stores {
			e.String(store.Name())
		}
	}
	if a.merge {
		return methodMerge, e.B
	}
	return methodScan, e.B
}

func decodeRequest(b []byte, peers *transport.Peers) (Job, []route, error) {
	d := wire.NewDecoder(b)
	job := Job{Demand: feed.DecodeDemand(d), QuietSince: d.Varint(), GetReadIndexes: d.Bool(), Fragment: d.Bytes()}
	job.Ticket = decodeTicket(d)
	routes := make([]route, d.CountUpTo(topology.MaxShards))
	var seen topology.ShardSet
	for i := range routes {
		shard := d.Int()
		if shard >= topology.MaxShards || seen.Has(shard) { // it would be counted twice
			return Job{}, nil, wire.ErrMalformed
		}
		seen.Add(shard)
		history, children, index := d.Uvarint(), d.Int(), d.Uvarint()
		routes[i].Shard = Shard{shard, uint32(history), children, feed.ShardPin{Least: index - d.Uvarint(), Index: index}}
		for range d.CountUpTo(mostHolders) {
			routes[i].stores = append(routes[i].stores, peers.Get(d.String()))
		}
	}
	return job, routes, d.Finish()
}

const coldFlag, narrowFlag = 1 << 0, 1 << 1

func (t Ticket) flags() (flags byte) {
	if t.Cold {
		flags |= coldFlag
	}
	if t.Narrow {
		flags |= narrowFlag
	}
	return flags
}

func decodeTicket(d *wire.Decoder) Ticket {
	class, admitted, flags := decodeClass(d), d.Varint(), d.Byte()
	return Ticket{Class: class, Admitted: admitted, Cold: flags&coldFlag != 0, Narrow: flags&narrowFlag != 0}
}

func decodeClass(d *wire.Decoder) Class {
	c := Class(d.Byte())
	if c >= Classes {
		d.Fail(wire.ErrMalformed)
	}
	return c
}

const crowdingUnit = 1.0 / 32

// hasCPU is set in the byte of a reply's Miss if its CPU time, its summaries, its fullest shard and what is settled follow, as they do from cluster version 4 on.
const hasCPU = 1 << 7

type reply struct {
	size        Class
	worked      time.Duration
	crowding    float64
	asOf        int64
	ends        feed.Ends
	readIndexes ByShard
	summaries   ByShard
	fullest     float64
	settled     pairs.Settled
	cost        Cost
	problem     string
	miss        Miss
	shards      topology.ShardSet
	price       cardinality.Price
	count       *cardinality.Count
	partial     []byte // empty if every shard is in the count
}

func encodeReply(s Scan, cost Cost, withCPU bool) []byte {
	size := int64(128)
	if s.Partial != nil {
		size += s.Partial.Size() // which its encoding seldom exceeds
	}
	e := wire.Encoder{B: make([]byte, 0, size)}
	e.Varint(s.AsOf)
	s.Ends.Encode(&e)
	s.ReadIndexes.encode(&e)
	e.Varint(cost.Fragments)
	e.Varint(cost.Hedges)
	e.Varint(cost.NetworkBytes)
	e.String(s.Problem)
	s.Shards().Encode(&e)
	if withCPU {
		e.Byte(byte(s.Miss) | hasCPU)
		e.Varint(int64(cost.CPU))
		s.Summaries.encode(&e)
		e.Varint(int64(s.Fullest))
		if e.Bool(s.Settled != pairs.Final); s.Settled != pairs.Final {
			e.Varint(s.Settled.Open)
			e.Varint(s.Settled.Until)
		}
	} else {
		e.Byte(byte(s.Miss))
	}
	e.Byte(byte(s.Size))
	e.Varint(int64(s.Worked))
	e.Byte(byte(min(s.Crowding/crowdingUnit, math.MaxUint8)))
	s.Price.Encode(&e)
	if e.Bool(s.Count != nil); s.Count != nil {
		s.Count.Encode(&e)
	}
	if s.Partial == nil {
		return e.B
	}
	return s.Partial.Encode(e.B)
}

// decodeReply reads what encodeReply wrote, or the one byte that has the size of a job that is too heavy.
func decodeReply(b []byte) (reply, error) {
	d := wire.NewDecoder(b)
	if len(b) == 1 {
		return reply{size: decodeClass(d)}, d.Err()
	}
	r := reply{asOf: d.Varint(), ends: feed.DecodeEnds(d), readIndexes: decodeByShard(d), cost: Cost{Fragments: d.Varint(), Hedges: d.Varint(), NetworkBytes: d.Varint()}, problem: d.String(), shards: topology.DecodeShardSet(d)}
	flagged := d.Byte()
	if r.miss = Miss(flagged &^ hasCPU); r.miss >= misses {
		d.Fail(wire.ErrMalformed)
	}
	if flagged&hasCPU != 0 {
		r.cost.CPU, r.summaries, r.fullest = time.Duration(max(d.Varint(), 0)), decodeByShard(d), float64(d.Varint())
		if r.settled = pairs.Final; d.Bool() {
			r.settled = pairs.Settled{Open: d.Varint(), Until: d.Varint()}
		}
	}
	r.size, r.worked, r.crowding, r.price = decodeClass(d), time.Duration(d.Varint()), crowdingUnit*float64(d.Byte()), cardinality.DecodePrice(d)
	if d.Bool() {
		r.count = cardinality.DecodeCount(d)
	} else if flagged&hasCPU == 0 {
		r.cost.CPU = time.Duration(r.price.CPU * float64(time.Second))
	}
	r.partial = d.B
	return r, d.Err()
}
