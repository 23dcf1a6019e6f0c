package planner

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/fanoutdb/fanout/internal/base/placement"
)

func smallWorld(t *testing.T, triples int, seed uint64) *world {
	w, has := newWorld(t, triples, seed), map[placement.Key]float64{}
	for scrape := range 12 {
		w.report()
		sizes := target{{key: placement.Key{Job: "growing", Namespace: "n"}, series: 300 * math.Pow(100, float64(scrape)/11)}, {key: placement.Key{Job: "huge"}, series: 200 + 19800*float64(min(scrape/3, 1))}, {series: 5000}}
		for j := range 300 {
			sizes = append(sizes, batch{key: placement.Key{Job: jobName(j), Namespace: jobName(j)}, series: 180})
		}
		w.draw.Shuffle(len(sizes), func(i, j int) { sizes[i], sizes[j] = sizes[j], sizes[i] })
		for _, b := range sizes {
			for has[b.key]+1 < b.series {
				more := batch{key: b.key, series: min(2000, b.series-has[b.key])}
				w.place(&more)
				has[b.key] += more.series
			}
		}
	}
	return w
}

func TestSweep(t *testing.T) {
	if os.Getenv("P") == "" {
		t.Skip("set P, as in P=spread=6, to print what a policy leads to")
	}
	vars := map[string]*float64{"stretch": &stretch, "open": &openStretch, "fl": &firstLevel, "first": &firstWidth, "spread": &spread, "step": &step, "growth": &growth, "over": &over, "least": &leastLevel, "near": &nearOver, "slack": &slack, "wide": &tooWide}
	for _, kv := range strings.Fields(os.Getenv("P")) {
		k, v, _ := strings.Cut(kv, "=")
		*vars[k], _ = strconv.ParseFloat(v, 64)
	}
	var mu sync.Mutex
	worst := map[string]measure{}
	note := func(name string, m measure) {
		mu.Lock()
		defer mu.Unlock()
		o := worst[name]
		worst[name] = measure{max(o.fullest, m.fullest), 0, max(o.job, m.job), max(o.mix, m.mix), max(o.generations, m.generations), max(o.most, m.most)}
	}
	var wg sync.WaitGroup
	var names []string
	for i, f := range []func(*rand.Rand) []target{labFleet, kubernetesFleet, tenantsFleet} {
		for _, byJob := range []bool{false, true} {
			name := fmt.Sprint([]string{"lab", "k8s", "ten"}[i], map[bool]string{true: "-job"}[byJob])
			names = append(names, name)
			for seed := range uint64(3) {
				wg.Go(func() {
					w := newWorld(t, 134, seed)
					fleet := f(w.draw)
					w.arrive(fleet, byJob, 40)
					note(name, w.measure())
					if seed == 0 && os.Getenv("C") != "" {
						w.churn(fleet, 14, 0)
						note("churn", w.measure())
					}
				})
			}
		}
	}
	for seed := range uint64(20) {
		note("small", smallWorld(t, 32, seed).measure())
	}
	wg.Wait()
	fmt.Printf("%-28s", os.Getenv("P"))
	for _, n := range append(names, "small", "churn") {
		m := worst[n]
		fmt.Printf("| %s %.2f j%d m%.0f g%.1f/%d ", n, m.fullest, m.job, m.mix, m.generations, m.most)
	}
	fmt.Println()
}
