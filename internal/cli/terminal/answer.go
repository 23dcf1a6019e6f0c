// Package terminal lays out what the API returns for a person to read.
//
// It prints plain text in columns, the same to a pipe as to a screen. Scripts
// should use the API, whose numbers are not rounded.
package terminal

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/query"
)

// An Answer is the data of a query with stats=all.
type Answer struct {
	ResultType model.ValueType
	Result     json.RawMessage
	Stats      struct {
		Timings struct{ EvalTotalTime float64 }
		Fanout  query.Stats
	}
}

func columns(w io.Writer) *tabwriter.Writer { return tabwriter.NewWriter(w, 0, 0, 2, ' ', 0) }

// Print writes a line for each series, and one for what the query cost.
func (a Answer) Print(w io.Writer) error {
	table := columns(w)
	switch a.ResultType {
	case model.ValMatrix:
		var m model.Matrix
		if err := json.Unmarshal(a.Result, &m); err != nil {
			return err
		}
		printMatrix(table, m)
	case model.ValVector:
		var v model.Vector
		if err := json.Unmarshal(a.Result, &v); err != nil {
			return err
		}
		for _, s := range v {
			if s.Histogram != nil {
				fmt.Fprintf(table, "%s\t%s\n", s.Metric, s.Histogram)
			} else {
				fmt.Fprintf(table, "%s\t%s\n", s.Metric, s.Value)
			}
		}
	default:
		var pair [2]any
		if err := json.Unmarshal(a.Result, &pair); err != nil {
			return err
		}
		fmt.Fprintln(table, pair[1])
	}
	if string(a.Result) == "[]" {
		fmt.Fprintln(table, "No series.")
	}
	s := a.Stats.Fanout
	fmt.Fprintf(table, "\n%s series on %d shards in %.0f ms; %s between nodes, %d hedges, %d steps from the cache.\n",
		humanize.Comma(int64(s.Series)), s.Shards, 1000*a.Stats.Timings.EvalTotalTime, humanize.IBytes(uint64(s.NetworkBytes)), s.Hedges, s.CachedSteps)
	if s.JoinedSteps > 0 {
		fmt.Fprintf(table, "It waited for %d steps that were being computed for another request.\n", s.JoinedSteps)
	}
	return table.Flush()
}

func printMatrix(w io.Writer, m model.Matrix) {
	first, last, width := model.Latest, model.Earliest, 1
	for _, s := range m {
		if n := len(s.Values); n > 0 {
			first, last, width = min(first, s.Values[0].Timestamp), max(last, s.Values[n-1].Timestamp), max(width, min(n, 48))
		}
	}
	for _, s := range m {
		if n := len(s.Values); n > 0 {
			fmt.Fprintf(w, "%s\t%s\t%.6g\n", s.Metric, sparkline(s.Values, first, last, width), float64(s.Values[n-1].Value))
		} else {
			fmt.Fprintf(w, "%s\t%d histograms\t\n", s.Metric, len(s.Histograms))
		}
	}
}

// sparkline draws the mean of each of width equal spans, from the series' least to its greatest.
func sparkline(points []model.SamplePair, first, last model.Time, width int) string {
	means, counts := make([]float64, width), make([]float64, width)
	for _, p := range points {
		if v := float64(p.Value); !math.IsNaN(v) && !math.IsInf(v, 0) {
			i := int(float64(p.Timestamp-first) / float64(last-first+1) * float64(width))
			counts[i]++
			means[i] += v/counts[i] - means[i]/counts[i]
		}
	}
	low, high := math.Inf(1), math.Inf(-1)
	for i, v := range means {
		if counts[i] > 0 {
			low, high = min(low, v), max(high, v)
		}
	}
	bars := []rune("▁▂▃▄▅▆▇█")
	var line strings.Builder
	for i, v := range means {
		switch {
		case counts[i] == 0:
			line.WriteByte(' ')
		case high/2 == low/2:
			line.WriteRune(bars[0])
		default: // Halves, since the difference of two floats can overflow.
			line.WriteRune(bars[int(math.Round((v/2-low/2)/(high/2-low/2)*float64(len(bars)-1)))])
		}
	}
	return line.String()
}
