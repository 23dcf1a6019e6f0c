package terminal

import (
	"fmt"
	"io"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/fanoutdb/fanout/internal/api"
)

// PrintPlacement writes where new series go, and how even the stores are.
func PrintPlacement(w io.Writer, p api.Placement) {
	table := columns(w)
	defer table.Flush()
	where := "over all stores"
	if p.Windows {
		where = "into their job's window"
	}
	fmt.Fprintf(table, "placement\t%s: new series go %s\n", oneLine(p.Setting), where)
	if p.Keys > 0 {
		fmt.Fprintf(table, "keys\t%s pairs of a job and a namespace\n", humanize.Comma(int64(p.Keys)))
	}
	if n := len(p.Stores); n > 0 && p.Stores[0].Load > 0 {
		fmt.Fprintf(table, "fullest\t%s has %.2f times the mean of active series\n", oneLine(p.Stores[0].Name), p.Stores[0].Load)
		fmt.Fprintf(table, "emptiest\t%s has %.2f times\n", oneLine(p.Stores[n-1].Name), p.Stores[n-1].Load)
	}
	stores := func(names []string) string {
		if len(names) == len(p.Stores) {
			return "all stores"
		}
		return oneLine(strings.Join(names, " "))
	}
	switch job := p.Job; {
	case job == nil:
	case job.Keys == 0:
		fmt.Fprintln(table, "job\thas no window, so any series that it has are spread over all stores")
	default:
		fmt.Fprintf(table, "job\tnamespaces: %d; generations: %d\n", job.Keys, job.Generations)
		fmt.Fprintf(table, "new series\t%s\n", stores(job.Newest))
		if len(job.Earlier) > 0 {
			fmt.Fprintf(table, "older ones\talso %s\n", stores(job.Earlier))
		}
	}
	if p.Closed {
		fmt.Fprintln(table, "Warning: there are too many keys, so those that begin from now on are spread over all stores.")
	}
}
