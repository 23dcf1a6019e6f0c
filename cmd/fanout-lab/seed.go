package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/alecthomas/kingpin/v2"
	"github.com/dustin/go-humanize"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
	"github.com/fanoutdb/fanout/internal/lab/neighbours"
	"github.com/fanoutdb/fanout/internal/lab/seed"
)

func seedCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	dir := cmd.Flag("dir", "The folder to fill.").Required().String()
	stores := cmd.Flag("stores", "The number of stores. By default 6 for small, 30 for medium, 21 for slice, 300 for standin and 402 for full.").Int()
	flags := newFleetFlags(cmd, "small")
	end := momentFlag(cmd, "end", "Where the history ends, if not now.")
	late := cmd.Flag("late-region", "Leave out one region's last 20 minutes, for a sender that runs that late.").Bool()
	tenants := cmd.Flag("tenants", "Divide the series among so many tenants, for `fanout up --tenants` and `fanout-lab neighbours`.").Int()
	pairs := cmd.Flag("pairs", "Have an HA pair in each of the fleet's clusters send every series. `write` and `load` then go on as both senders.").Bool()
	mode := cmd.Flag(settings.PlacementName, "The cluster's setting of that name, which the seeder places series by. Give every machine the same.").Enum(placement.ModeNames[1:]...)
	topologyFile := cmd.Flag("topology", "Seed part of a cluster on several machines: DIR/NAME for each --store. Give every machine the same --end.").ExistingFile()
	names := cmd.Flag("store", "A store of that topology. May be repeated. With none, only the dataset is noted, for write, check and load.").Strings()

	return func(ctx context.Context) error {
		if *topologyFile == "" && len(*names) > 0 || *topologyFile != "" && *end == 0 {
			return errors.New("to seed part of a cluster, give both --topology and --end, so that all replicas get the same samples")
		}
		if *pairs && *tenants > 0 {
			return errors.New("--pairs does not go with --tenants")
		}
		began := time.Now()
		fleet, err := flags.fleet(cmp.Or(int64(*end), began.UnixMilli()))
		if err != nil {
			return err
		}
		s := seed.Seeder{Dir: *dir, Fleet: fleet, Through: ledger.At(fleet.Spec().End), Progress: os.Stderr, Pairs: *pairs}
		s.Placement = placement.Mode(slices.Index(placement.ModeNames, *mode))
		if *tenants > 0 {
			s.Owner = neighbours.Divide(fleet, *tenants).Owner
		}
		if *late {
			s.Through = s.Through.Delayed()
		}
		var l *ledger.Ledger
		if *topologyFile == "" {
			l, err = s.Cluster(ctx, cmp.Or(*stores, fleet.Stores()))
		} else {
			var t *topology.Topology
			if t, err = topology.Load(*topologyFile); err == nil {
				l, err = s.Stores(ctx, t, *names)
			}
		}
		if err != nil {
			return err
		}
		fmt.Printf("seeded %s with %s samples of %s in %s: %s a replica, %.2f bytes a sample\n",
			*dir, humanize.Comma(l.Samples), l.Spec.Size, time.Since(began).Round(100*time.Millisecond),
			humanize.Bytes(uint64(l.Bytes)), float64(l.Bytes)/float64(max(l.Samples, 1)))
		return nil
	}
}
