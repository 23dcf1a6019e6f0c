// Command fanout runs the nodes of a Fanout cluster, and talks to a running one.
//
// It is flags and wiring only. Whatever can be checked is checked before
// anything on disk changes.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kingpin/v2"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/timerslack"
)

// A command adds its flags to cmd, and returns what to run once they are parsed.
type command func(cmd *kingpin.CmdClause) (run func(context.Context) error)

var commands = []struct {
	name, help string
	define     command
}{
	{"up", "Run a whole cluster on this machine.", upCommand},
	{"topology", "Print the topology of a new cluster on several machines, or that of a running one.", topologyCommand},
	{"certs", "Make the credentials with which nodes prove to each other who they are.", certsCommand},
	{"init", "Prepare a store's data folder, once, when its cluster is new.", initCommand},
	{"store", "Run a store, which holds replicas of shards.", storeCommand},
	{"query", "Run a query node, which serves the HTTP API.", queryCommand},
	{"rebalance", "Add or retire stores in a topology, and spread the shards over them, splitting some if need be.", rebalanceCommand},
	{"spread", "Hand a topology to one node of a running cluster, which gives it to all the others.", spreadCommand},
	{"resize", "Grow or shrink the cluster that `fanout up` runs, while it serves.", resizeCommand},
	{"recover", "Make a shard that has stopped go on from the data that its running stores have. It is refused while the shard has a leader, and while any store of the topology does not answer. " + recoverRisk, recoverCommand},
	{"status", "Show stores, shards and their lag. It fails unless a store can safely be restarted.", statusCommand},
	{"placement", "Show how even the stores are, and which of them have a job.", placementCommand},
	{"ha", "List the HA groups, with their elected and standby senders.", haCommand},
	{"tenants", "List the tenants, with their series, samples and queries.", tenantsCommand},
	{"settings", "Show or change the cluster's retention, late window and limits on series, or a tenant's limits.", settingsCommand},
	{"overrides", "Check a file for --runtime-config.file, and show it as it is understood.", overridesCommand},
	{"upgrade", "Show each node's build and cluster version, or finish an upgrade.", upgradeCommand},
	{"ask", "Run a query, and show its answer and its cost.", askCommand},
	{"explain", "Show how a query would run.", explainCommand},
	{"queries", "List the queries that a query node is running.", queriesCommand},
	{"cancel", "Cancel a running query.", cancelCommand},
	{"backup", "Copy a running cluster to a folder or a bucket. Only new files are copied.", backupCommand},
	{"restore", "Make a cluster's folder, or one store's, from a backup.", restoreCommand},
	{"import", "Copy history in: from the blocks of Prometheus, Thanos, Cortex or Mimir, or from a server by remote read.", importCommand},
	{"export", "Copy history out, as blocks that Prometheus opens.", exportCommand},
}

func init() {
	if len(os.Args) > 1 && (os.Args[1] == "store" || os.Args[1] == "query") {
		timerslack.Raise()
	}
}

func main() {
	monotonic.Follow(monotonic.Kernel())
	app := kingpin.New("fanout", "PromQL over hundreds of replicated stores, quickly and exactly.")
	build := api.ThisBuild()
	app.Version(fmt.Sprintf("fanout %s (PromQL of Prometheus %s, %s)", build.FanoutVersion, build.Version, build.GoVersion))
	app.HelpFlag.Short('h')
	app.UsageWriter(os.Stdout)
	runners := map[string]func(context.Context) error{}
	for _, c := range commands {
		runners[c.name] = c.define(app.Command(c.name, c.help))
	}
	args := completeTenantFlag(os.Args[1:])
	name, err := app.Parse(args)
	if err != nil {
		fmt.Fprintf(os.Stderr, "fanout: %s%v; try --help\n", culprit(app, args, err), err)
		os.Exit(2)
	}

	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err = runners[name](ctx)
	stop()
	if err != nil {
		fmt.Fprintf(os.Stderr, "fanout %s: %v\n", name, err)
		os.Exit(1)
	}
}

// culprit names the flag whose value gave err, since kingpin does not.
func culprit(app *kingpin.Application, args []string, err error) string {
	parsed, _ := app.ParseContext(args)
	if parsed == nil {
		return ""
	}
	for _, e := range parsed.Elements {
		if flag, ok := e.Clause.(*kingpin.FlagClause); ok {
			if again := flag.Model().Value.Set(*e.Value); again != nil && again.Error() == err.Error() {
				return "--" + flag.Model().Name + ": "
			}
		}
	}
	return ""
}
