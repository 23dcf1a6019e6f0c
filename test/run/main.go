// Command run is `make test`. It runs each test as a process of its own, as many at a time as the machine has cores for.
//
// Nodes judge each other by silence, so a starved cluster looks like a faulty one. Tests that only compute therefore come first
// and fill the machine. Tests of real clusters follow, with room to spare, and last the faults, each on cores of its own.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"syscall"
)

var (
	slow     = flag.Bool("slow", false, "also run the slow tests, as -run and -thorough do")
	thorough = flag.Bool("thorough", false, "use the race detector, and deal every fault for its full time, as CI does")
	only     = flag.String("run", "", "run only the tests that match this regular expression, such as 'e2e.*Backup'")
	record   = flag.Bool("record", false, "write what the slow tests cost to "+costsFile)
	beside   = flag.String("beside", "", "targets of make, with commas between them, that must succeed too; they end before any cluster starts")
)

func main() {
	flag.Parse()
	log.SetFlags(0)
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := run(ctx)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	wanted, err := regexp.Compile(*only)
	if err != nil {
		return fmt.Errorf("-run: %w", err)
	}
	scratch, err := os.MkdirTemp("", "fanout-test")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	progress, programs := newProgress(os.Stdout), &builder{dir: scratch}
	made := startMake(ctx, *beside)
	defer made()
	progress.say("compiling the tests")
	jobs, err := plan(ctx, programs)
	if err != nil {
		return err
	}
	jobs = slices.DeleteFunc(jobs, func(j *job) bool { return !wanted.MatchString(j.String()) })
	if len(jobs) == 0 {
		return fmt.Errorf("no test matches %q", *only)
	}
	if all := len(jobs); !*slow && !*thorough && *only == "" {
		jobs = slices.DeleteFunc(jobs, func(j *job) bool { return j.slow })
		progress.say("leaving out %d slow tests, which TESTFLAGS=-slow adds", all-len(jobs))
	}
	if err := compile(ctx, jobs); err != nil {
		return err
	}
	progress.total = len(jobs)
	left := new(theft).left
	for _, now := range []stage{computing, sharing, apart} {
		due := slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { return j.stage != now })
		schedule(ctx, usableCores(), left, due, func(j *job, cores []int) {
			j.run(ctx, programs, cores)
			progress.ended(j)
		})
		if err := made(); err != nil {
			return err
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if *record {
		if err := saveCosts(jobs); err != nil {
			return err
		}
	}
	return progress.finish()
}
