package main

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
)

// costsFile has a line for each slow test and each cluster: its name, its seconds, and the cores that it used on average.
// It decides the order of the tests, how many run at once, and which a quick run leaves out.
const costsFile = "test/run/costs.txt"

const slowSeconds = 10

type cost struct{ seconds, cores float64 }

// unknownCluster is what a cluster is taken to cost until it has been measured.
var unknownCluster = cost{seconds: 120, cores: 1.5}

func readCosts() (map[string]cost, error) {
	text, err := os.ReadFile(costsFile)
	costs := map[string]cost{}
	for line := range strings.Lines(string(text)) {
		var name string
		var c cost
		if _, err := fmt.Sscan(line, &name, &c.seconds, &c.cores); err != nil {
			return nil, fmt.Errorf("%s: %q: %w", costsFile, line, err)
		}
		costs[name] = c
	}
	return costs, err
}

func loadCosts(jobs []*job) error {
	costs, err := readCosts()
	for _, j := range jobs {
		// The file is from a thorough run, which costs more than a plain one.
		j.expected = cmp.Or(costs[j.String()], costs[j.String()+"(race)"])
		if j.startsCluster() && j.expected == (cost{}) {
			j.expected = unknownCluster
		}
		j.slow = j.slow || j.expected.seconds >= slowSeconds && !strings.HasPrefix(j.test, faultsTest)
	}
	return err
}

// saveCosts keeps the lines of other tests only if this run was asked to leave some out.
func saveCosts(jobs []*job) error {
	costs, err := readCosts()
	if err != nil {
		return err
	}
	if *thorough && *only == "" {
		clear(costs)
	}
	for _, j := range jobs {
		if j.startsCluster() || j.spent.seconds >= slowSeconds {
			costs[j.String()] = j.spent
		}
	}
	var text []byte
	for _, name := range slices.Sorted(maps.Keys(costs)) {
		text = fmt.Appendf(text, "%s %.0f %.1f\n", name, costs[name].seconds, costs[name].cores)
	}
	return os.WriteFile(costsFile, text, 0o644)
}
