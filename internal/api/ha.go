package api

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/api/response"
	"github.com/fanoutdb/fanout/internal/ingest"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
)

const (
	methodSenders = "senders"
	// roleWindow is how much of a sender's latest writing its role tells of.
	roleWindow = time.Minute
)

// An HAGroup is one element of /api/v1/status/ha.
type HAGroup struct {
	Tenant  string     `json:"tenant,omitempty"`
	Name    string     `json:"name"`
	Senders []HASender `json:"senders"`
}

// An HASender is a member of an HA group that has written in the last hour.
type HASender struct {
	Name string `json:"name"`
	// Role is "elected" for the sender that leads its group, and "standby" for any other. It is "refused" if none of
	// its samples is either stored or a duplicate, "silent" if it has stopped writing, and "unknown" if no store says who leads.
	// Before cluster version 4 it is "split" for a sender that is elected for only some of its series.
	Role      string    `json:"role"`
	LastWrite time.Time `json:"lastWrite"`
	// Mixed says that the same sender writes to another group too.
	Mixed bool `json:"mixed,omitempty"`
}

// senderFrom takes the sender that leads each group, or nil if those are not known.
func senderFrom(r ingest.SenderReport, leads map[pairs.Group]pairs.Sender, now time.Time) HASender {
	source := pairs.ParseSource(r.Source)
	s := HASender{Name: r.Name, LastWrite: r.Heard.UTC(), Mixed: r.Heard.Sub(r.Mixed) < ingest.SenderSilentAfter}
	switch stored, dropped := r.Heard.Sub(r.Stored) < roleWindow, r.Heard.Sub(r.Dropped) < roleWindow; {
	case now.Sub(r.Heard) >= ingest.SenderSilentAfter:
		s.Role = "silent"
	case stored && r.Source != "" && leads == nil:
		s.Role = "unknown"
	case stored && r.Source != "" && leads[source.Group] != source.Sender:
		s.Role = "standby"
	case stored && r.Source == "" && dropped:
		s.Role = "split"
	case stored:
		s.Role = "elected"
	case dropped:
		s.Role = "standby"
	default:
		s.Role = "refused"
	}
	return s
}

// haStatus lists the HA groups that any query node has heard from.
func (s *server) haStatus(c *call) error {
	const longestReply = 8 << 20
	lists, warnings, err := gather(s, c, methodSenders, "senders", longestReply, s.Ingest.Senders)
	if err != nil {
		return err
	}
	reports := map[[3]string]ingest.SenderReport{}
	for _, r := range slices.Concat(lists...) {
		key := [3]string{r.Tenant, r.Group, r.Name}
		r.Merge(reports[key])
		reports[key] = r
	}
	sorted := slices.SortedFunc(maps.Values(reports), func(a, b ingest.SenderReport) int {
		return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Group, b.Group), cmp.Compare(groupOf(a), groupOf(b)), cmp.Compare(a.Name, b.Name))
	})
	leads, err := s.leadingSenders(c.Context(), sorted)
	if err != nil {
		warnings = append(warnings, fmt.Sprintf("no store has said which senders lead: %v", err))
	}
	groups := []HAGroup{}
	for i, r := range sorted {
		if i == 0 || r.Tenant != sorted[i-1].Tenant || r.Group != sorted[i-1].Group || groupOf(r) != groupOf(sorted[i-1]) {
			groups = append(groups, HAGroup{Tenant: r.Tenant, Name: r.Group})
		}
		group := &groups[len(groups)-1]
		group.Senders = append(group.Senders, senderFrom(r, leads, time.Now()))
	}
	return c.reply(func(e *response.Encoder) { e.Marshal(groups) }, warnings, nil)
}

// groupOf tells apart groups of one name, such as prometheus-operator's shards.
func groupOf(r ingest.SenderReport) pairs.Group { return pairs.ParseSource(r.Source).Group }

// leadingSenders returns the sender that leads the group of each of some sorted reports. Without turns, that is the first by name.
func (s *server) leadingSenders(ctx context.Context, sorted []ingest.SenderReport) (map[pairs.Group]pairs.Sender, error) {
	first := map[pairs.Group]pairs.Sender{}
	for _, r := range slices.Backward(sorted) {
		if source := pairs.ParseSource(r.Source); r.Source != "" {
			first[source.Group] = source.Sender
		}
	}
	leads, err := s.Ingest.LeadingSenders(ctx, slices.Collect(maps.Keys(first)))
	if err != nil {
		return nil, err
	}
	for group, sender := range first {
		leads[group] = cmp.Or(leads[group], sender)
	}
	return leads, nil
}
