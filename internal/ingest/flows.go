package ingest

import (
	"hash/maphash"
	"net"
	"sync"
	"time"

	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// backlogAge is the age from which a request's samples are a backlog. A timely sender holds them for a few seconds.
const backlogAge = 2 * time.Minute

// A flowKey names the requests that wait behind each other, and take turns with all others. A request does not name its
// sender, and many senders may share a proxy's address. So timely requests are told apart by their job too.
type flowKey struct {
	tenant  tenant.Scope
	host    string
	job     uint64 // a hash
	backlog bool
}

var jobSeed = maphash.MakeSeed()

// flowKey goes by the request's middle sample. So a job is charged for mixed requests as often as it has a share in them.
func (r *request) flowKey(address string) (key flowKey) {
	key.tenant = r.tenant
	key.host, _, _ = net.SplitHostPort(address)
	if len(r.samples) == 0 {
		return key
	}
	middle := &r.samples[len(r.samples)/2]
	if key.backlog = middle.t < time.Now().Add(-backlogAge).UnixMilli(); !key.backlog {
		key.job = maphash.String(jobSeed, samples.KeyValue(r.at(r.series[middle.series].key), model.JobLabel))
	}
	return key
}

// A flow is the waiting requests of one key.
type flow struct {
	requests int
	held     int64 // bytes of the pool
	lastTag  int64
}

// flows orders the requests that wait for shards, by self-clocked fair queueing. Each gets a tag: how many bytes its flow
// will have had with it, if all flows are served alike. Every shard's queue serves the lowest tags first.
//
// A tenant can invent flows. So tenants are served alike, and each one's flows divide its share.
type flows struct {
	mu       sync.Mutex
	byKey    map[flowKey]flow
	byTenant map[tenant.Scope]int64 // how many flows each has
	served   int64                  // the highest tag of a request that has been stored
}

// join gives a request its tag. The results of rules keep a tag of 0, and so go first.
func (f *flows) join(r *request) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if r.ruler {
		return
	}
	own := f.byKey[r.flow]
	if own.requests == 0 {
		f.countFlow(r.tenant, 1)
	}
	r.weight = r.used * max(f.byTenant[r.tenant], 1)
	r.tag = max(own.lastTag, f.served) + r.weight
	f.byKey[r.flow] = flow{own.requests + 1, own.held + r.reserved, r.tag}
}

func (f *flows) leave(r *request, stored bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if r.ruler {
		return
	}
	own := f.byKey[r.flow]
	if stored {
		f.served = max(f.served, r.tag)
	} else {
		own.lastTag -= r.weight // or else an outage would put a sender behind by all that it has tried to send
	}
	f.byKey[r.flow] = flow{own.requests - 1, own.held - r.reserved, own.lastTag}
	if own.requests == 1 {
		delete(f.byKey, r.flow)
		f.countFlow(r.tenant, -1)
	}
}

// countFlow notes that a tenant has one flow more or less. The caller holds mu.
func (f *flows) countFlow(of tenant.Scope, change int64) {
	if of.IsZero() {
		return
	}
	if f.byTenant == nil {
		f.byTenant = map[tenant.Scope]int64{}
	}
	if f.byTenant[of] += change; f.byTenant[of] == 0 {
		delete(f.byTenant, of)
	}
}

// withinShare reports whether a request's flow would, with it, hold no more than its share of so many bytes.
func (f *flows) withinShare(r *request, bytes int64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	shares := int64(len(f.byKey) + 1)
	if !r.tenant.IsZero() {
		shares = int64(len(f.byTenant)+1) * (f.byTenant[r.tenant] + 1)
	}
	return f.byKey[r.flow].held+r.reserved <= bytes/shares
}
