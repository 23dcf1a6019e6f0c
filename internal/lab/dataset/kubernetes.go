package dataset

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
)

// A shape says how the slots of a job show up in labels.
type shape uint8

const (
	ownInstances shape = iota // each slot is an instance, in the job's namespace
	podsOfNodes               // each slot is a pod of some namespace, and an instance reports many of them
	podsOfOne                 // each slot is a pod, and one instance reports them all
)

const (
	podsPerNode = 25
	// hugeTargetSeries is the size of the largest target, in a fleet that has at least 16 times as many.
	hugeTargetSeries = 1_000_000
)

// kubernetesJobs gives a third of the slots to one job that reports the pods of all namespaces, some to one huge target,
// and a fiftieth to no job. That one comes last.
func kubernetesJobs(slots, seriesPerSlot, replacedPer100Days int) []Job {
	pods, huge, jobless := slots/3, min(hugeTargetSeries/seriesPerSlot, slots/16), slots/50
	jobs := append(services(slots-pods-huge-jobless, replacedPer100Days),
		Job{Name: "cadvisor", Targets: pods, shape: podsOfNodes, replacedPer100Days: replacedPer100Days},
		Job{Name: "kube-state-metrics", Targets: huge, shape: podsOfOne, replacedPer100Days: replacedPer100Days})
	slices.SortStableFunc(jobs, func(a, b Job) int { return cmp.Compare(b.Targets, a.Targets) })
	return append(jobs, Job{Targets: jobless, replacedPer100Days: replacedPer100Days})
}

func namespaceName(i int) string { return fmt.Sprintf("namespace-%02d", i%namespaces) }

// identity returns the values of the labels that depend on the shape of the target's job.
func (t *Target) identity() (instance, namespace, pod string) {
	// A slot has at most one birth a day, so the day makes a name unique.
	day := strconv.Itoa(t.birthday())
	if t.job.shape == ownInstances {
		return "10." + strconv.Itoa(t.Slot/250) + "." + strconv.Itoa(t.Slot%250) + ".1:" + day, t.job.Namespace, ""
	}
	pod = "pod-" + strconv.Itoa(t.Slot) + "-" + day
	if t.job.shape == podsOfOne {
		return "10.255.0.1:8080", t.job.Namespace, pod
	}
	// The first namespaces have the most pods.
	const steps = 1 << 10
	drawn := below(hash(t.slotKey, 0), steps)
	node := clusterNames[t.Slot%Clusters] + "-node-" + strconv.Itoa(t.Slot/Clusters/podsPerNode)
	return node + ":10250", namespaceName(drawn * drawn * namespaces / (steps * steps)), pod
}
