package ingest

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"
)

// In this file, labels put senders into one group that are no pair.

func numbered(format string, n int) (series []string) {
	for i := range n {
		series = append(series, fmt.Sprintf(format, i))
	}
	return series
}

// requireAll demands that some series each have so many samples, all of one value.
func (f fleet) requireAll(samples int, value float64, series ...string) {
	f.t.Helper()
	for _, s := range series {
		var values []float64
		for _, p := range f.history(s) {
			values = append(values, p.f)
		}
		require.Equal(f.t, slices.Repeat([]float64{value}, samples), values, s)
	}
}

// Two of prometheus-operator's shards are each a pair. One rule gives some series in both, and one in each alone.
func TestShardsThatShareSomeResultsOfARuleKeepTheOthers(t *testing.T) {
	for _, withUp := range []bool{true, false} {
		for _, size := range []int{1, 200} {
			for _, order := range []string{"together", "shared first", "own first"} {
				t.Run(fmt.Sprint("up=", withUp, ",", size, ",", order), func(t *testing.T) {
					f, shared := newFleet(t), numbered("ns:cpu:sum job=node ns=both%d", size)
					f.write("a", 0, 1, "ns:cpu:sum job=node ns=gone1", "ns:cpu:sum job=node ns=gone2")
					for at := int64(0); at < 900; at += 30 {
						for i, sender := range []string{"a", "c", "b", "d"} {
							own := []string{fmt.Sprint("ns:cpu:sum job=node ns=only", i%2)}
							if withUp {
								f.write(sender, at, 1, fmt.Sprint("up job=node instance=", i%2))
							}
							requests := map[string][][]string{"together": {slices.Concat(shared, own)}, "shared first": {shared, own}, "own first": {own, shared}}
							for _, series := range requests[order] {
								f.write(sender, at+int64(i), float64(1+i), series...)
							}
							alerts := []string{"ALERTS alertname=Watchdog", "ALERTS alertname=InfoInhibitor", fmt.Sprint("ALERTS alertname=Own", i%2)}
							f.write(sender, at+5, 1, alerts[:2+at/600]...)
						}
					}
					f.wait(minute)
					f.requireAll(30, 1, append(shared, "ns:cpu:sum job=node ns=only0", "ALERTS alertname=Watchdog")...)
					f.requireAll(30, 2, "ns:cpu:sum job=node ns=only1")
					f.requireAll(10, 1, "ALERTS alertname=Own0", "ALERTS alertname=Own1")
				})
			}
		}
	}
}

// Both scrape themselves at one address.
func TestUnrelatedSendersThatShareAnUpKeepTheResultsOfTheirRules(t *testing.T) {
	f := newFleet(t)
	for at := int64(0); at < 300; at += 15 {
		for _, sender := range []string{"a", "c"} {
			f.write(sender, at, 1, "up job=prometheus instance=localhost", "up job=node instance="+sender, "ns:cpu:sum job=node ns="+sender)
		}
	}
	f.requireAll(20, 1, "up job=node instance=a", "ns:cpu:sum job=node ns=a")
	f.requireAll(20, 1, "up job=node instance=c", "ns:cpu:sum job=node ns=c", "up job=prometheus instance=localhost")
}

func TestAnUnrelatedSenderIsNoTwinAfterAPause(t *testing.T) {
	for _, pause := range []int64{15, 30, 60, 600} {
		for name, requests := range map[string][][]string{"together": {{"x", "y", "own"}}, "shared first": {{"x"}, {"y"}, {"own"}}} {
			for _, held := range [][]string{{"x", "y"}, {"x", "y", "up"}} {
				t.Run(fmt.Sprint(pause, "s,", name, held), func(t *testing.T) {
					s, sent := newScene(t), 0
					for at := int64(0); at < 1200; at += 15 {
						require.True(t, s.scrape("a", host, at, held...))
						if at < 300 || at >= 300+pause {
							for _, series := range requests {
								s.scrape("c", host, at+7, series...)
							}
							sent++
						}
					}
					require.Equal(t, sent, len(s.stored()["own@"+host]))
				})
			}
		}
	}
}

func TestASeriesOfARuleMovesBetweenShards(t *testing.T) {
	f := newFleet(t)
	const moving = "ns:cpu:sum job=node ns=moving"
	for at := int64(0); at < 900; at += 30 {
		for i, sender := range []string{"a", "c"} {
			f.write(sender, at, 1, "up job=node instance="+sender, "ns:cpu:sum job=node ns=both1", "ns:cpu:sum job=node ns=both2")
			if at > 0 && at%300 == 0 && int(at/300%2) != i {
				f.write(sender, at, math.Float64frombits(value.StaleNaN), moving)
			}
		}
		f.write([]string{"a", "c"}[at/300%2], at+1, float64(1+at), moving)
		require.Equal(t, float64(1+at), f.reads(moving, at+1))
	}
}

// The sites' senders have the same names, and the same job and instance. The west has only its second sender.
func TestASiteIsNotRuledByAnothersUp(t *testing.T) {
	for name, c := range map[string]struct{ east, west []string }{
		"no up":                 {[]string{"up env=east", "x env=east"}, []string{"x env=west"}},
		"no up, and no label":   {[]string{"up env=east", "x env=east"}, []string{"x"}},
		"no label beside an up": {[]string{"up", "x"}, []string{"x env=west", "y env=west"}},
		"honor_labels": {
			[]string{"up env=east pod=p1 node=n1", "x env=east pod=p2 node=n2", "x env=east pod=p3 node=n3"},
			[]string{"up env=west pod=p2 node=n2", "x env=west pod=p1 node=n1", "x env=west pod=p3 node=n1"},
		},
	} {
		for _, westFrom := range []int64{0, 150} {
			t.Run(fmt.Sprint(name, ",", westFrom), func(t *testing.T) {
				f := newFleet(t)
				inTarget := func(series []string) (all []string) {
					for _, s := range series {
						all = append(all, s+" job=node instance=1")
					}
					return all
				}
				f.write("a", 0, 1, "up job=other instance=1")
				for at := int64(0); at < 600; at += 15 {
					if at >= westFrom {
						f.write("b", at, 3, inTarget(c.west)...)
					}
					f.write("a", at+1, 1, inTarget(c.east)...)
					f.write("b", at+7, 2, inTarget(c.east)...)
				}
				f.wait(minute)
				f.requireAll(40, 1, inTarget(c.east)...)
				f.requireAll(map[int64]int{0: 40, 150: 30}[westFrom], 3, inTarget(c.west)...)
			})
		}
	}
}

func TestASenderWithoutAnUpLosesNothingBesideAnothersUp(t *testing.T) {
	for _, shared := range []int{0, 3} {
		for _, first := range []string{"a", "c"} {
			t.Run(fmt.Sprint(shared, " shared, first ", first), func(t *testing.T) {
				f := newFleet(t)
				series := map[string][]string{
					"a": append(numbered("x%d job=node instance=1", 100), "up job=node instance=1"),
					"c": append(numbered("x%d job=node instance=1", shared), "other job=node instance=1"),
				}
				sent := map[string]int{}
				for at := int64(0); at < 900; at += 15 {
					for i, sender := range []string{"a", "c"} {
						if sender == first || at >= 450 {
							f.write(sender, at+7*int64(i), float64(sender[0]), series[sender]...)
							sent[sender]++
						}
					}
				}
				f.wait(minute)
				f.requireAll(sent["a"], 'a', series["a"][shared:]...)
				f.requireAll(sent["c"], 'c', series["c"][shared:]...)
				f.requireAll(60, float64(first[0]), series["c"][:shared]...)
			})
		}
	}
}
