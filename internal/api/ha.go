package api

import (
	"maps"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/ingest"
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
	// Role is "elected" or "standby", or "split" for a sender that is elected for only some of its series.
	// It is "refused" if none of its samples is either stored or a duplicate, and "silent" if it has stopped writing.
	Role      string    `json:"role"`
	LastWrite time.Time `json:"lastWrite"`
	// Mixed says that the same sender writes to another group too.
	Mixed bool `json:"mixed,omitempty"`
}

func senderFrom(r ingest.SenderReport, now time.Time) HASender {
	s := HASender{Name: r.Name, LastWrite: r.Heard.UTC(), Mixed: r.Heard.Sub(r.Mixed) < ingest.SenderSilentAfter}
	switch stored, dropped := r.Heard.Sub(r.Stored) < roleWindow, r.Heard.Sub(r.Dropped) < roleWindow; {
	case now.Sub(r.Heard) >= ingest.SenderSilentAfter:
		s.Role = "silent"
	case stored && dropped:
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
	groups := []HAGroup{}
	for _, key := range slices.SortedFunc(maps.Keys(reports), func(a, b [3]string) int { return slices.Compare(a[:], b[:]) }) {
		if len(groups) == 0 || groups[len(groups)-1].Tenant != key[0] || groups[len(groups)-1].Name != key[1] {
			groups = append(groups, HAGroup{Tenant: key[0], Name: key[1]})
		}
		group := &groups[len(groups)-1]
		group.Senders = append(group.Senders, senderFrom(reports[key], time.Now()))
	}
	return c.reply(func(e *encoder) { e.marshal(groups) }, warnings, nil)
}
