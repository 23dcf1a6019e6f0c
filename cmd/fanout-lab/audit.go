package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/alecthomas/kingpin/v2"

	"github.com/fanoutdb/fanout/internal/lab/audit"
	"github.com/fanoutdb/fanout/internal/lab/inject"
)

func auditCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	c := audit.Config{Progress: os.Stderr}
	self, _ := os.Executable()
	cmd.Flag("seed", "What the traffic and the faults are drawn from.").Default("1").Uint64Var(&c.Seed)
	cmd.Flag("program", "The fanout binary to try.").Default(filepath.Join(filepath.Dir(self), "fanout")).StringVar(&c.Program)
	parent := cmd.Flag("dir", "Where the run makes a folder. That of a failed run is kept, with its logs and record.").Default(os.TempDir()).String()

	return func(ctx context.Context) (err error) {
		if err := errors.Join(inject.CanCut(), os.MkdirAll(*parent, 0o755)); err != nil {
			return err
		}
		if c.Dir, err = os.MkdirTemp(*parent, "fanout-audit-"); err != nil {
			return err
		}
		verdict, err := audit.Run(ctx, c)
		if verdict != nil {
			if fmt.Print(verdict); verdict.Holds() {
				fmt.Printf("ok: seed %d\n", c.Seed)
				return os.RemoveAll(c.Dir)
			}
			err = errors.Join(errors.New("a promise is broken"), err)
		}
		return fmt.Errorf("%w; see %s", err, c.Dir)
	}
}
