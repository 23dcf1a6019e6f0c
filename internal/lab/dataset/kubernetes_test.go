package dataset

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestAFleetThatKubernetesHasShaped(t *testing.T) {
	const now = 1_800_000_000_000
	f, err := New(Spec{Size: "small", Seed: 1, End: now, Kubernetes: true})
	require.NoError(t, err)
	count := func(name, value string) (series int, namespaces, instances map[string]bool) {
		namespaces, instances = map[string]bool{}, map[string]bool{}
		for s := range f.Select(now, now, labels.MustNewMatcher(labels.MatchRegexp, name, value)) {
			if ls := s.Labels(); s.Target.AliveAt(now) {
				series++
				namespaces[ls.Get("namespace")], instances[ls.Get("instance")] = true, true
			}
		}
		return series, namespaces, instances
	}
	all, _, _ := count("job", ".*")
	distinct := map[string]bool{}
	for s := range f.Select(now, now) {
		distinct[s.Labels().String()] = s.Target.AliveAt(now)
	}
	require.GreaterOrEqual(t, len(distinct), all)

	pods, namespaces, _ := count("job", "cadvisor")
	require.InEpsilon(t, all/3, pods, 0.02)
	require.Greater(t, len(namespaces), 10)
	huge, _, instances := count("job", "kube-state-metrics")
	require.Len(t, instances, 1)
	withPod, _, _ := count("pod", "pod-.+")
	require.Equal(t, pods+huge, withPod)
	jobless, _, _ := count("job", "")
	require.InEpsilon(t, all/50, jobless, 0.01)

	full, err := New(Spec{Size: "full", End: now, Kubernetes: true})
	require.NoError(t, err)
	for _, job := range full.Jobs() {
		require.NotEmpty(t, job.Name)
		if job.shape == podsOfOne {
			require.InEpsilon(t, hugeTargetSeries, 6000*job.Targets, 0.01)
		}
	}
}
