package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

func goCommand(ctx context.Context, args ...string) (string, error) {
	var complaints bytes.Buffer
	cmd := exec.CommandContext(ctx, "go", args...)
	cmd.Stderr = &complaints
	output, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w\n%s", args[0], err, &complaints)
	}
	return string(output), nil
}

// startMake makes some targets in the background. wait may be called more than once.
func startMake(ctx context.Context, targets string) (wait func() error) {
	var making errgroup.Group
	if targets != "" {
		making.Go(func() error {
			cmd := exec.CommandContext(ctx, "make", append([]string{"--jobs"}, strings.Split(targets, ",")...)...)
			cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
			if err := cmd.Run(); err != nil {
				return fmt.Errorf("make %s: %w", targets, err)
			}
			return nil
		})
	}
	return making.Wait
}

// compile fills Go's build cache for all the jobs, so that no two of them compile the same package.
func compile(ctx context.Context, jobs []*job) error {
	packages := map[bool][]string{}
	for _, j := range jobs {
		packages[j.race] = append(packages[j.race], "./"+j.pkg)
	}
	var both errgroup.Group
	for race, list := range packages {
		both.Go(func() error {
			_, err := goCommand(ctx, append([]string{"list", "-export", "-test", fmt.Sprint("-race=", race)}, slices.Compact(list)...)...)
			return err
		})
	}
	return both.Wait()
}

// A builder links each package's tests once.
type builder struct {
	dir    string
	linked sync.Map // from a binary's path to the func() error that makes it
}

func (b *builder) folder(race bool) string { return filepath.Join(b.dir, fmt.Sprint("race-", race)) }

func (b *builder) binary(ctx context.Context, pkg string, race bool) (string, error) {
	path := filepath.Join(b.folder(race), pkg+".test")
	link, _ := b.linked.LoadOrStore(path, sync.OnceValue(func() error {
		_, err := goCommand(ctx, "test", "-c", "-vet=off", "-ldflags=-w", fmt.Sprint("-race=", race), "-o", path, "./"+pkg)
		return err
	}))
	return path, link.(func() error)()
}
