package release

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	apps "k8s.io/api/apps/v1"
	batch "k8s.io/api/batch/v1"
	core "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/labels"

	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/test/harness"
)

// The chart's containers run from the image's files, with the arguments and the mounts that the chart gives them.
// They found a cluster, go through the steps of an upgrade, refill a disk that was replaced, and refuse every way back past a change of the topology.
func TestTheChartsContainersMakeACluster(t *testing.T) {
	t.Parallel()
	topology := topologyFile(t, "--kubernetes", helmRelease)
	k := &kubelet{T: t, image: unpackImage(t), dir: t.TempDir(), running: map[string]runningPod{}}
	harness.MustRun(t, harness.Program("fanout-quick"), "certs", "--topology", topology, "--out", k.folder("certs"))
	rules := "rules.files.ours=" + file(t, `groups: [{name: g, interval: 1s, query_offset: 0s, rules: [{record: doubled, expr: 2 * x}]}]`)

	for _, pod := range k.apply(render(t, topology, "--set-file", rules, "--set", "founding=true")) {
		k.start(pod)
	}
	installed := render(t, topology, "--set-file", rules)
	require.Empty(t, k.rollOut(installed), "the end of founding restarts nothing")
	client := harness.NewClient(t, "http://"+k.addresses["metrics-query-a-0"]+":9090")
	client.Write(harness.Sample(time.Now(), 21, "x")).OK()
	requireRecorded := func() {
		harness.Eventually(t, func() error {
			if r := client.Query("doubled", time.Now()); !strings.Contains(r.Body, `"42"`) {
				return fmt.Errorf("the rule has recorded %s", r.Body)
			}
			return nil
		})
	}
	requireRecorded()
	require.Equal(t, http.StatusForbidden, client.Do(http.MethodPatch, "/api/v1/settings?retention=2h", nil).Code)
	inPod := []string{"settings", "--url", "http://" + k.addresses["metrics-query-a-0"] + ":9091", "--retention", "90d"}
	require.Contains(t, harness.MustRun(t, k.image.command(nil, inPod)...), "90d")

	upgraded := render(t, topology, "--set-file", rules, "--set", "image.tag=next")
	require.Equal(t, []string{"metrics-store-a-0", "metrics-query-a-0", "metrics-query-b-0", "metrics-store-b-0", "metrics-store-c-0"}, k.rollOut(upgraded))

	lost := k.running["metrics-store-b-0"]
	lost.process.Stop(0)
	require.NoError(t, os.Rename(k.folder(lost.Name, "data"), filepath.Join(k.dir, "lost")))
	require.Empty(t, k.start(lost.PodTemplateSpec), "a replaced disk is not prepared for a new cluster")
	job := every[*batch.Job](upgraded)["metrics-rollout"].Spec.Template
	require.Contains(t, k.run(job, job.Spec.Containers[0]), "have a leader and 3 replicas")
	requireRecorded()

	changeTo := func(all manifests, refusal string) {
		guard := every[*batch.Job](all)["metrics-guard"]
		require.Equal(t, "pre-upgrade,pre-rollback", guard.Annotations["helm.sh/hook"])
		out, err := harness.Run(t, k.command(guard.Spec.Template, guard.Spec.Template.Spec.Containers[0])...)
		require.Equal(t, refusal != "", err != nil, out)
		require.Contains(t, out, refusal)
	}
	changeTo(upgraded, "")
	text, err := os.ReadFile(topology)
	require.NoError(t, err)
	fork := render(t, file(t, strings.NewReplacer("version: 1", "version: 9", "store-c-0", "store-d-0", "zone: c", "zone: d").Replace(string(text))), "--set", "zones.d=south,rollout.enabled=false")
	changeTo(fork, "would stop metrics-store-c-0, which has shards")
	harness.MustRun(t, harness.Program("fanout-quick"), "rebalance", "--topology", topology)
	require.Empty(t, k.rollOut(render(t, topology, "--set-file", rules, "--set", "image.tag=next")))
	changeTo(upgraded, "cannot go back to 1")
	k.running["metrics-query-a-0"].process.Stop(0)
	k.running["metrics-query-b-0"].process.Stop(0)
	changeTo(upgraded, "")
	changeTo(fork, "would stop the stores [metrics-store-c-0]")
}

func TestTheChartOverridesBacksUpAndRestores(t *testing.T) {
	t.Parallel()
	topology := topologyFile(t, "--kubernetes", helmRelease, "--queries", "1")
	k := &kubelet{T: t, image: unpackImage(t), dir: t.TempDir(), running: map[string]runningPod{}}
	harness.MustRun(t, harness.Program("fanout-quick"), "certs", "--topology", topology, "--out", k.folder("certs"))
	const volume = "extraVolumes: [{name: copies, persistentVolumeClaim: {claimName: copies}}], extraVolumeMounts: [{name: copies, mountPath: /client}]"
	found := func(values ...string) harness.Client {
		all := render(t, topology, append(values, "--values", file(t, fmt.Sprintf("{founding: true, runtimeConfig: {overrides: {anonymous: {drop_labels: [id]}}}, store: {%s}, backup: {to: /client, %s}}", volume, volume)))...)
		for _, pod := range k.apply(all) {
			k.start(pod)
		}
		require.Empty(t, k.rollOut(all))
		return harness.NewClient(t, "http://"+k.addresses["metrics-query-a-0"]+":9090")
	}
	now := time.Now()
	found().Write(harness.Sample(now, 21, "x", "id", "dropped")).OK()
	job := every[*batch.CronJob](render(t, topology, "--values", file(t, "backup: {to: /client, "+volume+"}")))["metrics-backup"].Spec.JobTemplate.Spec.Template
	job.Name = "backup"
	name := regexp.MustCompile(`Backup (\S+) is complete`).FindStringSubmatch(k.run(job, job.Spec.Containers[0]))[1]

	for _, pod := range k.running {
		pod.process.Stop(0)
		require.NoError(t, os.RemoveAll(k.folder(pod.Name, "data")))
	}
	require.Contains(t, found("--set", "restore.from=/client,restore.backup="+name).Strong().Query(`x{id=""}`, now).OK().Body, `"21"`)
	restored := k.running["metrics-store-a-0"]
	restored.process.Stop(0)
	require.Empty(t, k.start(restored.PodTemplateSpec), "a store that restarts is not restored again")
}

// podsOf returns the pods of all StatefulSets, in the order of their names.
func podsOf(all manifests) (pods []core.PodTemplateSpec) {
	sets := every[*apps.StatefulSet](all)
	for _, name := range slices.Sorted(maps.Keys(sets)) {
		for i := range *sets[name].Spec.Replicas {
			pod := *sets[name].Spec.Template.DeepCopy()
			pod.Name, pod.Spec.Subdomain = fmt.Sprintf("%s-%d", name, i), sets[name].Spec.ServiceName
			pod.Labels[apps.StatefulSetPodNameLabel] = pod.Name
			pods = append(pods, pod)
		}
	}
	return pods
}

// expand fills in the variable NAME, as Kubernetes does.
func expand(pod core.PodTemplateSpec, texts ...string) (expanded []string) {
	for _, text := range texts {
		expanded = append(expanded, strings.NewReplacer("$$", "$", "$(NAME)", pod.Name).Replace(text))
	}
	return expanded
}

// A kubelet stands in for Kubernetes. Each pod gets a loopback address, and each volume a folder.
type kubelet struct {
	*testing.T
	image     image
	dir       string
	addresses map[string]string
	running   map[string]runningPod
}

type runningPod struct {
	core.PodTemplateSpec
	process *launch.Process
}

func (k *kubelet) folder(names ...string) string {
	path := filepath.Join(k.dir, filepath.Join(names...))
	require.NoError(k, os.MkdirAll(path, 0o755))
	return path
}

// apply updates the ConfigMaps' files, and returns the pods as they are now specified.
func (k *kubelet) apply(all manifests) []core.PodTemplateSpec {
	for name, files := range every[*core.ConfigMap](all) {
		old, err := os.ReadDir(k.folder(name))
		require.NoError(k, err)
		for _, entry := range old {
			if _, kept := files.Data[entry.Name()]; !kept {
				require.NoError(k, os.Remove(filepath.Join(k.folder(name), entry.Name())))
			}
		}
		for key, text := range files.Data {
			require.NoError(k, os.Rename(file(k.T, text), filepath.Join(k.folder(name), key)))
		}
	}
	pods := podsOf(all)
	if k.addresses == nil {
		k.assignAddresses(pods)
	}
	return pods
}

func (k *kubelet) assignAddresses(pods []core.PodTemplateSpec) {
	k.addresses = map[string]string{}
	network := fmt.Sprintf("127.%d.%d.", 1+rand.N(250), rand.N(250))
	hosts := fmt.Sprintf("%s1 %s\n", network, helmRelease) // The Service leads to the first query node.
	for i, pod := range pods {
		k.addresses[pod.Name] = fmt.Sprint(network, i+1)
		hosts += fmt.Sprintf("%s %s.%s\n", k.addresses[pod.Name], pod.Name, pod.Spec.Subdomain)
	}
	require.NoError(k, os.WriteFile(filepath.Join(k.dir, "hosts"), []byte(hosts), 0o644))
}

func (k *kubelet) command(pod core.PodTemplateSpec, container core.Container) []string {
	mounts := []string{"--ro-bind", filepath.Join(k.dir, "hosts"), "/etc/hosts"}
	for _, mount := range container.VolumeMounts {
		source := filepath.Join(k.volume(pod, mount.Name), expand(pod, mount.SubPathExpr)[0])
		mounts = append(mounts, "--bind", source, mount.MountPath)
	}
	args := expand(pod, container.Args...)
	for i, arg := range args {
		args[i] = strings.Replace(arg, "listen=:", "listen="+k.addresses[pod.Name]+":", 1)
	}
	return k.image.command(mounts, args)
}

func (k *kubelet) volume(pod core.PodTemplateSpec, name string) string {
	for _, v := range pod.Spec.Volumes {
		switch {
		case v.Name != name:
		case v.ConfigMap != nil:
			return k.folder(v.ConfigMap.Name)
		case v.Projected != nil && len(v.Projected.Sources) > 0:
			require.Len(k, v.Projected.Sources, 1)
			return k.folder(v.Projected.Sources[0].ConfigMap.Name)
		case v.PersistentVolumeClaim != nil:
			return k.folder(v.PersistentVolumeClaim.ClaimName)
		case v.Secret != nil:
			require.Equal(k, "fanout-credentials", v.Secret.SecretName)
			return k.folder("certs", "nodes")
		}
	}
	return k.folder(pod.Name, name)
}

// run runs a container to its end, and returns what it printed.
func (k *kubelet) run(pod core.PodTemplateSpec, container core.Container) string {
	return harness.MustRun(k, k.command(pod, container)...)
}

// start returns what the pod's init containers printed.
func (k *kubelet) start(pod core.PodTemplateSpec) (printed string) {
	for _, container := range pod.Spec.InitContainers {
		printed += k.run(pod, container)
	}
	k.running[pod.Name] = runningPod{pod, harness.Start(k, k.command(pod, pod.Spec.Containers[0])...)}
	return printed
}

// rollOut applies the manifests and runs their Job, with the kubelet in place of kubectl. It returns the pods that each step restarted, if any.
func (k *kubelet) rollOut(all manifests) (steps []string) {
	pods, job := k.apply(all), every[*batch.Job](all)[helmRelease+"-rollout"].Spec.Template
	for _, container := range slices.Concat(job.Spec.InitContainers, job.Spec.Containers) {
		if container.Command == nil {
			k.run(job, container)
			continue
		}
		require.Equal(k, []string{"kubectl", "delete", "pods", "--wait", "--selector"}, slices.Concat(container.Command, container.Args[:4]))
		selector, err := labels.Parse(container.Args[4])
		require.NoError(k, err)
		var restarted []string
		for _, pod := range pods {
			if old := k.running[pod.Name]; selector.Matches(labels.Set(old.Labels)) {
				old.process.Stop(0)
				k.start(pod)
				restarted = append(restarted, pod.Name)
			}
		}
		if len(restarted) > 0 {
			steps = append(steps, strings.Join(restarted, " "))
		}
	}
	return steps
}
