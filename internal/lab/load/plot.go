package load

import (
	"fmt"
	"math"
	"strings"
	"time"
)

// The plot's frame, in pixels. Its vertical axis is logarithmic.
const (
	plotLeft, plotRight = 60, 940
	plotTop, plotBottom = 50, 350
	plotFloor           = Latency(100 * time.Microsecond)
	plotDecades         = 6
)

var plotLines = []struct {
	name, color string
	value       func(Moment) Latency
}{
	{"dashboards max", "#bbb", func(m Moment) Latency { return m.Dashboards.Max }},
	{"dashboards p99", "#0072b2", func(m Moment) Latency { return m.Dashboards.P99 }},
	{"dashboards p50", "#56b4e9", func(m Moment) Latency { return m.Dashboards.P50 }},
	{"rules p99", "#e69f00", func(m Moment) Latency { return m.Rules.P99 }},
}

// SVG plots latency over the whole run. Failures lie on the top edge.
func (r *Report) SVG() string {
	var b strings.Builder
	draw := func(format string, args ...any) { fmt.Fprintf(&b, format+"\n", args...) }
	s := r.Setup
	end := Latency(len(r.Timeline)) * Latency(plotWindow)
	x := func(at Latency) float64 { return plotLeft + (plotRight-plotLeft)*float64(at)/float64(end) }
	y := func(l Latency) float64 {
		return plotBottom - (plotBottom-plotTop)*min(1, math.Log10(float64(max(l, plotFloor))/float64(plotFloor))/plotDecades)
	}
	draw(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 960 400" font-family="sans-serif" font-size="12">`)
	draw(`<rect width="960" height="400" fill="white"/>`)
	draw(`<text x="%d" y="22" font-size="15">%s mix on %s at %g a second, fault: %s. p99 %s</text>`, plotLeft, s.Mix, s.Dataset.Size, s.Rate, s.Fault, r.Dashboards.P99)
	shade := func(label, color string, from, to Latency) {
		draw(`<rect x="%.1f" y="%d" width="%.1f" height="%d" fill="%s"/>`, x(from), plotTop, x(to)-x(from), plotBottom-plotTop, color)
		draw(`<text x="%.1f" y="%d">%s</text>`, x(from)+3, plotTop-6, label)
	}
	shade("warm-up", "#f2f2f2", 0, s.WarmUp)
	if s.Fault != "none" {
		shade(s.Fault, "#fdf0ec", s.WarmUp+s.FaultAt, s.WarmUp+s.HealAt)
	}
	if r.Restart != nil {
		shade("restart", "#eef0fb", r.Restart.At, end)
	}
	level := func(l Latency, style string) {
		draw(`<path d="M%d %.1fH%d" %s/>`, plotLeft, y(l), plotRight, style)
		draw(`<text x="%d" y="%.1f" text-anchor="end">%s</text>`, plotLeft-6, y(l)+4, time.Duration(l))
	}
	for l, i := plotFloor, 0; i < plotDecades; l, i = 10*l, i+1 {
		level(l, `stroke="#ddd"`)
	}
	level(dashboardLimit, `stroke="#d55e00" stroke-dasharray="6 4"`)
	draw(`<text x="%d" y="%d" text-anchor="end">failed</text>`, plotLeft-6, plotTop+4)
	for at := Latency(0); at <= end; at += Latency(time.Minute) * (1 + end/Latency(20*time.Minute)) {
		draw(`<text x="%.1f" y="%d" text-anchor="middle">%.0f min</text>`, x(at), plotBottom+16, time.Duration(at).Minutes())
	}
	for i, line := range plotLines {
		var points []string
		for _, m := range r.Timeline {
			if l := line.value(m); l > 0 {
				points = append(points, fmt.Sprintf("%.0f,%.0f", x(m.At), y(l)))
			}
		}
		draw(`<polyline points="%s" fill="none" stroke="%s"/>`, strings.Join(points, " "), line.color)
		draw(`<text x="%d" y="390" fill="%s" font-weight="bold">%s</text>`, plotLeft+140*i, line.color, line.name)
	}
	draw(`</svg>`)
	return b.String()
}
