package ingest

import (
	"encoding/binary"
	"math"
	"net/http"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/tenant"
)

// A Delivery tells how far a sender's queue had got with one request that the shards have taken.
type Delivery struct {
	// Queue stands in for the sender, which a request does not name. It is the least hash of the request's series.
	// So it comes up again in later requests of that sender, however they are cut, and in no other sender's.
	Queue uint64
	// Oldest and Newest are sample times.
	Oldest, Newest int64
	// Tenant is empty in a cluster without tenants.
	Tenant string
	// PutOff says that its sender got 503 instead, and will send it again after a pause. Only Tenant is then set.
	PutOff bool
}

// Watch has each later delivery reported to a function, which must not block. Backfill and the results of rules are none.
func (r *Router) Watch(delivered func(Delivery)) { r.watcher.Store(&delivered) }

// deliver writes a sender's samples.
func (r *Router) deliver(samples *request) error {
	if err := r.write(samples); err != nil || len(samples.samples) == 0 {
		return err
	}
	d := samples.delivery
	d.Tenant = samples.tenant.String()
	r.seal.Delivered(d.Newest)
	r.seal.Reached(d.Tenant, d.Queue, d.Newest)
	r.tellWatcher(d)
	return nil
}

// noteAnswer reports a sender's request that gets 503, whatever the cause.
func (r *Router) noteAnswer(sender tenant.Scope, status *int) {
	if *status == http.StatusServiceUnavailable {
		r.tellWatcher(Delivery{Tenant: sender.String(), PutOff: true})
	}
}

func (r *Router) tellWatcher(d Delivery) {
	if watcher := r.watcher.Load(); watcher != nil {
		(*watcher)(d)
	}
}

// noteDelivery reads a request that has just been split. By the time that its shards answer, it has left the processor's caches.
func (r *request) noteDelivery() {
	d := Delivery{Queue: math.MaxUint64, Oldest: math.MaxInt64, Newest: math.MinInt64}
	for i := range r.samples {
		s := &r.samples[i]
		d.Oldest, d.Newest = min(d.Oldest, s.t), max(d.Newest, s.t)
		if i > 0 && r.samples[i-1].series == s.series {
			continue
		}
		series := &r.series[s.series]
		hash := binary.LittleEndian.Uint64(series.digest[:])
		if series.sender != 0 && r.batch != nil { // Before cluster version 4 the members of an HA group have the same series.
			hash = xxhash.Sum64(r.at(series.key)) ^ uint64(r.senderOfRecord(series))
		}
		d.Queue = min(d.Queue, hash)
	}
	r.delivery = d
}
