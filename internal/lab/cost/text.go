package cost

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
)

func (f Figures) brief() string {
	if f.Failed {
		return "FAILED: " + f.Verdict
	}
	return fmt.Sprintf("%.1f ns a point, %.3f s; %s", f.NanosPerPoint(), median(f.WallSeconds), f.Verdict)
}

// Text renders a table for each subject. The first is the one that the others are compared with.
func Text(results []Result) string {
	var b strings.Builder
	for _, r := range results {
		fmt.Fprintf(&b, "\n%s on %s: %s; %.2f cores when idle\n", r.Subject, r.Dataset, r.Storage, r.IdleCores)
		for _, role := range slices.Sorted(maps.Keys(r.Memory)) {
			u := r.Memory[role]
			fmt.Fprintf(&b, "peak memory of %s x %d: %s in one, %s together\n", role, u.Processes,
				humanize.IBytes(uint64(u.PeakBytes)), humanize.IBytes(uint64(u.PeakTotalBytes)))
		}
		table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
		fmt.Fprintf(table, "query\tpoints\tns a point\t(range)\tx %s\tCPU s\twall s\tanswer\n", results[0].Subject)
		for i, f := range r.Cases {
			if f.Failed {
				fmt.Fprintf(table, "%s\t\t\t\t\t\t\t%s\n", f.Name, f.brief())
				continue
			}
			ratio, perPoint := "-", 1e9/float64(f.Points)
			if first := results[0].Cases[i]; !first.Failed {
				ratio = fmt.Sprintf("%.1f", f.NanosPerPoint()/first.NanosPerPoint())
			}
			fmt.Fprintf(table, "%s\t%s\t%.1f\t(%.1f-%.1f)\t%s\t%.3f\t%.3f\t%s\n", f.Name, humanize.SIWithDigits(float64(f.Points), 1, ""),
				f.NanosPerPoint(), perPoint*slices.Min(f.CPUSeconds), perPoint*slices.Max(f.CPUSeconds), ratio,
				median(f.CPUSeconds), median(f.WallSeconds), f.Verdict)
		}
		table.Flush()
	}
	return b.String()
}
