package terminal

import (
	"fmt"
	"io"

	"github.com/fanoutdb/fanout/internal/api"
)

// PrintUpgrade lists each node's build and versions, and says what is left to do.
func PrintUpgrade(w io.Writer, u api.Upgrade) {
	table := columns(w)
	defer table.Flush()
	fmt.Fprintln(table, "NODE\tZONE\tRUNS VERSION\tCAN RUN\tBUILD")
	for _, n := range u.Nodes {
		fmt.Fprintf(table, "%s\t%s\t", oneLine(n.Name), oneLine(n.Zone))
		if n.Problem != "" {
			fmt.Fprintf(table, "?\t?\t%s\n", oneLine(n.Problem))
		} else {
			fmt.Fprintf(table, "%d\t%d\t%s\n", n.InForce, n.Newest, oneLine(n.Build))
		}
	}
	fmt.Fprintf(table, "\nThe cluster is at version %d. ", u.ClusterVersion)
	switch target := u.Nodes.Target(); {
	case u.Finished:
		fmt.Fprintln(table, "There is no upgrade left to finish.")
	case u.Nodes.CanFinish() == nil && u.ClusterVersion < target:
		fmt.Fprintf(table, "Every node can run version %d. `fanout upgrade --finish` moves the cluster to it, after which you cannot go back.\n", target)
	default:
		fmt.Fprintf(table, "But %s.\n", oneLine(u.Nodes.Finished().Error()))
	}
}
