// Package tenancy finds a request's tenants, and holds each tenant to its limits.
//
// The limits are the whole cluster's, but each query node applies them by itself, and waits for no other. So a
// node that is lost or cut off stops no tenant, and a tenant may pass a limit by a little.
//
//	tenancy.go  the tenants of a request, and their limits
//	meter.go    what each tenant has used on this node
//	rates.go    the limits on samples and queries, which nodes share
//	reads.go    a read's way in
//	surge.go    holds back a flood of reads, whatever the limits
//	series.go   the limit on series, by counts from the stores
//	census.go   each tenant's series, for the metrics
package tenancy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/query"
)

// Headers are how the clients of Mimir, Thanos and VictoriaMetrics name a tenant.
var Headers = []string{tenant.Header, "Thanos-Tenant", "AccountID", "ProjectID"}

// NamedBy returns what a request gives as its tenants, or "".
func NamedBy(header http.Header) (string, error) {
	only := func(names ...string) (found string, err error) {
		for _, name := range names {
			for _, value := range header.Values(name) {
				switch {
				case found == "":
					found = value
				case value != "" && value != found:
					return "", fmt.Errorf("it names both %.200q and %.200q", found, value)
				}
			}
		}
		return found, nil
	}
	names, err := only(Headers[:3]...)
	if err != nil {
		return "", err
	}
	project, err := only("ProjectID")
	if project != "" && project != "0" { // VictoriaMetrics writes a tenant as ACCOUNT:PROJECT.
		names += ":" + project
	}
	return names, err
}

// A Cluster is what a Directory needs of the other nodes.
type Cluster interface {
	Settings() settings.Settings
	// Seal returns a time up to which no shard takes a sender's samples.
	Seal() int64
	// CountSeries counts the series that have a sample between two times.
	CountSeries(_ context.Context, _ query.Options, from, to int64) (int64, error)
	// OtherQueryNodes names them, and CallQueryNode calls one.
	OtherQueryNodes() []string
	CallQueryNode(_ context.Context, node, method string, request []byte) ([]byte, error)
}

// A Directory is one query node's view of the tenants. It is safe for concurrent use.
type Directory struct {
	cluster Cluster
	now     func() time.Time // by which samples are old
	meters  meters
	groups  groupMeters
	surges  surgeGate
	limits  atomic.Pointer[decodedLimits]
	file    atomic.Pointer[fileLimits]

	stop    context.CancelFunc
	running sync.WaitGroup
}

type decodedLimits struct {
	from  settings.EncodedLimits
	file  *fileLimits
	table settings.LimitTable
}

// fileLimits are those of the node's file of overrides.
type fileLimits struct {
	limits []settings.LimitsChange
	bursts map[string]int64 // of samples, by tenant
}

// SetOverrides takes the limits of the node's file. They yield to a tenant's own in the settings, but not to those of all tenants.
func (d *Directory) SetOverrides(limits []settings.LimitsChange, bursts map[string]int64) {
	d.file.Store(&fileLimits{limits, bursts})
}

// Open returns a Directory, which the caller closes. The caller also registers ServeSpent under MethodSpent.
func Open(cluster Cluster, now func() time.Time, registerer prometheus.Registerer) *Directory {
	d := &Directory{cluster: cluster, now: now, meters: meters{since: time.Now(), byName: map[string]*meter{}}}
	d.limits.Store(&decodedLimits{})
	d.file.Store(&fileLimits{})
	registerer.MustRegister(collector{d})
	var ctx context.Context
	ctx, d.stop = context.WithCancel(context.Background())
	d.running.Go(func() { d.shareSpending(ctx) })
	return d
}

// Close stops telling the other nodes.
func (d *Directory) Close() {
	d.stop()
	d.running.Wait()
}

// ErrNoTenant is the error of a request that names none.
var ErrNoTenant = errors.New("no tenant is named: this cluster has --tenants, so give the header " + tenant.Header + ", or --tenant to a command of fanout")

// ScopeOf returns the tenants that a request names.
func (d *Directory) ScopeOf(header http.Header) (tenant.Scope, error) {
	names, err := NamedBy(header)
	if err != nil {
		return tenant.Scope{}, failure.New(failure.BadData, "a request must name its tenants in one header, as a|b, but %w", err)
	}
	if names == "" {
		return tenant.Scope{}, ErrNoTenant
	}
	return d.cluster.Settings().Scope(names)
}

// SenderOf returns the one tenant of a write.
func (d *Directory) SenderOf(r *http.Request) (tenant.Scope, error) {
	scope, err := d.ScopeOf(r.Header)
	if scope.Several() {
		return tenant.Scope{}, failure.New(failure.BadData, "samples and rule groups belong to one tenant, but the request names %.200q", scope)
	}
	return scope, err
}

// OwnerOf returns the tenant of the series that have some value of tenant.StoredLabel.
func (d *Directory) OwnerOf(stored string) (tenant.Scope, error) {
	s := d.cluster.Settings()
	return s.Scope(cmp.Or(stored, s.Heir()))
}

// Limits returns those that an operator has set, in the settings or in the file. The table is read only.
func (d *Directory) Limits() settings.LimitTable {
	known := d.limits.Load()
	if encoded, file := d.cluster.Settings().TenantLimits, d.file.Load(); encoded != known.from || file != known.file {
		table, err := encoded.Decode()
		if err != nil { // No query node makes such a table.
			table = known.table
		}
		known = &decodedLimits{encoded, file, table.Over(file.limits)}
		d.limits.Store(known)
	}
	return known.table
}

// overLimit words a refusal.
func overLimit(name string, limit settings.Limit, value int64, advice string) string {
	return fmt.Sprintf("tenant %q is at its limit, --%s=%d: %s, or have an operator raise it with `fanout settings --tenant` or in the overrides", name, limit, value, advice)
}
