package rulefile

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/rules/record"
)

// A folder is the rule files of a node.
type folder struct {
	*Loader
	t      testing.TB
	dir    string
	record *record.Record // of which it is the only node
}

func newFolder(t testing.TB, pool int64) folder {
	p, dir := budget.NewPool("a", pool), t.TempDir()
	return folder{NewLoader(Config{Patterns: []string{dir + "/*"}, Pool: p, Parser: plan.Features(0).Parser(), Logger: slog.New(slog.DiscardHandler)}), t, dir, new(record.Record)}
}

// load writes the files 0, 1 and so on, and returns what the node makes of them.
func (f folder) load(texts ...string) *Set {
	for i, text := range texts {
		require.NoError(f.t, os.WriteFile(filepath.Join(f.dir, fmt.Sprint(i)), []byte(text), 0o600))
	}
	return f.LoadIfChanged(func(offers []record.Offer) []*record.File {
		*f.record = *f.record.With(f.record.Propose(record.Proposer{Name: "a", Stamp: 1, Covers: f.Covers}, offers))
		return f.record.Followed("a")
	})
}

func loaded(t *testing.T, pool int64, texts ...string) *Set {
	return newFolder(t, pool).load(texts...)
}

// numbered returns a format so many times, each with its number.
func numbered(times int, format string) string {
	var text strings.Builder
	for i := range times {
		fmt.Fprintf(&text, format, i)
	}
	return text.String()
}

// repeated is a file that has one rule so many times.
func repeated(times int, annotation string) string {
	return fmt.Sprintf(`groups: [{name: g, rules: [&r {alert: A, expr: absent(vector(1)), annotations: {a: %q}}%s]}]`, annotation, strings.Repeat(", *r", times-1))
}

func TestARuleFileThatCannotFitIsRefused(t *testing.T) {
	const memory, tooLarge = 4 << 20, "parsing it takes over 2.3 MiB"
	const tooMuchKept = "once parsed, its rules take over"
	long, nested := strings.Repeat("x", 100_000), "a0: &a0 [x]\n"
	for i := range 100 {
		nested += fmt.Sprintf("a%d: &a%[1]d [*a%d, *a%[2]d]\n", i+1, i)
	}
	for name, c := range map[string]struct{ text, want string }{
		"aliases of a rule":     {repeated(50, long), tooLarge},
		"merges":                {`groups: [{name: g, rules: [&r {alert: A, expr: up, labels: {a: ` + long + `}}` + strings.Repeat(", {<<: *r}", 50) + `]}]`, tooLarge},
		"a group's labels":      {`groups: [{name: g, labels: {a: ` + long + `}, rules: [` + strings.Repeat("{record: a, expr: up},", 50) + `]}]`, tooMuchKept},
		"aliases of aliases":    {nested, tooLarge},
		"a long file":           {"#" + strings.Repeat(long, 50), tooLarge},
		"a long template":       {repeated(1, strings.Repeat("{{if 1}}", 1200)+strings.Repeat("{{end}}", 1200)), "line 1: the template is over 16 KiB"},
		"a binary template":     {`groups: [{name: g, rules: [{alert: A, expr: up, labels: {a: !!binary ` + base64.StdEncoding.EncodeToString([]byte(strings.Repeat("{{1}}", 5000))) + `}}]}]`, "the template is over"},
		"many values":           {"groups: [" + strings.Repeat("a,", 50_000) + "unclosed", tooLarge},
		"a second document":     {"groups: []\n---\n" + nested, tooLarge},
		"a key many times":      {"groups: [{" + strings.Repeat("a,", 1000) + "}]", `0: line 1: mapping key "a" already defined`},
		"a name in many errors": {`groups: [{name: g, rules: [{alert: ` + long[:20_000] + `, expr: up, labels: {` + numbered(200, `a%d: "{{",`) + `}}]}]`, tooLarge},
		"costly expressions":    {`groups: [{name: g, rules: [` + numbered(100, `{record: a%d, expr: 'a{b=~"x{1000}y+"}'},`) + `]}]`, tooMuchKept},
		"deep expressions":      {`groups: [{name: g, rules: [` + numbered(10, `{record: a%d, expr: '`+strings.Repeat("(", 100)+"a"+strings.Repeat(")", 100)+`'},`) + `]}]`, tooMuchKept},
		"many groups":           {`groups: [` + numbered(200, "{name: g%d},") + `]`, tooMuchKept},
		"an anchor in itself":   {`groups: [&g {name: g, <<: *g}]`, "contains itself"},
	} {
		t.Run(name, func(t *testing.T) {
			set := loaded(t, memory, c.text, repeated(2, long))
			require.Len(t, set.Refused, 1)
			require.ErrorContains(t, set.Refused[0], c.want)
			require.Len(t, set.Groups, 1)
		})
	}
}

// ordinary returns groups of 50 alerts.
func ordinary(groups int) string {
	return "groups:\n" + numbered(groups, "- name: g%d\n  labels: {team: storage, region: europe-west}\n  rules:\n"+strings.ReplaceAll(numbered(50, `
  - alert: Errors%d
    expr: sum by (job) (rate(requests_total{job="api", status=~"5.."}[5m])) / sum by (job) (rate(requests_total{job="api"}[5m])) > 0.01
    for: 5m
    labels: {severity: page}
    annotations:
      summary: '{{ $labels.job }} fails {{ $value | humanizePercentage }} of its requests'
      runbook: https://example.com/runbooks/errors
`), "%", "%%"))
}

// A tenth of 25,000 rules, for a tenth of the pool of a node of 1 GiB.
func TestALargeOrdinaryRuleFileIsLoaded(t *testing.T) {
	f := newFolder(t, 512<<20/10)
	for _, text := range []string{ordinary(50), ordinary(50) + "# changed"} {
		set := f.load(text)
		require.Empty(t, set.Refused)
		require.Len(t, set.Groups, 50)
	}
}

// A tenth of 3,500 alerts, for a tenth of the pool of a node of 128 MiB.
func TestASmallNodeLoadsThousandsOfAlerts(t *testing.T) {
	merged := strings.Replace(ordinary(1), "- alert:", "- &first\n    alert:", 1) + numbered(300, "  - {<<: *first, expr: 'sum(rate(errors_total{job=\"%d\"}[5m])) > 0.01'}\n")
	for _, text := range []string{ordinary(7), merged} {
		require.Empty(t, loaded(t, 64<<20/10, text).Refused)
	}
}

func TestRuleFilesAreBoundedTogether(t *testing.T) {
	const pool = 4 << 20
	f, small, large := newFolder(t, pool), repeated(1, "x"), repeated(3, strings.Repeat("x", 100_000))
	rules := func(set *Set) (counts []int) {
		counts = make([]int, 4)
		for _, s := range set.Groups {
			counts[filepath.Base(s.File)[0]-'0'] = len(s.Rules)
		}
		return counts
	}
	set := f.load(large, large, large, small)
	require.Equal(t, []int{3, 3, 0, 1}, rules(set))
	require.ErrorContains(t, set.Refused[0], "which is what other files leave of the 1.8 MiB")
	require.Greater(t, f.Pool.Used(), int64(pool/8))
	require.Nil(t, f.load())

	require.Equal(t, []int{3, 3, 0, 1}, rules(f.load(large, large, large, large)), "a file that outgrows its room keeps its old rules")
	require.Equal(t, []int{1, 3, 3, 1}, rules(f.load(small)), "one that has not changed gets the room that comes free")
	require.NoError(t, os.RemoveAll(f.dir))
	require.Empty(t, f.load().Groups)
	require.Zero(t, f.Pool.Used())
}

func TestARuleGoesOnAfterItMovesToAFileThatLacksRoom(t *testing.T) {
	f := newFolder(t, 4<<20)
	require.Len(t, f.load("groups: [{name: g, rules: [{record: a0, expr: up}]}]").Groups, 1)
	set := f.load("groups: []", `groups: [{name: g, rules: [`+numbered(100, `{record: a%d, expr: 'a{b=~"x{1000}y+"}'},`)+`]}]`)
	require.ErrorIs(t, set.Refused[0], errNoRoom)
	require.Len(t, set.Groups, 1)
}

func TestOnlyALargeFileWaitsForThePool(t *testing.T) {
	f := newFolder(t, 16<<20)
	requests := f.Pool.Open()
	for requests.Reserve(1<<10) == nil {
	}
	set := f.load(ordinary(1), ordinary(5))
	require.Len(t, set.Groups, 1)
	require.ErrorAs(t, set.Refused[0], new(busyError))
	require.Nil(t, f.load())
	requests.Close()
	set = f.load()
	require.Len(t, set.Groups, 6)
	require.Empty(t, set.Refused)
}

// crowd has clients' reads take all of the pool that they can get, and returns what ends them.
func (f folder) crowd() (end func()) {
	var reads []*budget.Account
	for ok := true; ok; {
		reads = append(reads, f.Pool.OpenAs(budget.Bulk))
		ok = reads[len(reads)-1].Reserve(f.Pool.Size()/200) == nil
	}
	return func() {
		for _, read := range reads {
			read.Close()
		}
	}
}

func TestReadsGiveWayToARuleFile(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFolder(t, 16<<20)
		require.Empty(t, f.load(ordinary(11)).Refused)
		end := f.crowd()
		set := f.load(ordinary(12))
		for range 3 { // It learns what it needs a step at a time.
			time.Sleep(time.Second)
			end()
			end = f.crowd()
			set = cmp.Or(f.load(), set)
		}
		require.Empty(t, set.Refused)
		require.Len(t, set.Groups, 12)
		time.Sleep(5 * time.Second)
		f.crowd()
		require.Greater(t, f.Pool.Used(), f.Pool.Size()*7/8, "reads have it all again")
	})
}

func TestReadsDoNotGiveWayToAFileThatAlertsLeaveNoRoom(t *testing.T) {
	f := newFolder(t, 16<<20)
	alerts := f.Pool.Lasting().Scope()
	require.NoError(t, alerts.Reserve(12<<20))
	require.Len(t, f.load(ordinary(10)).Refused, 1)
	end := f.crowd()
	require.Greater(t, f.Pool.Used(), f.Pool.Size()*29/32)
	end()
	alerts.Close()
	require.Len(t, cmp.Or(f.load(), f.load()).Groups, 10)
}

func TestARenamedFileKeepsItsRulesWhileItWaitsForMemory(t *testing.T) {
	f := newFolder(t, 16<<20)
	before := f.load(ordinary(10))
	used, end := f.Pool.Used(), f.crowd()
	require.NoError(t, os.Rename(f.dir+"/0", f.dir+"/new"))
	set := f.load()
	require.Len(t, set.Refused, 1)
	require.Equal(t, before.IDs, set.IDs)
	require.Nil(t, f.load())
	end()
	set = f.load()
	require.Empty(t, set.Refused)
	require.Len(t, set.IDs, 10)
	require.NotEqual(t, before.IDs, set.IDs)
	require.InEpsilon(t, used, f.Pool.Used(), 0.01)
}

// countingParser counts the expressions that it parses.
type countingParser struct {
	parser.Parser
	parsed int
}

func (p *countingParser) ParseExpr(text string) (parser.Expr, error) {
	p.parsed++
	return p.Parser.ParseExpr(text)
}

func TestAFileWithoutRoomIsNotParsedAgainAndAgain(t *testing.T) {
	f, large := newFolder(t, 4<<20), repeated(5, strings.Repeat("x", 100_000))
	counter := &countingParser{Parser: f.Parser}
	f.Parser = counter
	comment := "\n#" + strings.Repeat(large, 2) // which puts the file last
	require.Empty(t, f.load(large+comment).Refused)
	require.Len(t, f.load(large+comment, large).Refused, 1)
	f.load(repeated(5, strings.Repeat("x", 99_999)) + comment) // That leaves a little more room.
	f.load()
	before := counter.parsed
	require.Nil(t, f.load())
	require.Equal(t, before, counter.parsed)
}

// Not even root can read through a link to itself.
func TestRulesOutliveAFolderThatCannotBeRead(t *testing.T) {
	f := newFolder(t, 1<<30)
	require.Len(t, f.load("groups: [{name: a, rules: [{record: a, expr: up}]}]").Groups, 1)

	require.NoError(t, os.Rename(f.dir, f.dir+".away"))
	require.NoError(t, os.Symlink(f.dir, f.dir))
	set := f.load()
	require.Len(t, set.Groups, 1)
	require.Len(t, set.Refused, 1)

	require.NoError(t, os.Remove(f.dir))
	require.Empty(t, f.load().Groups, "but not one that is gone")
}

func TestOnlyTheRenamedFileOutlivesItsName(t *testing.T) {
	f := newFolder(t, 16<<20)
	require.Len(t, f.load(ordinary(10), "groups: [{name: deleted}]", "groups: [{name: small}]").IDs, 12)
	defer f.crowd()()
	require.NoError(t, os.Remove(f.dir+"/1"))
	large, small := f.dir+"/0", f.dir+"/2"
	for range 3 {
		require.NoError(t, os.Rename(large, large+"x"))
		require.NoError(t, os.Rename(small, small+"x"))
		large, small = large+"x", small+"x"
		set := f.load()
		require.Len(t, set.IDs, 11, "the large file's old groups, and the small one's once")
		require.Len(t, set.Refused, 1)
	}
}

func TestReadsGiveWayToTheLargestFileButNotForEver(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFolder(t, 4<<20)
		require.Empty(t, f.load(ordinary(5)).Refused)
		end := f.crowd()
		edit := func(comment string, seconds int) *Set {
			set := f.load(ordinary(5) + comment)
			for range seconds {
				time.Sleep(time.Second)
				end()
				end = f.crowd()
				set = cmp.Or(f.load(), set)
			}
			return set
		}
		require.Empty(t, edit("#a", 3).Refused)

		end()
		end = func() {}
		other := f.Pool.Open() // work that does not give way
		require.NoError(t, other.Reserve(f.Pool.Size()/4))
		require.Len(t, edit("#b", mostClaims+5).Refused, 1)
		require.Greater(t, f.Pool.Used(), f.Pool.Size()*7/8, "reads have it all again")
		end()
		other.Close()
		require.Empty(t, f.load().Refused)
	})
}

// BS3.
func TestALargeFileIsLoadedAsSoonAsTheReadsThatHadBegunHaveEnded(t *testing.T) {
	for _, keptOutFor := range []int{0, mostClaims + 5} {
		bubble.Test(t, func(t *testing.T) {
			f := newFolder(t, 4<<20)
			require.Empty(t, f.load(ordinary(5)).Refused)
			other := f.Pool.Open()
			if keptOutFor > 0 {
				require.NoError(t, other.Reserve(f.Pool.Size()*3/8))
			}
			end := f.crowd()
			set := f.load(ordinary(5) + "# edited")
			pass := func(seconds int) {
				for range seconds {
					time.Sleep(time.Second)
					end()
					end = f.crowd()
					set = cmp.Or(f.load(), set)
				}
			}
			pass(keptOutFor)
			other.Close()
			pass(1 + min(keptOutFor, 1))
			require.Empty(t, set.Refused, "kept out for %d s", keptOutFor)
			f.crowd()
			require.Greater(t, f.Pool.Used(), f.Pool.Size()*7/8, "reads have it all again")
		})
	}
}
