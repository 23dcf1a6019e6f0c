package pairstest

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
)

// A Sent is a sample or a marker as a sender writes it, with its replica label.
type Sent struct {
	Sample
	Tenant string
	Labels labels.Labels
}

// A Cluster is the model of all that is stored, with the default labels of HA groups. Its zero value is ready to use.
type Cluster struct {
	SiteLabels []string

	pulses    map[pairs.Group]map[pairs.Sender][]int64
	series    map[string]*series  // by Name
	spellings map[string][]string // the names of the series of each family
	origins   map[string]*origin  // by the tenant and the labels that were sent
}

type origin struct {
	pairs.Source
	shown labels.Labels
	name  string
}

// A series has the copies of what a query sees as one.
type series struct {
	labels labels.Labels // with the tenant's
	copies map[pairs.Source]map[int64]Sample
}

// family is the same for series that differ only in how le spells one number.
func (s *series) family() string {
	if n, err := strconv.ParseFloat(s.labels.Get(labels.BucketLabel), 64); err == nil {
		return labels.NewBuilder(s.labels).Set(labels.BucketLabel, fmt.Sprint(n)).Labels().String()
	}
	return s.labels.String()
}

// Name returns the key under which Views has a tenant's series.
func Name(owner string, shown labels.Labels) string {
	return labels.NewBuilder(shown).Set(tenant.StoredLabel, owner).Labels().String()
}

// sourceOf returns who has sent a series, and the labels with which it shows.
func (c *Cluster) sourceOf(owner string, sent labels.Labels) (pairs.Source, labels.Labels) {
	var group, replica []labels.Label
	shown := labels.NewBuilder(sent)
	sent.Range(func(l labels.Label) {
		switch {
		case l.Name == "__replica__" && sent.Has("cluster"), l.Name == "prometheus_replica" && sent.Has("prometheus"):
			replica = append(replica, l)
			shown.Del(l.Name)
		case l.Name == "cluster", l.Name == "prometheus", slices.Contains(c.SiteLabels, l.Name):
			group = append(group, l)
		}
	})
	if len(replica) == 0 {
		return pairs.Source{}, sent
	}
	return pairs.SourceOf(owner, group, replica), shown.Labels()
}

// Write stores some samples. Of two for one time in one copy, the first stays.
func (c *Cluster) Write(all ...Sent) {
	if c.series == nil {
		c.pulses, c.series, c.origins = map[pairs.Group]map[pairs.Sender][]int64{}, map[string]*series{}, map[string]*origin{}
		c.spellings = map[string][]string{}
	}
	for _, s := range all {
		key := s.Tenant + "|" + string(s.Labels.Bytes(nil))
		if c.origins[key] == nil {
			source, shown := c.sourceOf(s.Tenant, s.Labels)
			shown = labels.NewBuilder(shown).Set(tenant.StoredLabel, s.Tenant).Labels()
			c.origins[key] = &origin{source, shown, shown.String()}
		}
		source, shown := c.origins[key].Source, c.origins[key].shown
		c.store(c.origins[key].name, shown, source, s.Sample)
		if source.Sender == "" {
			continue
		}
		if c.pulses[source.Group] == nil {
			c.pulses[source.Group] = map[pairs.Sender][]int64{}
		}
		c.pulses[source.Group][source.Sender] = append(c.pulses[source.Group][source.Sender], pairs.Pulse(s.T))
		if name, other, ok := pairs.Counterpart(shown.Get); ok {
			if source.StandIn = true; !s.Ends() {
				s.V = 1
			}
			shown = labels.NewBuilder(shown).Set(name, other).Labels()
			c.store(shown.String(), shown, source, s.Sample)
		}
	}
}

func (c *Cluster) store(name string, shown labels.Labels, source pairs.Source, s Sample) {
	if c.series[name] == nil {
		c.series[name] = &series{shown, map[pairs.Source]map[int64]Sample{}}
		family := c.series[name].family()
		c.spellings[family] = append(c.spellings[family], name)
	}
	copies := c.series[name].copies
	if copies[source] == nil {
		copies[source] = map[int64]Sample{}
	}
	if _, taken := copies[source][s.T]; !taken {
		copies[source][s.T] = s
	}
}

// Delete drops every copy of some series. The pulses stay.
func (c *Cluster) Delete(matches func(shown labels.Labels) bool) {
	maps.DeleteFunc(c.series, func(_ string, s *series) bool { return matches(s.labels) })
}

// Turns returns each group's.
func (c *Cluster) Turns() map[pairs.Group]pairs.Turns {
	turns := map[pairs.Group]pairs.Turns{}
	for group, pulses := range c.pulses {
		for sender, own := range pulses {
			pulses[sender] = distinct(own)
		}
		turns[group] = Turns(pulses)
	}
	return turns
}

// Views returns what selectors without a replica label see, by Name. A series of which nothing shows is left out.
func (c *Cluster) Views() map[string]History {
	views, turns := map[string]History{}, c.Turns()
	for name, s := range c.series {
		if view := View(c.copiesOf(s), pairs.KindOf(s.labels.Get), turns); len(view) > 0 {
			views[name] = view
		}
	}
	return views
}

// copiesOf gives each sender one history. At one time, a sample goes before a marker, and one in the series' own spelling before all.
func (c *Cluster) copiesOf(s *series) map[pairs.Source]History {
	copies := map[pairs.Source]History{}
	add := func(from *series) {
		for source, own := range from.copies {
			isElsewhere := from != s || source.StandIn
			source.StandIn = false
			for _, sample := range own {
				sample.Elsewhere = isElsewhere
				if from == s || source.Sender != "" {
					copies[source] = append(copies[source], sample)
				}
			}
		}
	}
	add(s)
	for _, name := range c.spellings[s.family()] {
		if rival := c.series[name]; rival != nil && rival != s {
			add(rival)
		}
	}
	for source, own := range copies {
		slices.SortFunc(own, func(a, b Sample) int { return cmp.Or(cmp.Compare(a.T, b.T), cmp.Compare(a.rank(), b.rank())) })
		copies[source] = slices.CompactFunc(own, func(a, b Sample) bool { return a.T == b.T })
	}
	return copies
}

func (s Sample) rank() int {
	switch {
	case s.Ends() && s.Elsewhere:
		return 3
	case s.Ends():
		return 2
	case s.Elsewhere:
		return 1
	}
	return 0
}
