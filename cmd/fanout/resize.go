package main

import (
	"context"
	"fmt"

	"github.com/alecthomas/kingpin/v2"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cli/launch"
)

func resizeCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	dir := localPath(cmd.Flag("dir", "The folder in which `fanout up` runs.").Required())
	var stores int
	cmd.Flag("stores", "How many stores the cluster is to have.").Required().SetValue(count{&stores, topology.Replicas})
	return func(ctx context.Context) error {
		return launch.Resize(ctx, *dir, stores, printProgress)
	}
}

func printProgress(line string) { fmt.Println(line) }
