package shard

import (
	"slices"
	"sync"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// leads says how far the machine has applied the entries of each of its last leaders. A timeline can be compared only
// with another machine's. These can be compared with a log, by a replica whose machine cannot load it or apply it.
type leads struct {
	mu   sync.Mutex
	last []lead // oldest first
}

type lead struct{ id, through uint64 } // a replica.Entry's Lead and Index

const mostLeads = feed.MostEras

func (l *leads) advance(id, index uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if n := len(l.last); n > 0 && l.last[n-1].id == id {
		l.last[n-1].through = index
	} else {
		l.last = append(l.last[max(n+1-mostLeads, 0):], lead{id, index})
	}
}

func (l *leads) reset(last []lead) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.last = last
}

func (l *leads) encode(e *wire.Encoder) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e.Count(len(l.last))
	for _, each := range l.last {
		e.Uint64(each.id)
		e.Uvarint(each.through)
	}
}

func (l *leads) proto() (p []*shardpb.Lead) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, each := range l.last {
		p = append(p, &shardpb.Lead{Id: each.id, Through: each.through})
	}
	return p
}

func decodeLeads(d *wire.Decoder) (last []lead) {
	for range d.CountUpTo(mostLeads) {
		last = append(last, lead{d.Uint64(), d.Uvarint()})
	}
	return last
}

// Shows is also false if the trace has dropped that leader.
func (*Machine) Shows(trace []byte, id, index uint64) bool {
	_, last, err := decodeTrace(trace)
	return err == nil && slices.ContainsFunc(last, func(l lead) bool { return l.id == id && l.through >= index })
}
