package settings

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/version"
)

// Every change of the settings passes Decide, or else Succeeding, which shortens nothing. So only a stated wish drops
// history: nothing that is absent does, be it a key, a file or a tenant's name.

// A Wish is all that has been stated about retentions, for one change.
type Wish struct {
	User, Client string        // who has sent the command, and from where
	Cluster      time.Duration // its --retention, or 0
	Change       retention.Change
	Files        Files
	HA           []retention.HALabels // of the node that decides
}

// Files is what the query nodes' files of overrides say.
type Files struct {
	// Longest has each tenant's longest retention on any node. One node's word is enough to keep samples longer.
	Longest map[string]time.Duration
	// Agreed has the retentions that the current files of all nodes state, if there are at least two nodes.
	Agreed map[string]time.Duration
	// AsOf is the version of the settings before the nodes were asked. A later one may come from a newer file, and voids Agreed.
	AsOf uint64
	// Detached names a node whose file has overrides for the heir that it lacks for the heir's next name, or a shorter retention for that.
	Detached string
	// HeirHasSeries is found out only if Longest has the heir's next name. An empty cluster may take a name that is kept less long.
	HeirHasSeries bool
}

// ByFiles is the author of a shortening that Files.Agreed has stated.
const ByFiles = "every query node's file of overrides"

// Rules returns the part of the settings that decides how long each series is kept.
func (s Settings) Rules() retention.Rules {
	return retention.Rules{Policy: s.Retentions.Policy(), Cluster: s.Retention, Heir: s.Heir()}
}

// Decide completes an edit of s with the retentions of a wish, and returns what then gets shorter. It refuses to shorten
// anything that the wish does not state. The version stays as it is.
func (s Settings) Decide(edited Settings, w Wish, now time.Time) (_ Settings, shortened []Notice, _ error) {
	heir, rules := edited.Heir(), edited.Rules()
	if heir != s.Heir() && w.Files.Detached != "" {
		return s, nil, fmt.Errorf("the cluster's series belong to %[1]q, and under the name %[2]q they would lose the overrides that %[3]s has for them, so nothing was changed: "+
			"first give %[2]s the keys of %[1]s, with no shorter retention, in every query node's file", s.Heir(), heir, w.Files.Detached)
	}
	if w.Files.AsOf != s.Version {
		w.Files.Agreed = nil
	}
	rules.Heir = s.Heir()
	rules = rules.Renamed(heir)
	rules.Policy = rules.With(w.Change)
	if stated, had := w.Files.Longest[heir], s.Rules().OfTenant(s.Heir(), edited.Retention); heir != s.Heir() && w.Files.HeirHasSeries && rules.Tenants[heir] == 0 && stated < had {
		return s, nil, fmt.Errorf("the cluster's series belong to %[1]q, and under the name %[2]q the overrides would cut their retention from %[3]s to %[4]s, so nothing was changed: "+
			"first give %[2]s no shorter retention in every query node's file, or shorten that of %[1]s", s.Heir(), heir, model.Duration(had), model.Duration(stated))
	}
	for name, keep := range w.Files.Longest {
		mayTake := keep >= cmp.Or(rules.FromFile[name], rules.Cluster) || keep == w.Files.Agreed[name]
		if mayTake && keep >= edited.LateWindow && edited.ClusterVersion >= version.V4 {
			rules.FromFile[name] = keep
		}
	}
	for _, ha := range w.HA {
		rules.Policy = rules.KeepingCopies(ha)
	}
	edited.Retentions = edited.Retentions.WithPolicy(rules.Policy)
	if edited == s {
		return s, nil, nil
	}
	if err := edited.Validate(); err != nil {
		return s, nil, err
	}
	before := s.Rules()
	for _, one := range before.ShortenedIn(rules) {
		by := w.authorOf(one, before, heir)
		if by == "" {
			return s, nil, unstated(one, s.Heir(), heir)
		}
		shortened = append(shortened, Notice{one, by, now.UnixMilli()})
	}
	if edited.ClusterVersion >= version.V5 {
		edited.notices = encodeNotices(edited.Standing(append(s.noticesFor(heir), shortened...), now))
	}
	return edited, shortened, nil
}

// authorOf returns who has stated a shortening, or "" if nobody has.
func (w Wish) authorOf(s retention.Shortening, before retention.Rules, heir string) string {
	_, stated := w.Change.Tenants[s.Tenant]
	switch {
	case s.Selector != "": // One filter's change can uncover another, but so can the heir's new name.
		stated = slices.ContainsFunc(w.Change.Filters, func(f retention.Filter) bool { return f.Selector == s.Selector || heir == before.Heir })
	case stated:
	case s.Tenant != "" && s.To == w.Files.Agreed[s.Tenant]:
		return ByFiles
	default:
		stated = before.OfTenant(s.Tenant, 0) == 0 && w.Cluster > 0 && s.To >= w.Cluster
	}
	switch {
	case !stated:
		return ""
	case w.User == "":
		return "a client without a user"
	}
	return "the user " + w.User
}

func unstated(s retention.Shortening, heir, next string) error {
	from, to := model.Duration(s.From), model.Duration(s.To)
	if heir != next {
		return fmt.Errorf("the cluster's series belong to %q, and under the name %q the filter %s would cut the retention of some from %s to %s, so nothing was changed: "+
			"first make the --%s match both names or neither", heir, next, s.Selector, from, to, retention.FilterFlag)
	}
	return fmt.Errorf("that would cut the retention of %s from %s to %s, which nobody has asked for, so nothing was changed", s.Of(), from, to)
}
