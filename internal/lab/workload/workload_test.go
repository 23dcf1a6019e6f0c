package workload

import (
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/lab/dataset"
)

func schedule(t *testing.T, size, mix string) []Request {
	fleet, err := dataset.New(dataset.Spec{Size: size})
	require.NoError(t, err)
	requests := Schedule(fleet, Config{Mix: mix, Seed: 1, Rate: FullRate, RuleRate: FullRuleRate, Duration: 10 * time.Minute})
	parsed, promParser := map[string]bool{}, parser.NewParser(parser.Options{})
	for _, r := range requests {
		if !parsed[r.Text] {
			_, err := promParser.ParseExpr(r.Text)
			require.NoError(t, err, r.Text)
			parsed[r.Text] = true
		}
	}
	return requests
}

func TestWeek(t *testing.T) {
	for _, size := range []string{"small", "standin"} {
		var count [Classes]float64
		var fleetWide, fixedWindows, windows, longRules float64
		asked, rules, now := map[Question]int{}, map[string]bool{}, time.UnixMilli(1_800_000_123_456)
		texts := map[string]int{}
		for _, r := range schedule(t, size, "week") {
			count[r.Class]++
			q := r.At(now)
			if r.Class == Rule {
				rules[r.Text] = true
				if strings.Contains(r.Text, "h]") || strings.Contains(r.Text, "d]") {
					longRules++
				}
			}
			if !r.Class.Dashboard() {
				continue
			}
			require.Equal(t, Week.Milliseconds(), q.End-q.Start)
			require.Equal(t, r.Class == Unaligned, q.End%q.Step != 0)
			if r.Class != Unaligned {
				texts[r.Text]++
				require.True(t, r.Class == Cached || texts[r.Text] == 1, "%s is not new", r.Text)
			}
			if r.Class == Cached {
				asked[*r.Question]++
				windows += float64(min(1, strings.Count(r.Text, "[")))
				fixedWindows += float64(min(1, strings.Count(r.Text, "[5m]")))
			}
			if r.FleetWide {
				fleetWide++
			}
		}
		all := count[Cached] + count[New] + count[Unaligned]
		require.InEpsilon(t, 600*FullRate, all, 0.02)
		require.InDelta(t, 0.15, fleetWide/all, 0.01)
		require.InDelta(t, 0.03, count[New]/all, 0.002)
		require.InDelta(t, 0.02, count[Unaligned]/all, 0.002)
		require.InDelta(t, 0.5, fixedWindows/windows, 0.1)
		require.EqualValues(t, 20, count[FleetNew])
		require.GreaterOrEqual(t, len(asked), MinDistinct)
		require.Len(t, rules, 25_000)
		require.EqualValues(t, 250_000, count[Rule])
		require.InDelta(t, 0.05, longRules/count[Rule], 0.005)

		flagship := asked[*slot{Panels[0], FlagshipStep, false}.question(Cached, "", Week)]
		for q, n := range asked {
			require.False(t, q.FleetWide && n > flagship, "%s is asked more than the flagship", q.Text)
		}
	}
}

func TestDay(t *testing.T) {
	var calm, incident, short, weeks, lookups float64
	for _, r := range schedule(t, "standin", "day") {
		switch {
		case r.Class == Lookup:
			lookups++
		case !r.Class.Dashboard():
		case r.Due >= 4*time.Minute && r.Due < 6*time.Minute:
			incident++
		default:
			calm++
			if r.Span <= time.Hour {
				short++
			} else if r.Span == Week {
				weeks++
			}
		}
	}
	require.InEpsilon(t, 480*FullRate, calm, 0.02)
	require.InEpsilon(t, 3*120*FullRate, incident, 0.02)
	require.InDelta(t, 0.55, short/calm, 0.03)
	require.InDelta(t, 0.15, weeks/calm, 0.03)
	require.Positive(t, lookups)
}
