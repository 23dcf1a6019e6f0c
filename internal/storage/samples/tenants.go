package samples

import (
	"hash/maphash"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

// A view selects only the series of its tenants, and gives their labels as those tenants see them. So nothing
// above it need know of tenants. A method that passes matchers to the index, or labels out of it, must
// take them through the view's scope, as those in this file do.

var scopeSeed = maphash.MakeSeed()

// ShowTo makes a view that has yet to be read that of some tenants. Without this call it selects only
// the series that are stored under no tenant, and gives any series' labels as they are stored.
func (v *View) ShowTo(tenants tenant.Scope) {
	if v.tenants = tenants; !tenants.IsZero() {
		v.tenantsHash = maphash.String(scopeSeed, tenants.Key())
	}
}

// Labels returns a copy of a series' labels.
func (v *View) Labels(id ID) labels.Labels {
	return index.KeyLabels(v.AppendKey(make([]byte, 0, 256), id))
}

// AppendKey appends the key of a series' labels.
func (v *View) AppendKey(dst []byte, id ID) []byte {
	start := len(dst)
	if dst = v.index().AppendKey(dst, id); v.showing != asStored {
		dst = append(dst[:start], v.showKey(dst[start:])...)
	}
	switch {
	case v.tenants.IsZero():
		return dst
	case v.tenants.Several():
		return index.AppendKey(dst[:start], v.tenants.Show(index.KeyLabels(dst[start:])))
	}
	return dst[:start+len(index.DeleteLabel(dst[start:], tenant.StoredLabel))]
}

// Label returns a function, for one goroutine, that gives a series' value of one label, or "". Whoever keeps a value should clone it.
func (v *View) Label(name string) func(ID) string {
	if name = v.tenants.StoredName(name); v.derives(name) {
		return v.derivedLabel(name)
	}
	value := v.index().Label(name)
	if name != tenant.StoredLabel {
		return value
	}
	return func(id ID) string { return v.tenants.Owner(value(id)) }
}

// Tabulate appends f of each id, for an f that depends only on the labels with
// these names. It calls f about once for each combination of their values.
func Tabulate[T any](dst []T, v *View, ids []ID, names []string, f func(ID) T) []T {
	if v.tenants.Several() {
		stored := make([]string, len(names))
		for i, name := range names {
			stored[i] = v.tenants.StoredName(name)
		}
		names = stored
	}
	if slices.ContainsFunc(names, v.derives) {
		names = append(slices.Clip(names), pairs.StoredLabel)
	}
	return index.Tabulate(dst, v.index(), ids, names, f)
}
