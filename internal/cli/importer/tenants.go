package importer

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"github.com/fanoutdb/fanout/internal/base/remotewrite"
	"github.com/fanoutdb/fanout/internal/cli/blocks"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// checkTenant refuses to put the series of a source's tenant, if it has one, where a tenant of another name reads them.
func (r *run) checkTenant(owner string) error {
	if owner == "" || r.Tenant == "" || owner == r.Tenant || owner == r.RenamedTenant {
		return nil
	}
	return fmt.Errorf("the series of %q would go to the tenant %q: correct one of the names or, if that is meant, give --rename-tenant %s", owner, r.Tenant, owner)
}

// ownerOf returns a block's tenant, if it is as Cortex and Mimir upload them, and no label is to say whose it is.
func (r *run) ownerOf(b *blocks.Block) string {
	external, from, _ := r.externalLabels(b)
	if r.TenantLabel == "" && (b.Thanos.Labels[blocks.TenantLabel] != "" || isOfTenant(b, external, from)) {
		return b.Tenant
	}
	return ""
}

func isOfTenant(b *blocks.Block, external labels.Labels, from origin) bool {
	return b.Thanos.Source != "" && external.IsEmpty() && from == origin{}
}

// The cluster itself records whose series were imported with each set of labels, so that every later
// run knows, and so does a backup. A record is a hidden series with only stale markers, which no query returns.

// claim records that the series which get the labels of --label are a tenant's. It refuses if they are another's.
func (r *run) claim(ctx context.Context, tenant string) error {
	const advice = "give each tenant its own --label or, if they are one tenant, name the blocks' folder after it"
	if tenant == "" {
		return nil
	}
	if len(r.Labels) == 0 && r.LiveTenant != "" && r.LiveTenant != tenant {
		return fmt.Errorf("the series of %q would be mixed with those of %q, the cluster's tenant: %s", tenant, r.LiveTenant, advice)
	}
	added, now := labels.FromMap(r.Labels), time.Now()
	records, err := r.read(ctx, r.Stored, part{span: span{max(0, r.horizon(now)), now.Add(ahead).UnixMilli()}, selector: samples.ImportsWith(added)}, labels.EmptyLabels())
	if err != nil {
		return fmt.Errorf("read which tenants the cluster has: %w", err)
	}
	for _, record := range records {
		if earlier := record.Labels().Get(samples.ImportedTenantLabel); earlier != tenant {
			return fmt.Errorf("the series of %q would be mixed with those of %q, which were imported earlier: %s", tenant, earlier, advice)
		}
	}
	if err := r.checkTenant(tenant); err != nil && len(records) == 0 {
		// Both names have been typed, since the source is a server. So it may be copied into a tenant that is new.
		if metrics, readErr := r.Stored.Metrics(ctx); readErr != nil || len(metrics) > 0 {
			return cmp.Or(readErr, err)
		}
	}
	var request remotewrite.Request
	request.Series(labels.FromStrings(model.MetricNameLabel, samples.ImportedTenant, samples.ImportedTenantLabel, tenant, samples.ImportedWithLabel, added.String()))
	request.Float(now.UnixMilli(), math.Float64frombits(value.StaleNaN)) // At this time it outlasts the history.
	if err := r.retry(ctx, func() error { return r.Send(ctx, s2.EncodeSnappy(nil, request.Bytes())) }); err != nil {
		return fmt.Errorf("record the tenant in the cluster: %w", err)
	}
	return nil
}
