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
	cluster   bool // it holds real processes to deadlines
	alone     bool // it saturates the cores that it has, or needs prompt ones
	mustPass  bool // a skip is a failure
	expected  cost

	began   time.Time // it was given its cores
	outcome outcome
	output  string
	spent   cost
}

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
	if !j.cluster {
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
