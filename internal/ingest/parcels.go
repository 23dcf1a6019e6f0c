package ingest

import (
	"math"
	"net/http"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// This file packs the samples that a deciding shard sets aside, and stores those that it releases. See ha.Parcel.

// A packing is how far a piece has come with the samples that its claims must carry.
type packing uint8

const (
	unasked packing = iota
	toPack
	packed
)

// pack gives each piece that was asked for them its samples that no other target has taken. If those are too many, the piece is to be divided.
func (r *request) pack(pieces []*piece) error {
	if !slices.ContainsFunc(pieces, func(p *piece) bool { return p.packing == toPack }) {
		return nil
	}
	for i := range r.samples {
		s := &r.samples[i]
		p, key := r.pieceOf[s.series], r.at(r.series[s.series].key)
		if p == nil || p.packing != toPack || p.taken[ha.SeriesHash(key)].Has(s.t) {
			continue
		}
		if r.account.Spare() < r.account.Held() { // or the copies could make the request too large for this node
			p.samples, p.packing = nil, packed
			continue
		}
		series := encodeSeries(key, s, r.at(s.histogram))
		if err := r.account.Reserve(2 * int64(len(series))); err != nil { // with the slack of a growing slice
			return err
		}
		if p.samples = appendBytesField(p.samples, v1Series, series); len(p.samples) > ha.MostParcelBytes {
			p.samples, p.packing = nil, packed
			if len(p.hashes) > 1 {
				p.split, p.mostInPart = [][]byte{}, (len(p.hashes)+3)/4
			}
		}
	}
	for _, p := range pieces {
		if p.packing == toPack {
			p.packing = packed
		}
	}
	return nil
}

// encodeSeries returns a series of remote write 1.0 that has one sample.
func encodeSeries(key []byte, s *sample, histogram []byte) (series []byte) {
	for name, value := range samples.KeyPairs(key) {
		if name == tenant.StoredLabel { // It comes back with the order.
			continue
		}
		label := appendBytesField(nil, labelName, []byte(name))
		series = appendBytesField(series, v1Label, appendBytesField(label, labelValue, []byte(value)))
	}
	if s.histogram != (span{}) {
		return appendBytesField(series, v1Histogram, histogram)
	}
	point := protowire.AppendFixed64(protowire.AppendVarint(nil, sampleValue), math.Float64bits(s.f))
	point = protowire.AppendVarint(protowire.AppendVarint(point, sampleTimestamp), uint64(s.t))
	return appendBytesField(series, seriesSample, point)
}

func appendBytesField(message []byte, tag uint64, field []byte) []byte {
	return protowire.AppendBytes(protowire.AppendVarint(message, tag), field)
}

func ownerOf(order *ha.Order) string { return samples.KeyValue(order.Labels, tenant.StoredLabel) }

// unpack fills an empty request with what is to be stored of an order's parcel.
func (r *request) unpack(order *ha.Order) error {
	d, parcel := &decoder{out: r}, order.Parcel
	d.series.owner = ownerOf(order)
	r.ruler = true
	if err := r.fill(func() error { return d.version1(parcel.Samples) }); err != nil {
		return err
	}
	r.samples = slices.DeleteFunc(r.samples, func(s sample) bool { return !parcel.Keeps(r.at(r.series[s.series].key), s.t) })
	return nil
}

// storeParcel stores a parcel that has been released. Samples that their shards refuse are counted, as any others are, and not tried again.
func (r *Router) storeParcel(order *ha.Order) error {
	account := r.pool.Open()
	defer account.Close()
	samples := newRequest(r.splits.Layout(), account)
	defer samples.release()
	if err := samples.unpack(order); err != nil {
		return err
	}
	owner, err := r.tenants.OwnerOf(ownerOf(order))
	if err != nil {
		return err
	}
	samples.tenant, samples.needsGrants = owner, r.tenants.LimitsSeries(owner)
	samples.onBehalf = write.ForGroup(r.version())
	if err := r.write(samples); err != nil {
		return err
	}
	r.report(http.Header{}, samples)
	if err := samples.refusals.err(); err != nil {
		r.logger.Warn("some of the first samples of a new HA sender were refused", "err", err)
	}
	return nil
}
