package release

import (
	"bufio"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	apps "k8s.io/api/apps/v1"
	batch "k8s.io/api/batch/v1"
	core "k8s.io/api/core/v1"
	networking "k8s.io/api/networking/v1"
	policy "k8s.io/api/policy/v1"
	rbac "k8s.io/api/rbac/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/apimachinery/pkg/util/validation"
	"k8s.io/apimachinery/pkg/util/yaml"

	"github.com/fanoutdb/fanout/internal/base/release"
	"github.com/fanoutdb/fanout/test/harness"
)

const helmRelease = "metrics"

func file(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o644))
	return path
}

func topologyFile(t *testing.T, flags ...string) string {
	return file(t, harness.MustRun(t, append([]string{harness.Program("fanout-quick"), "topology"}, flags...)...))
}

// helm returns the command that renders the chart with the values that it requires, and these.
func helm(t *testing.T, topology string, values ...string) []string {
	return append([]string{
		harness.Need(t, "helm"), "template", helmRelease, root + "/deploy/helm/fanout", "--kube-version", "1.30.0",
		"--set-file", "topology=" + topology, "--set", "image.repository=fanout,zones.a=east,zones.b=north,zones.c=west,rollout.wait=2m",
	}, values...)
}

type manifests []runtime.Object

// render decodes the chart's objects into Kubernetes's own types. An unknown or repeated field is an error, as is a value of the wrong type.
func render(t *testing.T, topology string, values ...string) (all manifests) {
	scheme, groups := runtime.NewScheme(), runtime.SchemeBuilder{apps.AddToScheme, batch.AddToScheme, core.AddToScheme, networking.AddToScheme, policy.AddToScheme, rbac.AddToScheme}
	require.NoError(t, groups.AddToScheme(scheme))
	decoder := serializer.NewCodecFactory(scheme, serializer.EnableStrict).UniversalDeserializer()
	documents := yaml.NewYAMLReader(bufio.NewReader(strings.NewReader(harness.MustRun(t, helm(t, topology, values...)...))))
	for {
		text, err := documents.Read()
		if errors.Is(err, io.EOF) {
			return all
		}
		require.NoError(t, err)
		if strings.Contains(string(text), "kind: ServiceMonitor") { // Its type is not Kubernetes's own.
			require.NoError(t, yaml.UnmarshalStrict(text, new(map[string]any)))
			continue
		}
		object, _, err := decoder.Decode(text, nil, nil)
		require.NoError(t, err, "%s", text)
		require.Empty(t, validation.IsDNS1035Label(object.(meta.Object).GetName()))
		all = append(all, object)
	}
}

// every returns the objects of one kind, by name.
func every[T meta.Object](all manifests) map[string]T {
	found := map[string]T{}
	for _, object := range all {
		if typed, ok := object.(T); ok {
			found[typed.GetName()] = typed
		}
	}
	return found
}

func selected(t *testing.T, selector *meta.LabelSelector, pods []core.PodTemplateSpec) (names []string) {
	parsed, err := meta.LabelSelectorAsSelector(selector)
	require.NoError(t, err)
	for _, pod := range pods {
		if parsed.Matches(labels.Set(pod.Labels)) {
			names = append(names, strings.TrimPrefix(pod.Name, helmRelease+"-"))
		}
	}
	return names
}

func TestTheChartIsValidWithEveryValueSet(t *testing.T) {
	t.Parallel()
	all := render(t, topologyFile(t, "--kubernetes", helmRelease, "--stores", "4"), "--values", "testdata/values.yaml")
	pods := podsOf(all)
	stores, queries := []string{"store-a-0", "store-a-1", "store-b-0", "store-c-0"}, []string{"query-a-0", "query-b-0"}

	for zone, place := range map[string]string{"a": "east", "b": "north", "c": "west"} {
		set := every[*apps.StatefulSet](all)["metrics-store-"+zone]
		require.Equal(t, map[string]string{"topology.kubernetes.io/zone": place, "disk": "local"}, set.Spec.Template.Spec.NodeSelector)
	}
	for _, set := range every[*apps.StatefulSet](all) {
		require.Len(t, selected(t, set.Spec.Selector, pods), int(*set.Spec.Replicas))
		require.Equal(t, "data", set.Spec.VolumeClaimTemplates[0].Name, "every node keeps its folder")
	}
	budgets, services := every[*policy.PodDisruptionBudget](all), every[*core.Service](all)
	require.Equal(t, stores, selected(t, budgets["metrics-store-a-0"].Spec.Selector, pods), "they all share shards")
	require.Equal(t, 3, budgets["metrics-store-a-0"].Spec.MinAvailable.IntValue())
	require.Equal(t, queries, selected(t, budgets["metrics-query"].Spec.Selector, pods))

	rollout := every[*batch.Job](all)["metrics-rollout"].Spec.Template
	rollout.Name = "rollout"
	pods = append(pods, rollout)
	require.Equal(t, queries, selected(t, meta.SetAsLabelSelector(services["metrics"].Spec.Selector), pods))
	ingress := every[*networking.NetworkPolicy](all)["metrics"].Spec.Ingress
	require.Equal(t, slices.Concat(queries, stores), selected(t, ingress[0].From[0].PodSelector, pods), "only nodes reach RPC")
	require.Contains(t, selected(t, ingress[1].From[0].PodSelector, pods), "rollout")

	for _, pod := range pods {
		for _, container := range slices.Concat(pod.Spec.InitContainers, pod.Spec.Containers) {
			require.Contains(t, []string{"fanout:" + release.Name, "kubectl:1"}, container.Image)
			for _, mount := range container.VolumeMounts {
				declared := slices.ContainsFunc(pod.Spec.Volumes, func(v core.Volume) bool { return v.Name == mount.Name })
				require.True(t, declared || mount.Name == "data", "%s mounts %s", pod.Name, mount.Name)
			}
		}
	}
	require.Subset(t, expand(pods[0], pods[0].Spec.Containers[0].Args...), []string{
		"--name=metrics-query-a-0", "--alertmanager-url=http://am:9093", `--web.cors.origin=^(a: "b" #$(NAME))$`,
	})
}

func TestQueryNodesRunInTheirZonesAndAZoneMayBeEvicted(t *testing.T) {
	t.Parallel()
	topology := topologyFile(t, "--kubernetes", helmRelease, "--stores", "12", "--queries", "6")
	all := render(t, topology, "--set", "credentialsSecrets.b=of-b")
	pods := podsOf(all)
	for _, pod := range pods {
		zone := strings.Split(pod.Name, "-")[2]
		require.Equal(t, map[string]string{"a": "east", "b": "north", "c": "west"}[zone], pod.Spec.NodeSelector["topology.kubernetes.io/zone"], pod.Name)
		require.Equal(t, zone == "b", slices.ContainsFunc(pod.Spec.Volumes, func(v core.Volume) bool { return v.Secret != nil && v.Secret.SecretName == "of-b" }), pod.Name)
	}
	budgets := every[*policy.PodDisruptionBudget](all)
	require.Len(t, budgets, 5)
	require.Equal(t, 2, budgets["metrics-query"].Spec.MaxUnavailable.IntValue())
	for _, i := range []string{"0", "1", "2", "3"} {
		budget := budgets["metrics-store-a-"+i].Spec
		require.Equal(t, []string{"store-a-" + i, "store-b-" + i, "store-c-" + i}, selected(t, budget.Selector, pods))
		require.Equal(t, 2, budget.MinAvailable.IntValue())
	}

	harness.MustRun(t, harness.Program("fanout-quick"), "rebalance", "--topology", topology, "--retire", "metrics-store-a-3")
	require.Len(t, every[*policy.PodDisruptionBudget](render(t, topology)), 2, "a store that hands over may share a shard with any")
}

// 0.3.0 gave query nodes no zone in their names.
func TestQueryNodesWithoutAZoneInTheirNamesShareASet(t *testing.T) {
	t.Parallel()
	text, err := os.ReadFile(topologyFile(t, "--kubernetes", helmRelease))
	require.NoError(t, err)
	set := every[*apps.StatefulSet](render(t, file(t, strings.NewReplacer("query-a-0", "query-0", "query-b-0", "query-1").Replace(string(text)))))["metrics-query"]
	require.EqualValues(t, 2, *set.Spec.Replicas)
	require.Empty(t, set.Spec.Template.Spec.NodeSelector)
	require.Len(t, set.Spec.Template.Spec.TopologySpreadConstraints, 1)
}

func TestTheChartPutsRuleFilesIntoTheirTenantsFolders(t *testing.T) {
	t.Parallel()
	all := render(t, topologyFile(t, "--kubernetes", helmRelease), "--set", "query.extraArgs={--tenants},rules.tenants.a.files.api=first,rules.tenants.Team_B.files.api=second")
	pod := every[*apps.StatefulSet](all)["metrics-query-a"].Spec.Template.Spec
	require.Contains(t, pod.Containers[0].Args, "--rule-files=/tenants/*/*.y*ml")
	files := map[string]string{}
	for _, mount := range pod.Containers[0].VolumeMounts {
		i := slices.IndexFunc(pod.Volumes, func(v core.Volume) bool { return v.Name == mount.Name && v.Projected != nil })
		if i < 0 {
			continue
		}
		for _, source := range pod.Volumes[i].Projected.Sources {
			for name, text := range every[*core.ConfigMap](all)[source.ConfigMap.Name].Data {
				files[mount.MountPath+"/"+name] = text
			}
		}
	}
	require.Equal(t, map[string]string{"/tenants/a/api.yaml": "first", "/tenants/Team_B/api.yaml": "second"}, files)
}

func TestTheChartOpensTheSettingsOnlyToAdminsOrOnRequest(t *testing.T) {
	t.Parallel()
	topology := topologyFile(t, "--kubernetes", helmRelease)
	for values, open := range map[string]bool{
		"founding=false":            false,
		"http.serverSecret=web":     false, // It may have only TLS.
		"query.enableSettings=true": true,
		"http.serverSecret=web,query.extraArgs={--admins=ann}":                            true,
		"http.serverSecret=web,query.extraArgs={--admins,ann}":                            true,
		"http.serverSecret=web,query.extraArgs={--admins=ann},query.enableSettings=false": false,
	} {
		args := every[*apps.StatefulSet](render(t, topology, "--set", values))["metrics-query-a"].Spec.Template.Spec.Containers[0].Args
		require.Equal(t, open, slices.ContainsFunc(args, func(arg string) bool { return strings.Contains(arg, "enable-") }), values)
	}
}

func TestTheRolloutTakesEitherSchemeUntilTheQueryNodesHaveRestarted(t *testing.T) {
	t.Parallel()
	job := every[*batch.Job](render(t, topologyFile(t, "--kubernetes", helmRelease), "--set", "http.tls=true"))["metrics-rollout"].Spec.Template.Spec
	oldQueryNodes := 2
	for _, step := range slices.Concat(job.InitContainers, job.Containers) {
		if step.Command == nil {
			require.Equal(t, oldQueryNodes > 0, slices.Contains(step.Args, "--either-scheme"), step.Name)
		} else if strings.Contains(step.Args[len(step.Args)-1], "metrics-query") {
			oldQueryNodes--
		}
	}
	require.Zero(t, oldQueryNodes)
}

func TestAKeyWithNoValueIsEmptyOrIsRefusedByName(t *testing.T) {
	t.Parallel()
	text, err := os.ReadFile(root + "/deploy/helm/fanout/values.yaml")
	require.NoError(t, err)
	var defaults map[string]any
	require.NoError(t, yaml.Unmarshal(text, &defaults))
	topology := topologyFile(t, "--kubernetes", helmRelease)
	var check func(prefix string, values map[string]any)
	check = func(prefix string, values map[string]any) {
		for key, value := range values {
			out, err := harness.Run(t, helm(t, topology, "--set", prefix+key+"=null")...)
			if err != nil {
				require.NotRegexp(t, `executing "|nil pointer|reflect`, out, prefix+key)
				require.Contains(t, out, key)
				require.NotContains(t, []string{"rules", "alertmanager", "http"}, strings.Split(prefix+key, ".")[0], out)
			}
			require.NotContains(t, out, "<no value>", prefix+key)
			if inner, ok := value.(map[string]any); ok && key != "resources" {
				check(prefix+key+".", inner)
			}
		}
	}
	check("", defaults)
	render(t, topology, "--values", file(t, "store: {nodeSelector: }\nquery: {extraArgs: [--tenants]}\nrules: {files: , tenants: {a: , b: {files: , configMaps: }}}"))
}

func TestTheChartRefusesWhatCannotWork(t *testing.T) {
	t.Parallel()
	good := topologyFile(t, "--kubernetes", helmRelease)
	for cause, argv := range map[string][]string{
		"--set-file topology=FILE":      helm(t, file(t, "")),
		"has no node metrics-query":     helm(t, topologyFile(t, "--kubernetes", "another")),
		"--kubernetes metrics":          helm(t, topologyFile(t, "--store", "m1,m2,m3", "--query", "m1")),
		"each rule file needs a tenant": helm(t, good, "--set", "query.extraArgs={--tenants},rules.configMaps={ours}"),
		"rules.tenants needs --tenants": helm(t, good, "--set", "rules.tenants.a.configMaps={ours}"),
		"set rollout.wait":              helm(t, good, "--set", "rollout.wait=null"),
		"set zones.c":                   helm(t, good, "--set", "zones.c="),
		"the same value":                helm(t, good, "--set", "zones.c=east"),
		"set restore.backup":            helm(t, good, "--set", "restore.from=s3://b"),
		"set ingress.hosts":             helm(t, good, "--set", "ingress.enabled=true"),
		"the chart's own":               helm(t, good, "--set", "store.podLabels.fanout/set=x"),
		"alertManager":                  helm(t, good, "--set", "alertManager.urls={http://am}"),
	} {
		output, err := harness.Run(t, argv...)
		require.Error(t, err, cause)
		require.Contains(t, output, cause)
	}
}
