package main

import (
	"context"
	"fmt"
	"os"

	"github.com/alecthomas/kingpin/v2"

	"github.com/fanoutdb/fanout/internal/api/overrides"
	"github.com/fanoutdb/fanout/internal/base/typed"
)

func overridesCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	var path string
	cmd.Arg("file", "A file for --"+overrides.Flag+".").Required().SetValue(parsed(&path, typed.Path))
	return func(context.Context) error {
		o, err := readOverrides(path, true)
		if err == nil {
			_, err = os.Stdout.Write(o.Text())
		}
		return err
	}
}

func readOverrides(path string, hasTenants bool) (o *overrides.Overrides, err error) {
	text, err := overrides.ReadFile(path)
	if err == nil {
		o, err = overrides.Parse(text)
	}
	if err == nil {
		err = o.Check(hasTenants, 0)
	}
	if err != nil {
		return nil, fmt.Errorf("the overrides in %s: %w", path, err)
	}
	return o, nil
}
