package pairs

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestACensusTellsPairsFromUnrelatedSenders(t *testing.T) {
	// Each line is how many targets some senders have, and their labels. a leads, and c is in another group.
	for name, s := range map[string]struct{ targets, colliding, site string }{
		"a pair":                         {"20 ab zone=1; 20 ab zone=2", "", ""},
		"a pair that scrapes itself":     {"20 ab; 1 a pod=a; 1 b pod=b", "", ""},
		"a standby with more targets":    {"2 ab; 9 b", "", ""},
		"two sites with one localhost":   {"1 ab; 1 a; 1 b", "b", ""},
		"two shards with one series":     {"9 a; 1 ac", "a", ""},
		"sites with a label":             {"9 a site=1 rack=1; 9 b site=2 rack=2; 9 b site=2 rack=3", "", "site"},
		"a lone site beside a pair":      {"300 ab site=prod; 3 b site=dev", "", "site"},
		"sites that the leader is in":    {"9 ab site=1; 9 ab site=2", "", ""},
		"a label that some targets lack": {"9 ab; 9 b team=1; 9 ab team=2", "", ""},
		"a label of each target":         {"200 ab pod=#; 1 b pod=#", "", ""},
	} {
		shards, n := []Censuses{{}, {}, {}}, 0
		for line := range strings.SplitSeq(s.targets, "; ") {
			words, count := strings.Fields(line), 0
			_, err := fmt.Sscan(words[0], &count)
			require.NoError(t, err)
			var sources []Source
			for _, sender := range words[1] {
				sources = append(sources, Source{Group: map[bool]Group{false: 1, true: 2}[sender == 'c'], Sender: Sender(sender)})
			}
			for range count {
				n++
				b := labels.NewBuilder(labels.FromStrings("__name__", "up", "cluster", "c", "instance", fmt.Sprint(n)))
				for _, pair := range words[2:] {
					label, value, _ := strings.Cut(pair, "=")
					b.Set(label, strings.ReplaceAll(value, "#", fmt.Sprint(n)))
				}
				shards[n%len(shards)].Count(b.Labels(), sources, map[Group]Sender{1: "a"})
			}
		}
		all, colliding := Censuses{}, ""
		for _, one := range shards {
			all.Add(one)
		}
		for _, sender := range []Sender{"a", "b"} {
			if all.Collides(Source{Group: 1, Sender: sender}) {
				colliding += string(sender)
			}
		}
		require.Equal(t, s.colliding, colliding, name)
		require.Equal(t, s.site, all.SiteLabel(1), name)
	}
}
