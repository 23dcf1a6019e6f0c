package terminal

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

// PrintStatus writes a line for each store and a verdict. It reports whether
// any one zone may be restarted: every shard has a leader, and three replicas
// that are caught up and can write, and writes neither stall nor fall behind the seal.
func PrintStatus(w io.Writer, c api.ClusterStatus) (healthy bool) {
	table := columns(w)
	defer table.Flush()
	fmt.Fprintf(table, "Cluster %s, topology %d, as %s sees it.\n\n", c.Cluster, c.TopologyVersion, c.Node)
	fmt.Fprintln(table, "STORE\tZONE\tSTATE\tLAG\tSHARDS (* leads)")
	for _, s := range c.Stores {
		fmt.Fprintln(table, storeLine(s))
	}
	fmt.Fprintln(table)
	printProblems(table, c.Stores)
	printAlertProblems(table, c.AlertProblems)
	printGap(table, c.Settings)
	report := func(shards []int, what string) {
		if len(shards) > 0 {
			fmt.Fprintf(table, "%d of %d shards %s: %v\n", len(shards), c.Shards, what, shards)
		}
	}
	h := c.Health()
	report(h.Lost, "have no replica, so queries fail")
	report(h.Leaderless, "have no leader, so writes wait")
	report(h.Short, "lack a replica, but take writes and answer queries")
	report(h.Moving, "are moving between stores")
	stalled := printStalls(table, c.Stores)
	if c.SealAheadSeconds > 0 {
		fmt.Fprintf(table, "The seal is %s ahead of %s's clock, so current samples are refused. Set all clocks right, wait until they pass the seal, and backfill what was refused.\n",
			time.Duration(math.Ceil(c.SealAheadSeconds))*time.Second, c.Node)
	}
	if c.NodeProblem != "" {
		fmt.Fprintf(table, "%s is not ready, so ask another query node: %s\n", c.Node, oneLine(c.NodeProblem))
	}
	if len(c.SilentQueryNodes) > 0 {
		fmt.Fprintf(table, "These query nodes do not answer, so the others cannot be spared: %s\n", oneLine(strings.Join(c.SilentQueryNodes, ", ")))
	}
	if healthy = len(h.Whole) == c.Shards && len(c.SilentQueryNodes) == 0 && c.NodeProblem == "" && !stalled && c.SealAheadSeconds == 0; healthy {
		fmt.Fprintf(table, "All %d shards have a leader and %d replicas.\n", c.Shards, topology.Replicas)
	}
	return healthy
}

func printProblems(w io.Writer, stores []api.StoreStatus) {
	for _, s := range stores {
		for _, message := range s.IgnoredFlags {
			fmt.Fprintf(w, "On %s, %s.\n", s.Name, oneLine(message))
		}
		for _, path := range s.SetAside {
			fmt.Fprintf(w, "%s has set aside %s, which may hold writes that the cluster lacks: use it or delete it, as \"Copies that were set aside\" in the manual says.\n", s.Name, oneLine(path))
		}
		for _, r := range s.Replicas {
			if r.Problem != "" {
				fmt.Fprintf(w, "Shard %d on %s: %s\n", r.Shard, s.Name, oneLine(r.Problem))
			}
		}
	}
}

func printAlertProblems(w io.Writer, byNode map[string][]string) {
	for _, node := range slices.Sorted(maps.Keys(byNode)) {
		for _, problem := range byNode[node] {
			fmt.Fprintf(w, "On %s, %s\n", node, oneLine(problem))
		}
	}
}

// printStalls names the leaders whose writes take seconds, and reports whether there are any.
func printStalls(w io.Writer, stores []api.StoreStatus) (found bool) {
	for _, s := range stores {
		var shards []int
		var syncSeconds float64
		for _, r := range s.Replicas {
			if r.Stalled {
				shards, syncSeconds = append(shards, r.Shard), r.SyncSeconds
			}
		}
		if len(shards) > 0 {
			found = true
			fmt.Fprintf(w, "Writes to shards %v stall. Their leader is %s, whose disk takes %.0f ms to sync.\n", shards, s.Name, 1000*syncSeconds)
		}
	}
	return found
}

func storeLine(s api.StoreStatus) string {
	state, lag, worst := "serving", "-", -1.0
	var shards []string
	for _, r := range s.Replicas {
		name := fmt.Sprint(r.Shard)
		if r.Leader {
			name += "*"
		}
		shards = append(shards, name)
		if !r.Serving {
			state = "catching up"
		} else if r.Problem != "" && state == "serving" {
			state = "degraded"
		}
		if r.LagSeconds != nil && *r.LagSeconds > worst {
			worst = *r.LagSeconds
			lag = fmt.Sprintf("%.1fs", worst)
		}
	}
	if !s.Reachable {
		state = "unreachable"
	}
	return strings.Join([]string{s.Name, s.Zone, state, lag, strings.Join(shards, " ")}, "\t")
}

// PrintQueries writes a line for each running query.
func PrintQueries(w io.Writer, queries []api.RunningQuery) {
	table := columns(w)
	defer table.Flush()
	if len(queries) == 0 {
		fmt.Fprintln(table, "No query is running on this node.")
		return
	}
	fmt.Fprintln(table, "ID\tFOR\tCLIENT\tQUERY")
	for _, q := range queries {
		fmt.Fprintf(table, "%d\t%.1fs\t%s\t%s\n", q.ID, q.Seconds, q.Client, oneLine(q.Query))
	}
}

// PrintHAGroups writes a line for each sender.
func PrintHAGroups(w io.Writer, groups []api.HAGroup) {
	table := columns(w)
	defer table.Flush()
	if len(groups) == 0 {
		fmt.Fprintln(table, "No HA group has written in the last hour.")
		return
	}
	fmt.Fprintln(table, "GROUP\tSENDER\tROLE\tLAST WRITE")
	for _, group := range groups {
		for _, s := range group.Senders {
			role := s.Role
			if s.Mixed {
				role += ", and in another group too"
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", oneLine(group.Name), oneLine(s.Name), role, s.LastWrite.Format(time.RFC3339))
		}
	}
}

// oneLine also keeps a stranger's query from sending codes to the terminal.
func oneLine(text string) string {
	return strings.Join(strings.FieldsFunc(text, func(r rune) bool { return r == ' ' || unicode.IsControl(r) }), " ")
}
