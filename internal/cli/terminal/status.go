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

// mostListed is how many stores, shards or problems a short status names in one list.
const mostListed = 30

// PrintStatus writes a line for each store and a verdict. It reports whether
// any one zone may be restarted: every shard has a leader, and three replicas
// that are caught up and can write, and writes neither stall nor fall behind the seal.
func PrintStatus(w io.Writer, c api.ClusterStatus) (healthy bool) {
	return printStatus(w, c, math.MaxInt)
}

// PrintShortStatus is PrintStatus, but sums up the stores of a large cluster that are well, and cuts its long lists.
func PrintShortStatus(w io.Writer, c api.ClusterStatus) (healthy bool) {
	if len(c.Stores) <= mostListed {
		return PrintStatus(w, c)
	}
	return printStatus(w, c, mostListed)
}

func printStatus(w io.Writer, c api.ClusterStatus, most int) (healthy bool) {
	table := columns(w)
	defer table.Flush()
	fmt.Fprintf(table, "Cluster %s, topology %d, as %s sees it.\n\n", c.Cluster, c.TopologyVersion, c.Node)
	fmt.Fprintln(table, "STORE\tZONE\tSTATE\tLAG\tSHARDS (* leads)")
	printStores(table, c.Stores, most)
	fmt.Fprintln(table)
	printSome(table, most, func(w io.Writer) { printProblems(w, c.Stores) })
	printAlertProblems(table, c.AlertProblems)
	PrintRetentionNotes(table, c.Settings)
	printDecisions(table, c.Settings)
	report := func(shards []int, what string) {
		if len(shards) > 0 {
			named := fmt.Sprint(shards[:min(len(shards), most)])
			if len(shards) > most {
				named += " and others"
			}
			fmt.Fprintf(table, "%d of %d shards %s: %s\n", len(shards), c.Shards, what, named)
		}
	}
	h := c.Health()
	report(h.Lost, "have no replica, so queries fail")
	report(h.Leaderless, "have no leader, so writes wait")
	report(h.Short, "lack a replica, but take writes and answer queries")
	report(h.Moving, "are moving between stores")
	stalled := printSome(table, most, func(w io.Writer) { printStalls(w, c.Stores) })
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
	for _, name := range slices.Sorted(maps.Keys(c.PeerProblems)) {
		fmt.Fprintf(table, "%s cannot stand in for the other query nodes: %s\n", oneLine(name), oneLine(c.PeerProblems[name]))
	}
	if healthy = len(h.Whole) == c.Shards && len(h.Moving) == 0 && len(c.SilentQueryNodes)+len(c.PeerProblems) == 0 && c.NodeProblem == "" && !stalled && c.SealAheadSeconds == 0; healthy {
		fmt.Fprintf(table, "All %d shards have a leader and %d replicas.\n", c.Shards, topology.Replicas)
	}
	return healthy
}

// printSome writes the first of the lines that print writes, and reports whether there are any.
func printSome(w io.Writer, most int, print func(io.Writer)) bool {
	var all strings.Builder
	print(&all)
	lines := slices.Collect(strings.Lines(all.String()))
	fmt.Fprint(w, strings.Join(lines[:min(len(lines), most)], ""))
	if len(lines) > most {
		fmt.Fprintf(w, "... and %d more, which --all shows\n", len(lines)-most)
	}
	return len(lines) > 0
}

// printStores writes a line for each store, unless there are too many. It then counts those of each zone
// and state, and lists only those that do not simply serve.
func printStores(w io.Writer, stores []api.StoreStatus, most int) {
	if len(stores) > most {
		alike := map[string][]api.StoreStatus{}
		for _, s := range stores {
			columns := s.Zone + "\t" + stateOf(s)
			alike[columns] = append(alike[columns], s)
		}
		for _, columns := range slices.Sorted(maps.Keys(alike)) {
			var replicas []api.ReplicaStatus
			for _, s := range alike[columns] {
				replicas = append(replicas, s.Replicas...)
			}
			fmt.Fprintf(w, "%d in all\t%s\t%s\t%d in all\n", len(alike[columns]), columns, worstLag(replicas), len(replicas))
		}
		stores = slices.DeleteFunc(slices.Clone(stores), func(s api.StoreStatus) bool { return stateOf(s) == "serving" && len(s.Replicas) > 0 })
	}
	printSome(w, most, func(w io.Writer) {
		for _, s := range stores {
			fmt.Fprintln(w, storeLine(s))
		}
	})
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

// printStalls names the leaders whose writes take seconds.
func printStalls(w io.Writer, stores []api.StoreStatus) {
	for _, s := range stores {
		var shards []int
		var syncSeconds float64
		for _, r := range s.Replicas {
			if r.Stalled {
				shards, syncSeconds = append(shards, r.Shard), r.SyncSeconds
			}
		}
		if len(shards) > 0 {
			fmt.Fprintf(w, "Writes to shards %v stall. Their leader is %s, whose disk takes %.0f ms to sync.\n", shards, s.Name, 1000*syncSeconds)
		}
	}
}

func storeLine(s api.StoreStatus) string {
	var shards []string
	for _, r := range s.Replicas {
		name := fmt.Sprint(r.Shard)
		if r.Leader {
			name += "*"
		}
		shards = append(shards, name)
	}
	return strings.Join([]string{s.Name, s.Zone, stateOf(s), worstLag(s.Replicas), strings.Join(shards, " ")}, "\t")
}

func stateOf(s api.StoreStatus) string {
	switch {
	case !s.Reachable:
		return "unreachable"
	case slices.ContainsFunc(s.Replicas, func(r api.ReplicaStatus) bool { return !r.Serving }):
		return "catching up"
	case slices.ContainsFunc(s.Replicas, func(r api.ReplicaStatus) bool { return r.Problem != "" }):
		return "degraded"
	}
	return "serving"
}

func worstLag(replicas []api.ReplicaStatus) string {
	lag, worst := "-", -1.0
	for _, r := range replicas {
		if r.LagSeconds != nil && *r.LagSeconds > worst {
			worst = *r.LagSeconds
			lag = fmt.Sprintf("%.1fs", worst)
		}
	}
	return lag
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
		client := q.Client
		if q.Background {
			client += " (left)"
		}
		fmt.Fprintf(table, "%d\t%.1fs\t%s\t%s\n", q.ID, q.Seconds, client, oneLine(q.Query))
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
