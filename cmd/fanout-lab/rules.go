package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/alecthomas/kingpin/v2"

	"github.com/fanoutdb/fanout/internal/lab/ledger"
	"github.com/fanoutdb/fanout/internal/lab/workload"
)

func rulesCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	var c workload.Config
	dir := cmd.Flag("dir", "The folder that was seeded. The file is DIR/rules.yml.").Required().String()
	cmd.Flag("rule-rate", "Rules a second.").Default("417").Float64Var(&c.RuleRate)
	cmd.Flag("without", "Leave out wild-shapes, long-rules or app-metrics. May be repeated.").PlaceHolder("PART").EnumsVar(&c.Without, workload.Parts...)
	cmd.Flag("seed", "What the rules are drawn from. `load --rate 0` asks the same rules for the same seed.").Default("1").Uint64Var(&c.Seed)
	return func(context.Context) error {
		_, fleet, err := ledger.Open(*dir)
		if err != nil {
			return err
		}
		path := filepath.Join(*dir, "rules.yml")
		if err := os.WriteFile(path, workload.RuleFile(fleet, c), 0o644); err != nil {
			return err
		}
		fmt.Printf("fanout up --dir %s --rule-files %s\n", *dir, path)
		return nil
	}
}
