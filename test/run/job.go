package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/fanoutdb/fanout/test/overlay"
)

// A job is one test, in one process.
type job struct {
	pkg, test string
	flags     []string
	race      bool
	stage     stage
	least     int  // the fewest cores that it needs, whatever it uses on average
	slow      bool // a quick run leaves it out
	mustPass  bool // a skip is a failure
	expected  cost

	began   time.Time // it was given its cores
	outcome outcome
	output  string
	spent   cost
}

// A stage is a part of a run, and says how its jobs get cores. One ends before the next begins.
type stage int

const (
	computing stage = iota // they have no deadlines, and fill the machine
	sharing                // their processes mostly wait, so they share a machine that is not full
	apart                  // they hold real processes to deadlines under load, so each has cores of its own
)

func (j *job) startsCluster() bool { return j.stage != computing }

type outcome string

const passed, failed, skipped outcome = "ok", "FAIL", "skip"

func (j *job) String() string {
	if j.race {
		return j.pkg + "." + j.test + "(race)"
	}
	return j.pkg + "." + j.test
}

func (j *job) command(ctx context.Context, programs *builder) (*exec.Cmd, error) {
	binary, err := programs.binary(ctx, j.pkg, j.race)
	exactly := "^" + strings.ReplaceAll(j.test, "/", "$/^") + "$"
	cmd := exec.CommandContext(ctx, binary, append([]string{"-test.v", "-test.paniconexit0", "-test.timeout=20m", "-test.run=" + exactly}, j.flags...)...)
	cmd.Dir = j.pkg
	cmd.Env = append(cmd.Environ(), overlay.SharedFolder+"="+programs.folder(j.race))
	if !j.startsCluster() {
		cmd.Env = append(cmd.Env, "GORACE=atexit_sleep_ms=50 "+os.Getenv("GORACE")) // The default is a second, for each test.
	}
	cmd.WaitDelay = 10 * time.Second
	return cmd, err
}

func (j *job) run(ctx context.Context, programs *builder, cores []int) {
	var output bytes.Buffer
	cmd, err := j.command(ctx, programs)
	if err == nil {
		cmd.Stdout, cmd.Stderr = &output, &output
		began := time.Now()
		err = runOn(cores, cmd)
		j.spent.seconds = time.Since(began).Seconds()
	}
	if state := cmd.ProcessState; state != nil {
		j.spent.cores = (state.UserTime() + state.SystemTime()).Seconds() / j.spent.seconds
	}
	if err != nil {
		fmt.Fprintln(&output, err)
	}
	j.output = output.String()
	j.outcome = j.judge(err)
}

// judge takes nothing for a pass but the test's own word, so a test that did not run has failed.
func (j *job) judge(exit error) outcome {
	switch {
	case exit != nil:
		return failed
	case strings.Contains(j.output, "--- SKIP: "+j.test+" ("):
		if j.mustPass {
			return failed
		}
		return skipped
	case strings.Contains(j.output, "--- PASS: "+j.test+" ("):
		return passed
	}
	return failed
}
