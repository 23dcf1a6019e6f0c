// Command fanout-lab makes data and load for a Fanout cluster, or for any other
// server of the Prometheus API, and checks what comes back.
//
// It is flags and wiring only. Results go to standard output, and progress to
// standard error.
package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kingpin/v2"
)

// A command adds its flags to cmd, and returns what to run once they are parsed.
type command func(cmd *kingpin.CmdClause) (run func(context.Context) error)

var commands = []struct {
	name, help string
	define     command
}{
	{"seed", "Make a cluster that holds a synthetic fleet's history.", seedCommand},
	{"write", "Continue the fleet's series by remote write, until stopped.", writeCommand},
	{"check", "Compare a server's answers with those of Prometheus's engine.", checkCommand},
	{"cost", "Measure the CPU time that uncached queries take, beside other systems.", costCommand},
	{"load", "Measure the latency of dashboards and rules, under writes and a fault.", loadCommand},
	{"neighbours", "Measure what one tenant's flood of queries or of series does to the other tenants.", neighboursCommand},
	{"rules", "Write the load's rules as a rule file, for the cluster to evaluate by itself.", rulesCommand},
	{"faults", "Hurt a new cluster under load, and check what its clients saw against every promise.", faultsCommand},
	{"audit", "Hurt one cluster that has every mechanism on at once, and check what its clients saw.", auditCommand},
	{"witness", "Record the same traffic on a running cluster, while something else hurts it.", witnessCommand},
	{"judge", "Check a record against every promise.", judgeCommand},
}

var logger = slog.New(slog.NewTextHandler(os.Stderr, nil))

func main() {
	app := kingpin.New("fanout-lab", "Data, load and fault tools for Fanout.").UsageWriter(os.Stdout)
	app.HelpFlag.Short('h')
	runners := map[string]func(context.Context) error{}
	for _, c := range commands {
		runners[c.name] = c.define(app.Command(c.name, c.help))
	}
	name, err := app.Parse(os.Args[1:])
	if err != nil {
		fmt.Fprintf(os.Stderr, "fanout-lab: %v; try --help\n", err)
		os.Exit(2)
	}
	// A hang-up counts too, so that a closed terminal leaves no store paused.
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	err = runners[name](ctx)
	stop()
	if err != nil {
		fmt.Fprintf(os.Stderr, "fanout-lab %s: %v\n", name, err)
		os.Exit(1)
	}
}
