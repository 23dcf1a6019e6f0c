package cost

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/usage"
)

// A Report is the outcome of a Comparison.
type Report struct {
	Began    time.Time    `json:"began"`
	Hardware string       `json:"hardware"`
	Dataset  dataset.Spec `json:"dataset"`
	Subjects []Usage      `json:"subjects"`
	Builds   int          `json:"builds"` // how many of the subjects are builds; the rest are peers
	Rows     []Row        `json:"rows"`
	Weights  []Weight     `json:"bytesPerSample"`
}

// Usage is what a subject takes beside the queries' time.
type Usage struct {
	Name      string                `json:"name"`
	IdleCores float64               `json:"idleCores"`
	Memory    map[string]usage.Role `json:"memory"`
}

// Failures counts the answers of builds that were wrong, or did not come.
func (r *Report) Failures() (n int) {
	for _, row := range r.Rows {
		for _, f := range row.Figures[:r.Builds] {
			if f.Failed {
				n++
			}
		}
	}
	return n
}

func (f Figures) cpuMillis() float64  { return 1000 * median(f.CPUSeconds) }
func (f Figures) wallMillis() float64 { return 1000 * median(f.WallSeconds) }

// overPrice returns the CPU that the first build's stores spent, as a multiple of their price, or 0 if there is none.
func (row Row) overPrice() float64 {
	if f := row.Figures[0]; !f.Failed && f.PriceSeconds > 0 {
		return median(f.StoreSeconds) / f.PriceSeconds
	}
	return 0
}

func (row Row) brief() string {
	var parts []string
	for _, f := range row.Figures {
		if f.Failed {
			parts = append(parts, fmt.Sprintf("%s FAILED: %.200s", f.Subject, f.Verdict))
		} else {
			parts = append(parts, fmt.Sprintf("%s %.1f ms of CPU in %.1f ms, %s", f.Subject, f.cpuMillis(), f.wallMillis(), f.Verdict))
		}
	}
	return strings.Join(parts, "; ")
}

// A rival is what the first build is compared with: it picks its figures from a row.
type rival struct {
	name string
	pick func(Row) (Figures, bool)
}

// rivals returns the other builds, the first peer that could answer, and then each peer by itself.
func (r *Report) rivals() (all []rival) {
	firstGood := func(from, to int) func(Row) (Figures, bool) {
		return func(row Row) (Figures, bool) {
			for _, f := range row.Figures[min(from, len(row.Figures)):min(to, len(row.Figures))] {
				if !f.Failed {
					return f, !row.Figures[0].Failed
				}
			}
			return Figures{}, false
		}
	}
	for i := 1; i < len(r.Subjects); i++ {
		if i == r.Builds {
			all = append(all, rival{"the peer", firstGood(i, len(r.Subjects))})
		}
		all = append(all, rival{r.Subjects[i].Name, firstGood(i, i+1)})
	}
	return all
}

// geometricMean is 0 for no rows.
func geometricMean(rows []Row, value func(Row) float64) float64 {
	if len(rows) == 0 {
		return 0
	}
	var sum float64
	for _, row := range rows {
		sum += math.Log(value(row))
	}
	return math.Exp(sum / float64(len(rows)))
}

// among returns the rows in which both the rival and the first build have figures.
func (v rival) among(rows []Row) []Row {
	return slices.DeleteFunc(slices.Clone(rows), func(row Row) bool { _, ok := v.pick(row); return !ok })
}

// cpuRatio is over 1 if the first build is the cheaper, and so is wallRatio.
func (v rival) cpuRatio(row Row) float64 {
	f, _ := v.pick(row)
	return f.cpuMillis() / row.Figures[0].cpuMillis()
}

func (v rival) wallRatio(row Row) float64 {
	f, _ := v.pick(row)
	return f.wallMillis() / row.Figures[0].wallMillis()
}

// Text renders the report for a terminal, with the means last.
func (r *Report) Text() string {
	var b strings.Builder
	fmt.Fprintf(&b, "uncached queries on %s (seed %d), begun %s\nhardware: %s\n", r.Dataset.Size, r.Dataset.Seed, r.Began.Format(time.RFC3339), r.Hardware)
	for _, s := range r.Subjects {
		fmt.Fprintf(&b, "%s: %.2f cores when idle", s.Name, s.IdleCores)
		for _, role := range slices.Sorted(maps.Keys(s.Memory)) {
			fmt.Fprintf(&b, "; %s x %d: at most %s each", role, s.Memory[role].Processes, humanize.IBytes(uint64(s.Memory[role].PeakBytes)))
		}
		fmt.Fprintln(&b)
	}
	for _, w := range r.Weights {
		fmt.Fprintf(&b, "bytes a sample of %s: %.2f with the index, and %.2f in Prometheus's chunks\n", w.Selector, w.Fanout, w.Prometheus)
	}
	fmt.Fprintf(&b, "\nTimes are medians, in milliseconds. The first four columns are of %s; x price is its stores' CPU over their price for the query.\n"+
		"Each other x is another's time over its time.\n", r.Subjects[0].Name)
	shown := r.rivals()
	shown = shown[:min(len(shown), r.Builds)] // each peer by itself would be mostly blank
	r.writeRows(&b, shown)
	r.writeMeans(&b, shown)
	r.writePrices(&b)
	r.writeSummary(&b)
	return b.String()
}

// groups returns the rows in their groups.
func (r *Report) groups() (groups [][]Row) {
	for i, row := range r.Rows {
		if i == 0 || row.Group != r.Rows[i-1].Group {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], row)
	}
	return groups
}

func newTable(out io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
}

func (r *Report) writeRows(out io.Writer, rivals []rival) {
	table := newTable(out)
	defer table.Flush()
	for _, rows := range r.groups() {
		fmt.Fprint(table, "\nns a point\tCPU\twall\tx price\t")
		for _, v := range rivals {
			fmt.Fprintf(table, "%s: CPU\twall\tx CPU\tx wall\t", v.name)
		}
		fmt.Fprintf(table, "  %s\n", strings.ToUpper(rows[0].Group))
		for _, row := range rows {
			switch first := row.Figures[0]; {
			case first.Failed:
				fmt.Fprint(table, "\tfailed\t\t")
			case row.Points == 0:
				fmt.Fprintf(table, "\t%.1f\t%.1f\t", first.cpuMillis(), first.wallMillis())
			default:
				fmt.Fprintf(table, "%.1f\t%.1f\t%.1f\t", 1e6*first.cpuMillis()/float64(row.Points), first.cpuMillis(), first.wallMillis())
			}
			if ratio := row.overPrice(); ratio > 0 {
				fmt.Fprintf(table, "%.2f", ratio)
			}
			fmt.Fprint(table, "\t")
			note := ""
			for i, v := range rivals {
				f, ok := v.pick(row)
				if !ok {
					fmt.Fprint(table, "\t\t\t\t")
					continue
				}
				fmt.Fprintf(table, "%.1f\t%.1f\t%.2f\t%.2f\t", f.cpuMillis(), f.wallMillis(), v.cpuRatio(row), v.wallRatio(row))
				if i == r.Builds-1 && f.Subject != r.Subjects[r.Builds].Name {
					note = "    # " + f.Subject
				}
			}
			fmt.Fprintf(table, "  %s%s\n", row.Name, note)
		}
	}
}

func (r *Report) writeMeans(out io.Writer, rivals []rival) {
	table := newTable(out)
	defer table.Flush()
	fmt.Fprint(table, "\nshapes\tCPU\twall\t")
	for _, v := range rivals {
		fmt.Fprintf(table, "%s: x CPU\tx wall\t", v.name)
	}
	fmt.Fprintln(table, "  GEOMETRIC MEANS")
	line := func(name string, rows []Row) {
		rows = slices.DeleteFunc(slices.Clone(rows), func(row Row) bool { return row.Figures[0].Failed })
		fmt.Fprintf(table, "%d\t%.1f\t%.1f\t", len(rows),
			geometricMean(rows, func(row Row) float64 { return row.Figures[0].cpuMillis() }),
			geometricMean(rows, func(row Row) float64 { return row.Figures[0].wallMillis() }))
		for _, v := range rivals {
			fmt.Fprintf(table, "%.2f\t%.2f\t", geometricMean(v.among(rows), v.cpuRatio), geometricMean(v.among(rows), v.wallRatio))
		}
		fmt.Fprintf(table, "  %s\n", name)
	}
	for _, rows := range r.groups() {
		line(rows[0].Group, rows)
	}
	line("all", r.Rows)
}

// writePrices says how well the first build's stores know what a query will cost them.
func (r *Report) writePrices(out io.Writer) {
	const factor = 3
	rows := slices.DeleteFunc(slices.Clone(r.Rows), func(row Row) bool { return row.overPrice() == 0 })
	if len(rows) == 0 {
		return
	}
	slices.SortFunc(rows, func(a, b Row) int { return cmp.Compare(a.overPrice(), b.overPrice()) })
	off := slices.DeleteFunc(slices.Clone(rows), func(row Row) bool { return row.overPrice() >= 1.0/factor && row.overPrice() <= factor })
	fmt.Fprintf(out, "\nover %d shapes, the stores take %.2f times their price, from %.2f to %.2f; %d are off by over a factor of %d\n",
		len(rows), geometricMean(rows, Row.overPrice), rows[0].overPrice(), rows[len(rows)-1].overPrice(), len(off), factor)
	for _, row := range off {
		fmt.Fprintf(out, "  %.2f: %s\n", row.overPrice(), row.Name)
	}
}

func (r *Report) writeSummary(out io.Writer) {
	first := r.Subjects[0].Name
	for _, v := range r.rivals() {
		rows := v.among(r.Rows)
		if len(rows) == 0 {
			continue
		}
		slices.SortFunc(rows, func(a, b Row) int { return cmp.Compare(v.cpuRatio(a), v.cpuRatio(b)) })
		costlier, _ := slices.BinarySearchFunc(rows, 1.0, func(row Row, ratio float64) int { return cmp.Compare(v.cpuRatio(row), ratio) })
		fmt.Fprintf(out, "\nover %d shapes, %s takes %.2f times the CPU and %.2f times the wall time of %s, and less CPU in %d\n",
			len(rows), v.name, geometricMean(rows, v.cpuRatio), geometricMean(rows, v.wallRatio), first, costlier)
		worst, best := rows[0], rows[len(rows)-1]
		fmt.Fprintf(out, "  worst %.2f: %s\n  best %.2f: %s\n", v.cpuRatio(worst), worst.Name, v.cpuRatio(best), best.Name)
	}
	fmt.Fprintf(out, "\n%d answers checked; %d failed or were wrong\n", r.Builds*len(r.Rows), r.Failures())
	for _, row := range r.Rows {
		for _, f := range row.Figures[:r.Builds] {
			if f.Failed {
				fmt.Fprintf(out, "  %s: %s: %s\n", f.Subject, row.Name, f.Verdict)
			}
		}
	}
}
