package retention

import (
	"maps"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/retention/retentionpb"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// An EncodedPolicy can be compared. That of the zero Policy is empty.
type EncodedPolicy string

// EncodedHorizons can be compared. Those of no horizon are empty.
type EncodedHorizons string

// entries lists a map in the order of its names, so that equal maps have equal bytes.
func entries[V ~int64](byName map[string]V, unit V) (list []*retentionpb.Entry) {
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		list = append(list, &retentionpb.Entry{Of: name, Millis: int64(byName[name] / unit)})
	}
	return list
}

func byName[V ~int64](list []*retentionpb.Entry, unit V) map[string]V {
	m := make(map[string]V, len(list))
	for _, e := range list {
		m[e.Of] = V(e.Millis) * unit
	}
	return m
}

func (p Policy) Encode() EncodedPolicy {
	m := &retentionpb.Policy{Tenants: entries(p.Tenants, time.Millisecond), FromFile: entries(p.FromFile, time.Millisecond)}
	for _, f := range p.Filters {
		m.Filters = append(m.Filters, &retentionpb.Entry{Of: f.Selector, Millis: f.Keep.Milliseconds()})
	}
	return EncodedPolicy(wire.Marshal(m))
}

// Decode is the inverse of Policy.Encode.
func (e EncodedPolicy) Decode() (Policy, error) {
	var m retentionpb.Policy
	err := wire.Unmarshal([]byte(e), &m)
	p := Policy{Tenants: byName(m.Tenants, time.Millisecond), FromFile: byName(m.FromFile, time.Millisecond)}
	for _, f := range m.Filters {
		p.Filters = append(p.Filters, Filter{f.Of, time.Duration(f.Millis) * time.Millisecond})
	}
	return p, err
}

func (hs Horizons) Encode() EncodedHorizons {
	var m retentionpb.Horizons
	for _, h := range hs {
		one := &retentionpb.Horizon{Tenants: entries(h.Tenants, 1), Others: h.Others, Heir: h.Heir}
		for _, b := range h.Filters {
			one.Filters = append(one.Filters, &retentionpb.Entry{Of: b.Selector, Millis: b.Before})
		}
		m.List = append(m.List, one)
	}
	return EncodedHorizons(wire.Marshal(&m))
}

// Decode is the inverse of Horizons.Encode.
func (e EncodedHorizons) Decode() (hs Horizons, _ error) {
	var m retentionpb.Horizons
	err := wire.Unmarshal([]byte(e), &m)
	for _, one := range m.List {
		h := Horizon{Tenants: byName(one.Tenants, int64(1)), Others: one.Others, Heir: one.Heir}
		for _, b := range one.Filters {
			h.Filters = append(h.Filters, Bound{b.Of, b.Millis})
		}
		hs = append(hs, h)
	}
	return hs, err
}
