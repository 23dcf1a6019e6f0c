// Command build is `make build`. It builds the programs into bin/, so that they round as a release does where Go allows that.
package main

import (
	"log"
	"os"
	"os/exec"
	"slices"

	"github.com/fanoutdb/fanout/deploy/rounding"
)

func main() {
	log.SetFlags(0)
	if err := build(); err != nil {
		log.Fatal(err)
	}
}

func build() error {
	dir, err := os.MkdirTemp("", "fanout-build")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	var flags []string
	possible, err := rounding.Possible()
	if possible {
		flags, err = rounding.Flags(dir)
	}
	if err != nil {
		return err
	}
	cmd := exec.Command("go", slices.Concat([]string{"build", "-o", "bin/"}, flags, []string{"./cmd/..."})...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	return cmd.Run()
}
