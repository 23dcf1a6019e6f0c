package dataset

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"sort"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
)

// A Family is a metric, or a group of metrics that are made the same way.
type Family uint8

// The families, with the number of series that each target has.
const (
	Requests  Family = iota // http_requests_total: 80
	Durations               // http_request_duration_seconds, a classic histogram: 14
	CPU                     // container_cpu_usage_seconds_total: 1
	Memory                  // container_memory_working_set_bytes: 1
	PodInfo                 // kube_pod_info: 1
	Up                      // up: 1
	RPCs                    // rpc_duration_seconds, a native histogram: 1, on one target in ten
	Shipments               // shipment_events_total: 200
	Apps                    // app_metric_0000 to app_metric_1999: 502 or 5,702, less the native histogram
)

const (
	nameLabel    = "__name__"
	routesPerJob = 8
	appMetrics   = 2_000
	lanes        = 400

	// With so many app series, a target has 800 series in all, or 6,000.
	fewAppSeries, manyAppSeries = 502, 5_702
	otherSeries                 = 298
)

// Families lists every family, the long ones first.
var Families = []Family{Requests, Durations, CPU, Memory, PodInfo, Up, RPCs, Shipments, Apps}

// Long reports whether the family has the long history.
func (f Family) Long() bool { return f < Shipments }

// PerTarget returns how many series of the family a target has at most.
func (f *Fleet) PerTarget(family Family) int {
	return [...]int{80, 14, 1, 1, 1, 1, 1, 200, f.size.appSeries}[family]
}

func (f Family) names() []string { return metricNames[f] }

var (
	metricNames = [...][]string{
		Requests:  {"http_requests_total"},
		Durations: {"http_request_duration_seconds_bucket", "http_request_duration_seconds_sum", "http_request_duration_seconds_count"},
		CPU:       {"container_cpu_usage_seconds_total"},
		Memory:    {"container_memory_working_set_bytes"},
		PodInfo:   {"kube_pod_info"},
		Up:        {"up"},
		RPCs:      {"rpc_duration_seconds"},
		Shipments: {"shipment_events_total"},
		Apps:      names(appMetrics, func(i int) string { return fmt.Sprintf("app_metric_%04d", i) }),
	}
	methods    = [...]string{"GET", "POST"}
	statuses   = [...]string{"200", "400", "404", "500", "503"}
	routeNames = [...]string{
		"/", "/login", "/logout", "/api/users", "/api/accounts", "/api/sessions",
		"/api/orders", "/api/carts", "/api/checkout", "/api/items", "/api/search", "/api/reviews",
		"/api/payments", "/api/invoices", "/api/refunds", "/api/shipments", "/api/tracking", "/api/returns",
		"/api/events", "/api/reports", "/api/exports", "/api/settings", "/api/uploads", "/api/webhooks",
	}
	bucketNames    = [...]string{"0.005", "0.01", "0.025", "0.05", "0.1", "0.25", "0.5", "1.0", "2.5", "5.0", "10.0", "+Inf"}
	containerNames = [...]string{"app", "server", "worker", "main"}
	laneNames      = names(lanes, func(i int) string { return fmt.Sprintf("lane-%03d", i) })
	kindNames      = names(manyAppSeries, func(i int) string { return "kind-" + strconv.Itoa(i) })
)

func names(n int, name func(i int) string) []string {
	all := make([]string, n)
	for i := range all {
		all[i] = name(i)
	}
	return all
}

// A Series is one of a target's series. It is small, and copied freely.
type Series struct {
	Target *Target
	Family Family
	index  uint16 // among the target's series of that family
	metric uint16 // among the family's names
}

// A Position orders series by slot, then by their targets' births, and then as a target yields them.
type Position uint64

// Position returns the series' place in that order.
func (s Series) Position() Position {
	return Position(s.Target.Slot)<<48 | Position(s.Target.birthday())<<32 | Position(s.Family)<<16 | Position(s.index)
}

// Slot returns the slot of the series at a position.
func (p Position) Slot() int { return int(p >> 48) }

// Series yields the target's series of one family.
func (t *Target) Series(family Family) iter.Seq[Series] {
	return t.seriesOf(metricRange{family, 0, len(family.names())})
}

// A metricRange is the metrics from first to before end, among a family's names.
type metricRange struct {
	family     Family
	first, end int
}

func (t *Target) seriesOf(metrics metricRange) iter.Seq[Series] {
	return func(yield func(Series) bool) {
		family, count := metrics.family, t.seriesIn(metrics.family)
		for i := sort.Search(count, func(i int) bool { return t.metricOf(family, i) >= metrics.first }); i < count; i++ {
			s := Series{t, family, uint16(i), uint16(t.metricOf(family, i))}
			if int(s.metric) >= metrics.end || t.job.exposes(s.Name()) && !yield(s) {
				return
			}
		}
	}
}

// seriesIn returns how many series of a family the target has, if its job exposes them.
// A native histogram takes the place of an app series, so every target has as many in all.
func (t *Target) seriesIn(family Family) int {
	// One slot of each ten, and another one each time, so that all regions have some.
	native := t.Slot%10 == t.Slot/10%10
	switch {
	case t.job.metrics != nil:
	case family == PodInfo && t.job.shape != ownInstances: // Dashboards join it on the instance.
		return 0
	case family == RPCs && !native, family == Apps && native:
		return t.fleet.PerTarget(family) - 1
	}
	return t.fleet.PerTarget(family)
}

// Labels returns the series' labels.
func (s Series) Labels() labels.Labels {
	var pairs [10]labels.Label
	return labels.New(s.AppendLabels(pairs[:0])...)
}

// AppendLabels appends the series' labels to dst, sorted by name.
func (s Series) AppendLabels(dst []labels.Label) []labels.Label {
	var scratch [4]labels.Label
	own, shared := s.appendOwnLabels(scratch[:0]), s.Target.labels
	for len(own) > 0 && len(shared) > 0 {
		if own[0].Name < shared[0].Name {
			dst, own = append(dst, own[0]), own[1:]
		} else {
			dst, shared = append(dst, shared[0]), shared[1:]
		}
	}
	return append(append(dst, own...), shared...)
}

// Name returns the series' metric name.
func (s Series) Name() string { return s.Family.names()[s.metric] }

// appendOwnLabels appends the labels that are not the target's, sorted by name.
func (s Series) appendOwnLabels(dst []labels.Label) []labels.Label {
	t, i := s.Target, int(s.index)
	add := func(name, value string) { dst = append(dst, labels.Label{Name: name, Value: value}) }
	add(nameLabel, s.Name())
	switch s.Family {
	case Durations:
		if i < len(bucketNames) {
			add("le", bucketNames[i])
		}
		add("route", t.job.routes[t.Slot%routesPerJob])
	case Apps:
		add("kind", kindNames[(t.fleet.appPosition(t.Slot, i)-t.fleet.appFirst[s.metric])/t.fleet.Slots()])
	case Requests:
		add("method", methods[i/len(statuses)/routesPerJob])
		add("route", t.job.routes[i/len(statuses)%routesPerJob])
		add("status", statuses[i%len(statuses)])
	case CPU, Memory:
		add("container", containerNames[below(t.job.key>>32, len(containerNames))])
	case PodInfo:
		// About twenty targets share a node.
		nodes := 1 + t.fleet.Slots()/Clusters/20
		add("node", clusterNames[t.Slot%Clusters]+"-node-"+strconv.Itoa(below(hash(t.key, 0), nodes)))
		add("team", t.job.team)
	case Shipments:
		// hash never maps two numbers to one, so no two series share an id.
		id := hash(t.fleet.key, int64(t.Slot)<<32|int64(t.birthday())<<16|int64(i))
		add("lane", laneNames[below(id, lanes)])
		add("shipment_id", strconv.FormatUint(id, 32))
	}
	return dst
}

func (t *Target) metricOf(family Family, index int) int {
	switch family {
	case Durations:
		return max(0, index-len(bucketNames)+1)
	case Apps:
		return t.fleet.appMetricAt(t.fleet.appPosition(t.Slot, index))
	}
	return 0
}

// appPosition lays the fleet's app series out in rows of one a slot. Each metric
// has a stretch of them, and its rows are its kinds.
func (f *Fleet) appPosition(slot, index int) int { return index*f.Slots() + slot }

func (f *Fleet) appMetricAt(position int) int { return sort.SearchInts(f.appFirst, position+1) - 1 }

// AppMetric draws one of a job's app series, and returns its metric. So the job
// always has that metric, and large metrics are drawn more often than small ones.
func (f *Fleet) AppMetric(job Job, r *rand.Rand) (name string, counter bool) {
	metric := f.appMetricAt(f.appPosition(job.firstSlot+r.IntN(job.Targets), r.IntN(f.PerTarget(Apps)-1)))
	return Apps.names()[metric], metric%2 == 0
}
