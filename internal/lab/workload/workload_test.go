package workload

import (
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/lab/dataset"
)

func schedule(t *testing.T, size, mix string, changes ...func(*Config)) []Request {
	fleet, err := dataset.New(dataset.Spec{Size: size})
	require.NoError(t, err)
	c := Config{Mix: mix, Seed: 1, Rate: FullRate, RuleRate: FullRuleRate, Duration: 10 * time.Minute}
	for _, change := range changes {
		change(&c)
	}
	requests := Schedule(fleet, c)
	parsed, promParser := map[string]bool{}, parser.NewParser(parser.Options{})
	for _, r := range requests {
		if !parsed[r.Text] && (r.Class != Lookup || r.Text != "") {
			_, err := promParser.ParseExpr(r.Text)
			require.NoError(t, err, r.Text)
			parsed[r.Text] = true
		}
	}
	return requests
}

var (
	longWindow = regexp.MustCompile(`\[(6h|12h|1d|3d)\]`)
	wildShape  = regexp.MustCompile(`_count\{| and | unless |\) or vector\(0\)\)|label_replace|clamp_min|changes|predict_linear|:5m\]|rpc_|by \(region\) \(avg_over_time`)
)

func TestTheRuleFileHasTheRulesOfARun(t *testing.T) {
	var asked, written []string
	c := Config{Seed: 7, RuleRate: 10, WarmUp: 20 * time.Second, Duration: 40 * time.Second}
	for _, r := range schedule(t, "small", "week", func(run *Config) { *run = c }) {
		if r.Class == Rule {
			asked = append(asked, r.Text)
		}
	}
	fleet, err := dataset.New(dataset.Spec{Size: "small"})
	require.NoError(t, err)
	file, problems := rulefmt.Parse(RuleFile(fleet, c), false, model.UTF8Validation, parser.NewParser(parser.Options{}), slog.Default())
	require.Empty(t, problems)
	for _, g := range file.Groups {
		for _, rule := range g.Rules {
			written = append(written, rule.Expr)
		}
	}
	require.Len(t, file.Groups, 60)
	require.Equal(t, asked, written)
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
				if longWindow.MatchString(r.Text) {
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

		mostAsked := asked[*flagship.question(Cached, "", Week)]
		for q, n := range asked {
			require.False(t, q.FleetWide && n > mostAsked, "%s is asked more than the flagship", q.Text)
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

// share returns the part of some classes' requests whose text matches.
func share(requests []Request, text *regexp.Regexp, classes ...Class) float64 {
	var all, matching float64
	known := map[string]bool{}
	for _, r := range requests {
		if !slices.Contains(classes, r.Class) {
			continue
		}
		if _, ok := known[r.Text]; !ok {
			known[r.Text] = text.MatchString(r.Text)
		}
		if all++; known[r.Text] {
			matching++
		}
	}
	return matching / all
}

func TestOneInSevenIsWildAndDashboardsHaveUsers(t *testing.T) {
	for _, mix := range []string{"week", "day"} {
		requests := schedule(t, "standin", mix, func(c *Config) { c.Duration = 3 * time.Minute })
		require.InDelta(t, 1.0/7, share(requests, wildShape, Cached, New, Unaligned, Incident), 0.015, mix)
		require.InDelta(t, 1.0/7, share(requests, wildShape, Rule), 0.002, mix)
		users := map[string]bool{}
		for _, r := range requests {
			anonymous := r.Class == Rule || r.Class == Probe || r.Class == Unaligned && mix == "day"
			if users[r.At(time.Now()).User] = true; anonymous != (r.User == "") {
				t.Fatalf("%s: a request of class %s has the user %q", mix, r.Class, r.User)
			}
		}
		require.True(t, Users*8/10 < len(users) && len(users) <= Users+1, "%s has %d users", mix, len(users))
	}
	plain := schedule(t, "small", "day", func(c *Config) { c.Duration, c.Without = time.Minute, Parts })
	require.Zero(t, share(plain, wildShape, Cached, Incident, Rule, Probe))
	require.Zero(t, share(plain, longWindow, Rule, Probe))
	require.False(t, slices.ContainsFunc(plain, func(r Request) bool { return r.Class == Unaligned }))
}

func TestHeaders(t *testing.T) {
	for _, headers := range Headers {
		boards := map[string]bool{}
		for _, r := range schedule(t, "medium", "week", func(c *Config) { c.Duration, c.Headers = time.Minute, headers }) {
			q := r.At(time.Now())
			require.Equal(t, r.Class.Dashboard() && headers == "named", q.User != "")
			require.Equal(t, r.Class.Dashboard() && headers != "bare", q.Dashboard != "")
			boards[q.Dashboard] = true
		}
		require.Equal(t, headers != "bare", len(boards) > 200)
	}
}

func TestASurgeIsNewWeeksOfOneNamespace(t *testing.T) {
	texts, users := map[string]bool{}, map[string]bool{}
	for _, r := range schedule(t, "small", "week", func(c *Config) {
		c.WarmUp, c.Duration, c.Bursts = time.Minute, time.Minute, []Burst{{Surge, 1800, 10 * time.Second, 30 * time.Second}}
	}) {
		if r.Class == Surge {
			require.True(t, r.Span == Week && strings.Contains(r.Text, "namespace=") && r.Due >= 70*time.Second && r.Due < 100*time.Second)
			texts[r.Text], users[r.User] = true, true
		}
	}
	require.Len(t, texts, 1800*30)
	require.Len(t, users, Users)
}

func TestScripts(t *testing.T) {
	var scripts, fleetWide float64
	now := time.UnixMilli(1_800_000_123_456)
	requests := schedule(t, "standin", "day", func(c *Config) { c.RuleRate, c.Incident = 0, "none" })
	for _, r := range requests {
		if r.Class != Unaligned {
			continue
		}
		require.Equal(t, now.UnixMilli(), r.At(now).End)
		if scripts++; r.FleetWide {
			fleetWide++
		} else {
			require.True(t, strings.Contains(r.Text, "job=") || strings.Contains(r.Text, "namespace="), r.Text)
		}
	}
	require.InEpsilon(t, 0.05*600*FullRate, scripts, 0.03)
	require.EqualValues(t, 60, fleetWide)
}

func TestTheIncidentsJob(t *testing.T) {
	for incident, job := range map[string]string{"median": "service-300", "largest": "service-000"} {
		requests := schedule(t, "standin", "day", func(c *Config) { c.Rate, c.RuleRate, c.Incident = 20, 0, incident })
		require.EqualValues(t, 1, share(requests, regexp.MustCompile(job), Incident))
	}
}

func TestAGreedyClientChangesNobodyElsesRequests(t *testing.T) {
	light := func(c *Config) { c.Rate, c.RuleRate = 20, 5 }
	var others []Request
	texts := map[string]bool{}
	for _, r := range schedule(t, "standin", "week", light, func(c *Config) { c.Bursts = []Burst{{Greedy, 10, 5 * time.Minute, 5 * time.Minute}} }) {
		if r.Class != Greedy {
			others = append(others, r)
			continue
		}
		require.True(t, r.FleetWide && r.Span == Week && r.User == "greedy" && r.Due >= 5*time.Minute)
		texts[r.Text] = true
	}
	require.InDelta(t, 3000, len(texts), 5)
	require.True(t, slices.EqualFunc(schedule(t, "standin", "week", light), others, func(a, b Request) bool {
		return a.Due == b.Due && a.User == b.User && *a.Question == *b.Question
	}))
}

func TestOnADenseFleetRulesAndShortPanelsReadAppMetrics(t *testing.T) {
	app := regexp.MustCompile(`app_metric_`)
	requests := schedule(t, "slice", "day", func(c *Config) { c.Duration = 2 * time.Minute })
	require.InDelta(t, 0.19, share(requests, app, Rule), 0.02)
	long := slices.DeleteFunc(slices.Clone(requests), func(r Request) bool { return r.Span <= time.Hour })
	require.Zero(t, share(long, app, Cached, Incident, Unaligned))
	short := slices.DeleteFunc(requests, func(r Request) bool { return r.Span > time.Hour })
	require.Greater(t, share(short, app, Cached, Incident), 0.1)
}
