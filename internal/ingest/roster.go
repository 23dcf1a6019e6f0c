package ingest

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
)

const (
	// A sender counts as silent after SenderSilentAfter, and is listed for senderListedFor.
	SenderSilentAfter, senderListedFor = 5 * time.Minute, time.Hour
	// mostListed bounds the list, and so the series of its metric. It has no bearing on what is stored.
	mostListed = 4096
)

// A SenderReport says when a member of an HA group last did each of several things.
type SenderReport struct {
	Group, Name            string
	Heard, Stored, Dropped time.Time
	// Mixed is when one request had this sender in another group too. Members of different groups may well have
	// the same name, but they do not share requests. So that is one sender, with series that have their own group label.
	Mixed  time.Time
	Tenant string `json:",omitempty"`
	// Source is the value of pairs.StoredLabel in the sender's copies. It is empty before cluster version 4.
	Source string `json:",omitempty"`
}

// Merge adds what another request, or another node, tells of the same sender.
func (r *SenderReport) Merge(other SenderReport) {
	later := func(a, b time.Time) time.Time {
		if b.After(a) {
			return b
		}
		return a
	}
	r.Heard, r.Stored = later(r.Heard, other.Heard), later(r.Stored, other.Stored)
	r.Dropped, r.Mixed = later(r.Dropped, other.Dropped), later(r.Mixed, other.Mixed)
	r.Source = cmp.Or(r.Source, other.Source)
}

// A roster lists the senders of HA groups that have written through this node. It decides nothing.
type roster struct {
	mu      sync.Mutex
	reports map[[3]string]SenderReport // by tenant, group and name
	listed  map[string]int             // by tenant
	swept   time.Time
	leads   leadWatch
}

// note takes in the senders of a request that has been tallied. Their reports lack only what the list of them tells.
func (r *roster) note(tenant string, senders []SenderReport) {
	if len(senders) == 0 {
		return
	}
	groups := map[string]int{}
	for _, s := range senders {
		groups[s.Name]++
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sweep(senders[0].Heard)
	for _, s := range senders {
		key := [3]string{tenant, s.Group, s.Name}
		if before, known := r.reports[key]; known || r.takeRoom(tenant) {
			s.Tenant, s.Mixed = tenant, timeIf(groups[s.Name] > 1, s.Heard)
			s.Merge(before)
			r.reports[key] = s
		}
	}
}

func timeIf(happened bool, at time.Time) time.Time {
	if happened {
		return at
	}
	return time.Time{}
}

// senderReports is for a request that has been tallied.
func (r *request) senderReports(now time.Time) (reports []SenderReport) {
	for _, s := range r.senders {
		reports = append(reports, SenderReport{
			Group: s.GroupName, Name: s.Name, Source: s.Source.Value(), Heard: now,
			Stored: timeIf(s.leftOut < s.samples, now), Dropped: timeIf(s.dropped, now),
		})
	}
	return reports
}

// groups returns those of the senders that have copies, and are not silent.
func (r *roster) groups() (groups []pairs.Group) {
	for _, s := range r.list() {
		if s.Source != "" && time.Since(s.Heard) < SenderSilentAfter {
			groups = append(groups, pairs.ParseSource(s.Source).Group)
		}
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// takeRoom reports whether one more sender may be listed. A tenant must leave as much room as it has. The caller holds mu.
func (r *roster) takeRoom(tenant string) bool {
	room := mostListed - len(r.reports)
	if room == 0 || tenant != "" && r.listed[tenant] >= room {
		return false
	}
	r.listed[tenant]++
	return true
}

// sweep forgets the senders that have long been silent. The caller holds mu.
func (r *roster) sweep(now time.Time) {
	if now.Sub(r.swept) > time.Minute {
		maps.DeleteFunc(r.reports, func(_ [3]string, s SenderReport) bool { return now.Sub(s.Heard) > senderListedFor })
		r.swept, r.listed = now, map[string]int{}
		for key := range r.reports {
			r.listed[key[0]]++
		}
	}
}

func (r *roster) list() []SenderReport {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sweep(time.Now())
	return slices.Collect(maps.Values(r.reports))
}

// Senders returns the members of some tenants' HA groups that have written through this node in the last hour, in no order.
func (r *Router) Senders(of tenant.Scope) []SenderReport {
	return slices.DeleteFunc(r.roster.list(), func(s SenderReport) bool { return !of.Includes(s.Tenant) })
}

func describeSenders(name, condition string, more ...string) *prometheus.Desc {
	help := "For each sender of an HA group that wrote in the last 5 minutes: 1 if " + condition + ", and otherwise 0. The id tells apart groups of one name."
	return prometheus.NewDesc(name, help, append([]string{"group", "id", "sender"}, more...), nil)
}

var (
	mixedDesc    = describeSenders("fanout_ingest_ha_sender_mixed", "a request had it in another group too")
	leadsDesc    = describeSenders("fanout_ingest_ha_sender_leads", "it leads its group")
	collidesDesc = describeSenders("fanout_ingest_ha_sender_collides", "it seems to write some of the same series as an unrelated sender")
	sitesDesc    = describeSenders("fanout_ingest_ha_sender_undeclared_sites", "its group seems to have several sites that differ in the label", "label")
)

func (r *roster) Describe(descs chan<- *prometheus.Desc) {
	descs <- mixedDesc
	descs <- leadsDesc
	descs <- collidesDesc
	descs <- sitesDesc
}

func (r *roster) Collect(metrics chan<- prometheus.Metric) {
	leads, censuses := r.leads.last()
	for _, s := range r.list() {
		if time.Since(s.Heard) >= SenderSilentAfter {
			continue
		}
		if s.Tenant != "" {
			s.Group = s.Tenant + "/" + s.Group
		}
		source := pairs.ParseSource(s.Source)
		show := func(desc *prometheus.Desc, holds bool, more ...string) {
			value := 0.0
			if holds {
				value = 1
			}
			metrics <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value, append([]string{s.Group, source.Group.Prefix(), s.Name}, more...)...)
		}
		show(mixedDesc, time.Since(s.Mixed) < SenderSilentAfter)
		show(collidesDesc, censuses.Collides(source))
		site := censuses.SiteLabel(source.Group)
		show(sitesDesc, site != "", site)
		if leading := leads[source.Group]; leading != "" {
			show(leadsDesc, leading == source.Sender)
		}
	}
}
