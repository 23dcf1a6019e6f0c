package rules

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	prom "github.com/prometheus/prometheus/rules"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/rules/templates"
)

// startUntilDue starts a node with one group, and returns when that is next due.
func (w *world) startUntilDue() {
	w.start("a")
	r := w.ruler("a")
	s := r.ruleSet().Groups[r.ruleSet().IDs[0]]
	time.Sleep(time.Until((&group{spec: s, interval: r.intervalOf(s)}).dueAfter(time.Now().Add(-time.Millisecond))))
}

// annotated runs one alerting rule with an annotation over some targets that are down, and returns how many alerts have fired
// within a time of its first evaluation.
func (w *world) annotated(targets int, text string, within time.Duration) (fired int) {
	for i := range targets {
		w.put(time.Now().Add(-time.Minute), 0, "up", "of", fmt.Sprint(i))
	}
	w.save("rules", `groups: [{name: g, interval: 15s, rules: [{alert: Down, expr: up == 0, annotations: {a: %q}}]}]`, text)
	w.startUntilDue()
	time.Sleep(within)
	w.set(func() { fired = len(w.fired) })
	return fired
}

func TestATemplateThatRunsAwayCostsOnlyItsText(t *testing.T) {
	long := strings.Repeat("x", 2000)
	for name, text := range map[string]string{
		"a list":           `{{ range 9000 }}` + long + `{{ end }}`,
		"a list of values": `{{ range 9000 }}{{ "` + long + `" }}{{ end }}`,
		"a doubling":       `{{ $x := "x" }}{{ range 25 }}{{ $x = print $x $x }}{{ end }}{{ $x }}`,
		"a square":         `{{ printf "%9999d" 1 | reReplaceAll "" (printf "%9999d" 1) | len }}`,
		"variables":        `{{ $x := "x" }}` + strings.Repeat(`{{ $x = print $x $x }}`, 25) + `{{ len $x }}`,
		"no loop":          strings.Repeat(`{{ printf "%999999d" 1 }}`, 17),
		"a recursion":      `{{ define "t" }}` + strings.Repeat(long, 3) + `{{ template "t" }}{{ end }}{{ template "t" }}`,
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				require.Equal(t, 1, w.annotated(1, text, 2*time.Second))
				require.Contains(t, w.lastHeard("Down").Annotations.Get("a"), "makes over 1.0 MiB of text")
			})
		})
	}
}

// None has a loop or a variable, and each would make some hundred megabytes.
func TestATemplateIsStoppedBeforeItHasMadeItsText(t *testing.T) {
	const wide = `printf "%999999d" 1`
	for name, text := range map[string]string{
		"escapes of escapes":  `{{ "\\"` + strings.Repeat(" | js", 27) + ` | len }}`,
		"doublings":           strings.Repeat(`{{ with print . . }}`, 21) + `{{ len . }}` + strings.Repeat(`{{ end }}`, 21),
		"maps of maps":        `{{ with ` + wide + ` }}` + strings.Repeat(`{{ with args . . }}`, 8) + `{{ . }}` + strings.Repeat(`{{ end }}`, 9),
		"many uses":           `{{ with ` + wide + ` }}` + strings.Repeat(`{{ . }}`, 200) + `{{ end }}`,
		"many arguments":      `{{ with ` + wide + ` }}{{ println` + strings.Repeat(" .", 200) + ` | len }}{{ end }}`,
		"many verbs":          `{{ ` + wide + ` | printf "` + strings.Repeat("%[1]s", 200) + `" | len }}`,
		"many widths":         `{{ printf "` + strings.Repeat("%999999[1]d", 200) + `" 1 | len }}`,
		"widths as arguments": `{{ printf "` + strings.Repeat("%[1]*[1]d", 200) + `" 999999 | len }}`,
		"a width for each":    `{{ args` + strings.Repeat(" 1", 100) + ` | printf "%999999v" | len }}`,
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				var before, after runtime.MemStats
				runtime.ReadMemStats(&before)
				require.Equal(t, 1, w.annotated(1, text, 2*time.Second))
				runtime.ReadMemStats(&after)
				require.Contains(t, w.lastHeard("Down").Annotations.Get("a"), "makes over 1.0 MiB of text")
				require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(200<<20))
			})
		})
	}
}

// expanded returns a template's text on a node with a pool of 32 MiB.
func expanded(ctx context.Context, t *testing.T, text string) (string, error) {
	config := Config{Options: Options{ExternalURL: new(url.URL)}, Pool: budget.NewPool("a", 32<<20)}
	g := &group{ruler: &Ruler{config: config}, logger: slog.New(slog.DiscardHandler)}
	defer func() { require.Zero(t, config.Pool.Used()) }()
	x := (&evaluation{group: g}).expander(&rule{Rule: prom.NewRecordingRule("r", nil, labels.EmptyLabels())})
	return x.Expand(ctx, templates.Of(labels.FromStrings("a", text))[0], promql.Sample{}, time.Now())
}

// Each would take minutes.
func TestATemplatesExpressionEndsWithItsTime(t *testing.T) {
	for _, text := range []string{
		`{{ printf "%200000d" 1 | reReplaceAll " *x| " "" }}`,
		`{{ printf "%999999d" 1 | match "` + strings.Repeat(" ?", 10_000) + `x" }}`,
	} {
		ctx, stop := context.WithTimeout(t.Context(), 200*time.Millisecond)
		began := time.Now()
		_, cut := expanded(ctx, t, text)
		stop()
		require.ErrorContains(t, cut, "take too long")
		require.Less(t, time.Since(began), 30*time.Second)
	}
}

// No single value of most of these is too long.
func TestWhatATemplateHoldsAtOnceIsBounded(t *testing.T) {
	const wide, held = `(printf "%999999d" 1)`, "too many values at once"
	for name, c := range map[string]struct{ text, want string }{
		"a method that doubles": {`{{ with toTime 1900000 }}{{ printf "%0200000d" 2 | reReplaceAll "0{100}" "` + strings.Repeat("2 ", 50) + `"` + strings.Repeat(" | .Format", 5) + ` | len }}{{ end }}`, "makes over"},
		"bytes that grow":       {`{{ $t := toTime 0 }}{{ $b := $t.MarshalText }}{{ range 9 }}{{ $b = $t.AppendFormat $b ` + wide + ` }}{{ end }}`, "makes over"},
		"variables":             {strings.Repeat(`{{ $x := `+wide+` }}`, 50), held},
		"arguments":             {`{{ eq "" ` + strings.Repeat(wide+" ", 50) + `}}`, held},
		"a recursion":           {`{{ define "t" }}{{ $x := ` + wide + ` }}{{ template "t" }}{{ end }}{{ template "t" }}`, held},
		"nested recursion":      {`{{ define "t" }}` + strings.Repeat("{{ if 1 }}", 200) + `{{ template "t" }}` + strings.Repeat("{{ end }}", 201) + `{{ template "t" }}`, held},
		"repeats":               {`{{ match "` + strings.Repeat("a{1000}", 500) + `" "" }}`, "is too large"},
		"groups":                {`{{ reReplaceAll "` + strings.Repeat("(a?)", 1000) + `\\Q" "" "a" }}`, held},
	} {
		t.Run(name, func(t *testing.T) {
			_, cut := expanded(t.Context(), t, c.text)
			require.ErrorContains(t, cut, c.want)
		})
	}
}

func TestTheTextOfAllAlertsIsBounded(t *testing.T) {
	inWorld(t, func(w *world) {
		w.memory = 16 << 20
		require.Equal(t, 50, w.annotated(50, `{{ printf "%500000d" 1 }}`, 2*time.Second))
		var size int
		for _, a := range w.status("a").Groups[0].Rules[0].Alerts {
			size += len(a.Annotations.Get("a"))
		}
		require.Less(t, size, 2<<20)
	})
}

func TestTheTextOfAllRulesIsBounded(t *testing.T) {
	inWorld(t, func(w *world) {
		w.memory = 16 << 20
		w.save("rules", `groups: [{name: g, interval: 15s, rules: [%s]}]`, strings.Repeat(`{alert: Long, expr: vector(1), annotations: {a: '{{ printf "%900000d" 1 }}'}},`, 20))
		w.startUntilDue()
		time.Sleep(time.Second)
		var size int64
		w.set(func() {
			require.Len(t, w.heard, 20)
			for _, a := range w.heard {
				size += int64(len(a.Annotations.Get("a")))
			}
		})
		require.Less(t, size, w.memory/keptShare)
	})
}

func TestTheQueriesOfTemplatesHoldNoMemory(t *testing.T) {
	inWorld(t, func(w *world) {
		w.memory, w.rowBytes = 16<<20, 10_000
		require.Equal(t, 100, w.annotated(100, `{{ printf "up == 0 * %s" $labels.of | query | len }}`, 3*time.Second))
		for _, a := range w.status("a").Groups[0].Rules[0].Alerts {
			require.Equal(t, "100", a.Annotations.Get("a"))
		}
	})
}

func TestAlertsDoNotWaitLongForTheirTemplates(t *testing.T) {
	const text = `{{ printf "vector(%s)" $labels.of | query | len }}`
	inWorld(t, func(w *world) {
		w.lingers = 1
		require.Equal(t, 100, w.annotated(100, text, 100*queryTime+time.Second))
	})
	inWorld(t, func(w *world) { require.Equal(t, 1500, w.annotated(1500, text, 17*time.Second)) })
}

func TestATemplateSeesTheRulesBeforeIt(t *testing.T) {
	inWorld(t, func(w *world) {
		w.lingers = 1
		w.save("rules", `groups: [{name: g, rules: [{record: now, expr: time()}, {alert: Down, expr: vector(time()), annotations: {a: '{{ eq $value (query "now" | first | value) }}'}}]}]`)
		w.before = func(string, promql.Vector) error {
			time.Sleep(10 * queryTime)
			return nil
		}
		w.start("a")
		time.Sleep(2 * time.Minute)
		require.Equal(t, "true", w.lastHeard("Down").Annotations.Get("a"))
	})
}

func TestATemplateWithALoopGivesWhatPrometheusGives(t *testing.T) {
	for text, want := range map[string]string{
		`{ {{- range $k, $v := $labels }}"{{ $k }}": {{ $v | printf "%q" }}, {{ else }}none{{ end -}} }`:                                                        `{"__name__": "up", "of": "0", }`,
		`{{ range $i := 5 }}{{ if eq $i 1 }}{{ continue }}{{ else if eq $i 3 }}{{ break }}{{ end }}{{ $i }}{{/* c */}}{{ end }}`:                                "02",
		`{{ define "t" }}<{{ .arg0 }} {{ .none }}>{{ end }}{{ template "t" (args $value) }}{{ $labels.none }}`:                                                  "<0 <no value>>",
		`{{ range query "up" | sortByLabel "of" }}{{ (.).Labels.of }}={{ .Value | humanize }}{{ end }}{{ with $x := 0 }}a{{ else }}b{{ end }}`:                  "0=0b",
		`{{ define "t" }}{{ template "t" }}{{ end }}{{ template "t" }}`:                                                                                         `<error expanding template: error executing template __alert_Down: template: __alert_Down:1:N: executing "t" at <__meterDepth 1>: error calling __meterDepth: templates call each other over 200 deep>`,
		`{{ "a:1 b:2" | reReplaceAll "\\b(\\w):|$" "<$1>" }} {{ match "^a" "ba" }} {{ "2006" | (toTime 0).Format }} {{ (args).none | print }}`:                  "<a>1 <b>2<> false 1970 <nil>",
		`{{ range 1 }}{{ and 0 (first (query "none")) }} {{ (toTime 0).Year }} {{ toDuration 1 }}{{ end }}`:                                                     "0 1970 1s",
		`{{ range 1 }}{{ print 1 2 "a" nil }}{{ println $value }}{{ printf "9999999 %5.1f %d" $value }}{{ html "<" 1 }}{{ js "'" }}{{ urlquery " " }}{{ end }}`: "1 2a<nil>0\n9999999   0.0 %!d(MISSING)&lt;1\\'+",
	} {
		inWorld(t, func(w *world) {
			w.annotated(1, text, 2*time.Second)
			require.Equal(t, want, regexp.MustCompile(`:1:\d+`).ReplaceAllString(w.lastHeard("Down").Annotations.Get("a"), ":1:N"), text)
		})
	}
}

func TestAPanicCostsOneEvaluation(t *testing.T) {
	for _, where := range []string{"vector(1)", "vector(2)", "vector(3)"} {
		inWorld(t, func(w *world) {
			var planted atomic.Bool
			w.panics = func(query string) bool { return query == where && planted.Swap(false) }
			w.save("rules", `groups: [{name: g, rules: [{record: x, expr: vector(1)}, {alert: Up, expr: vector(2), annotations: {a: '{{ query "vector(3)" | len }}'}}, {record: y, expr: vector(4)}]}]`)
			w.rowBytes = 1 << 20
			w.start("a")
			time.Sleep(time.Minute + tick)
			began := time.Now()
			planted.Store(true)
			time.Sleep(10 * time.Second)
			require.False(t, planted.Load())
			w.requireFiring("Up")
			w.requireWhole("y", began, 4)
			w.requireWhole("x", began.Add(time.Second), 1)
			w.requireWhole("ALERTS", began.Add(time.Second), 1)
		})
	}
}

func TestAllAlertsOfALargeRuleAreSent(t *testing.T) {
	var heard atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var alerts []struct{}
		_ = json.NewDecoder(r.Body).Decode(&alerts) // A bad message counts for none.
		heard.Add(int64(len(alerts)))
	}))
	defer server.Close()
	config := Config{Options: Options{Alertmanagers: []string{server.URL}, ExternalURL: new(url.URL)}, Pool: budget.NewPool("a", 1<<28), Logger: slog.New(slog.DiscardHandler)}
	manager, err := newNotifier(config)
	require.NoError(t, err)
	alerts := make([]*prom.Alert, 12_000)
	for i := range alerts {
		alerts[i] = &prom.Alert{Labels: labels.FromStrings("i", fmt.Sprint(i))}
	}
	node{config: config, alertmanagers: manager}.notify("up", alerts, time.Hour, func(bool) bool { return true })
	require.Eventually(t, func() bool { return heard.Load() == int64(len(alerts)) }, time.Minute, 10*time.Millisecond)
}
