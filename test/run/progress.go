package main

import (
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// progress prints a line for each slow test and each failure, and one every few seconds while quick tests pass.
type progress struct {
	out   io.Writer
	total int

	mu              sync.Mutex
	began, lastSaid time.Time
	done            int
	by              map[outcome][]*job
}

func newProgress(out io.Writer) *progress {
	return &progress{out: out, began: time.Now(), by: map[outcome][]*job{}}
}

func (p *progress) say(format string, args ...any) {
	p.lastSaid = time.Now()
	elapsed := int(time.Since(p.began).Seconds())
	fmt.Fprintf(p.out, "%2d:%02d  %s\n", elapsed/60, elapsed%60, fmt.Sprintf(format, args...))
}

func (p *progress) ended(j *job) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.done++
	p.by[j.outcome] = append(p.by[j.outcome], j)
	if j.outcome == failed || j.spent.seconds >= slowSeconds || time.Since(p.lastSaid) > 5*time.Second {
		p.say("%4d/%d  %-4s %4.0fs  %s", p.done, p.total, j.outcome, j.spent.seconds, j)
	}
	if j.outcome == failed {
		fmt.Fprintln(p.out, noise.ReplaceAllString(j.output, ""))
	}
}

var (
	noise        = regexp.MustCompile(`(?m)^(=== (RUN|PAUSE|CONT)| *--- PASS).*\n`)
	notInstalled = regexp.MustCompile(`(?m)(\S+) is not installed$`)
	telling      = regexp.MustCompile(`(?m)(VIOLATION|DATA RACE|panic:|Error:|Messages:).{0,300}|\w+_test\.go:\d+$`)
)

// gist picks the lines that say why a test failed, for a reader who sees only the end of a long log.
func gist(output string) []string { return telling.FindAllString(output, 6) }

func (p *progress) finish() error {
	var missing, failures []string
	for _, j := range slices.Concat(p.by[passed], p.by[skipped]) {
		for _, found := range notInstalled.FindAllStringSubmatch(j.output, -1) {
			missing = append(missing, found[1])
		}
	}
	if len(missing) > 0 {
		slices.Sort(missing)
		p.say("skipped the tests that need %s, which .ci/run installs", strings.Join(slices.Compact(missing), ", "))
	}
	p.say("done")
	fmt.Fprintf(p.out, "%d passed, %d failed, %d skipped\n", len(p.by[passed]), len(p.by[failed]), len(p.by[skipped]))
	for _, j := range p.by[failed] {
		failures = append(failures, fmt.Sprintf("go test -race=%t ./%s -run '^%s$' %s", j.race, j.pkg, j.test, strings.Join(j.flags, " ")))
		for _, line := range gist(j.output) {
			failures = append(failures, "  # "+strings.Join(strings.Fields(line), " "))
		}
	}
	if len(failures) > 0 {
		return fmt.Errorf("to repeat what failed:\n  %s", strings.Join(failures, "\n  "))
	}
	return nil
}
