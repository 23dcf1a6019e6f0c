// Package dataset generates a synthetic fleet's metrics, as untidy as a real
// fleet's: jittered and failed scrapes, pushes on no grid, restarts, and replaced
// instances.
//
// A sample is a pure function of the size, the seed, the series and the time,
// and costs the same wherever in time it lies. So the seeder, the live writer
// and the oracle agree on every bit without sharing any state.
package dataset

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

const (
	// Interval is the time between two scrapes of a target, in milliseconds.
	Interval = 15_000
	// LeastGap is the least time between two samples of a series: the period of the fastest pushers.
	LeastGap = 10_000
	// Regions is the number of values that the region label has.
	Regions = len(regionNames)
	// Clusters is the same for the cluster label.
	Clusters = 3 * Regions

	hour          = 3_600_000
	scrapesPerDay = 24 * hour / Interval

	maxJobs       = 600
	minJobTargets = 4
	namespaces    = 60
	teams         = 40
)

var regionNames = [...]string{
	"ap-east", "ap-north", "ap-south", "ap-west", "eu-east", "eu-north",
	"eu-south", "eu-west", "us-east", "us-north", "us-south", "us-west",
}

// Sizes lists the names that Spec.Size accepts.
var Sizes = []string{"small", "medium", "standin", "slice", "full", Kinds}

// A size is a fleet's number of targets, the app series of each, and the stores that it is meant for.
type size struct{ slots, appSeries, stores int }

var sizes = map[string]size{
	"small":   {100, fewAppSeries, 6},
	"medium":  {1_250, fewAppSeries, 30},
	"standin": {25_000, fewAppSeries, 300},
	"slice":   {1_250, manyAppSeries, 21},
	"full":    {25_000, manyAppSeries, 402},
	Kinds:     {appSeries: fewAppSeries, stores: 6}, // kindsJobs gives its targets
}

// Spec names one fleet and says where its history begins. Times are Unix
// milliseconds. Series go on for ever after End.
type Spec struct {
	Size string `json:"size"`
	Seed uint64 `json:"seed"`
	// End is where the seeded history ends.
	End int64 `json:"end"`
	// History is how long before End the long families begin: if zero, 7 days,
	// or 31 in an aged fleet.
	History int64 `json:"history,omitempty"`
	// ShortHistory is the same for the other families: an hour if zero.
	ShortHistory int64 `json:"shortHistory,omitempty"`
	// Aged replaces half of the targets each day, and not a tenth.
	Aged bool `json:"aged,omitempty"`
	// Kubernetes gives a third of the series to one job, with the namespaces and the names of their pods. One target
	// has up to a million, and some have no job.
	Kubernetes bool `json:"kubernetes,omitempty"`
}

// A Job is a service: a set of targets that expose the same routes.
type Job struct {
	Name, Namespace string
	Targets         int // alive at any one time

	firstSlot int
	team      string
	routes    [routesPerJob]string
	key       uint64

	shape              shape
	timing             timing
	replacedPer100Days int
	metrics            []string // sorted; nil if the job exposes every metric
}

func (j *Job) exposes(metric string) bool {
	_, listed := slices.BinarySearch(j.metrics, metric)
	return listed || j.metrics == nil
}

// A Fleet is a fixed number of slots, each held by one target at a time. It is
// safe for concurrent use.
type Fleet struct {
	spec      Spec
	size      size
	key       uint64
	jobs      []Job
	jobOfSlot []*Job
	// appFirst[m] is how many app series belong to the metrics before m.
	appFirst []int
	tables   *eventTables
}

// New returns the fleet that spec names.
func New(spec Spec) (*Fleet, error) {
	var jobs []Job
	replaced, history := replacedPer100Days, int64(7*24*hour)
	if spec.Aged {
		replaced, history = agedReplacedPer100Days, 31*24*hour
	}
	switch size := sizes[spec.Size]; {
	case spec.Size == Kinds && spec.Aged:
		return nil, fmt.Errorf("the dataset %s cannot be aged: it has a churned job instead", Kinds)
	case spec.Size == Kinds && spec.Kubernetes:
		return nil, fmt.Errorf("the dataset %s has jobs of its own, and so cannot be shaped by Kubernetes", Kinds)
	case spec.Size == Kinds:
		jobs, history = kindsJobs(), kindsHistory
	case size.slots == 0:
		return nil, fmt.Errorf("unknown dataset %q: choose one of %v", spec.Size, Sizes)
	case spec.Kubernetes:
		jobs = kubernetesJobs(size.slots, size.appSeries+otherSeries, replaced)
	default:
		jobs = services(size.slots, replaced)
	}
	spec.History = cmp.Or(spec.History, history)
	spec.ShortHistory = min(cmp.Or(spec.ShortHistory, hour), spec.History)
	f := &Fleet{spec: spec, size: sizes[spec.Size], key: hash(spec.Seed, 0)}
	f.tables = &eventTables{seed: f.key}
	f.placeJobs(jobs)
	f.appFirst = []int{0}
	for m, n := range zipf(appMetrics, f.Slots()*f.PerTarget(Apps)) {
		f.appFirst = append(f.appFirst, f.appFirst[m]+n)
	}
	return f, nil
}

// services deals the slots to as many jobs as leaves the smallest big enough.
func services(slots, replacedPer100Days int) (jobs []Job) {
	targets := zipf(maxJobs, slots)
	for targets[len(targets)-1] < minJobTargets {
		targets = zipf(len(targets)-1, slots)
	}
	for i, n := range targets {
		jobs = append(jobs, Job{Name: fmt.Sprintf("service-%03d", i), Targets: n, replacedPer100Days: replacedPer100Days})
	}
	return jobs
}

// placeJobs gives each job its slots, and draws what it is like.
func (f *Fleet) placeJobs(jobs []Job) {
	f.jobs = jobs
	for i := range f.jobs {
		job := &f.jobs[i]
		job.Namespace, job.key = namespaceName(i), hash(f.key^saltJob, int64(i))
		job.metrics = slices.Sorted(slices.Values(job.metrics))
		job.team = fmt.Sprintf("team-%02d", job.key%teams)
		for r := range job.routes {
			// One route from each part of the pool, so that no two are the same.
			const choices = len(routeNames) / routesPerJob
			job.routes[r] = routeNames[r*choices+int(hash(job.key, int64(r))%uint64(choices))]
		}
		job.firstSlot = len(f.jobOfSlot)
		f.jobOfSlot = append(f.jobOfSlot, slices.Repeat([]*Job{job}, job.Targets)...)
	}
}

// zipf splits total into n parts in the proportion 1 : 1/2 : 1/3 and so on.
func zipf(n, total int) []int {
	var harmonic float64
	for i := range n {
		harmonic += 1 / float64(i+1)
	}
	parts, left := make([]int, n), total
	for i := range parts {
		parts[i] = int(float64(total) / harmonic / float64(i+1))
		left -= parts[i]
	}
	for i := range left {
		parts[i]++
	}
	return parts
}

// Spec returns the fleet's specification, with the defaults filled in.
func (f *Fleet) Spec() Spec { return f.spec }

// Slots returns the number of targets alive at any one time.
func (f *Fleet) Slots() int { return len(f.jobOfSlot) }

// Stores returns the number of stores that the fleet is meant for.
func (f *Fleet) Stores() int { return f.size.stores }

// Dense reports whether each target has 6,000 series, nearly all of app metrics, and not 800.
func (f *Fleet) Dense() bool { return f.size.appSeries == manyAppSeries }

// Jobs returns the jobs, largest first. The caller must not change them.
func (f *Fleet) Jobs() []Job {
	if last := len(f.jobs) - 1; f.jobs[last].Name == "" {
		return f.jobs[:last]
	}
	return f.jobs
}

// Region returns the value of the region label for a number below Regions.
func Region(i int) string { return regionNames[i] }

// Cluster returns the value of the cluster label for a number below Clusters.
func Cluster(i int) string { return clusterNames[i] }

// Start returns the time before which a family has no samples.
func (f *Fleet) Start(family Family) int64 {
	if family.Long() {
		return f.spec.End - f.spec.History
	}
	return f.spec.End - f.spec.ShortHistory
}

// Targets yields every target that may have a sample in [mint, maxt].
func (f *Fleet) Targets(mint, maxt int64) iter.Seq[*Target] {
	return func(yield func(*Target) bool) {
		for slot := range f.Slots() {
			for t := range f.TargetsIn(slot, mint, maxt) {
				if !yield(t) {
					return
				}
			}
		}
	}
}

// Select yields every series that matches and may have a sample in
// [mint, maxt], in a fixed order that is not the order of their labels.
func (f *Fleet) Select(mint, maxt int64, matchers ...*labels.Matcher) iter.Seq[Series] {
	sel := newSelector(f, maxt, matchers)
	return sel.from(f.Targets(max(mint, sel.start), maxt))
}

// SelectFrom is Select among the given targets.
func (f *Fleet) SelectFrom(targets []*Target, maxt int64, matchers ...*labels.Matcher) iter.Seq[Series] {
	return newSelector(f, maxt, matchers).from(slices.Values(targets))
}
