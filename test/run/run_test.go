package main

import (
	"errors"
	"fmt"
	"go/parser"
	"go/token"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
)

func TestEveryTestOfAFileBecomesAJob(t *testing.T) {
	syntax, err := parser.ParseFile(token.NewFileSet(), "", `package p
		func TestMain(m *testing.M) {}
		func Testimony() {}
		func (w world) TestHelper() {}
		func TestHeavy(t *testing.T) { t.Run("", func(t *testing.T) { t.Parallel() }) }
		func TestRequestsHold(t *testing.T) { t.Parallel() }
		func FuzzInput(f *testing.F) {}`, 0)
	require.NoError(t, err)
	jobs := jobsIn("test/e2e/a_test.go", syntax, true)
	require.Equal(t, "[test/e2e.TestHeavy(race) test/e2e.TestRequestsHold test/e2e.TestRequestsHold(race) test/e2e.FuzzInput(race)]", fmt.Sprint(jobs))
	require.True(t, jobs[0].stage == apart && jobs[1].stage == sharing && jobs[1].mustPass)

	for file, race := range map[string]bool{"search_test.go": false, "node_test.go": true, "wal/wal_test.go": true} {
		require.Equal(t, race, jobsIn("internal/replica/"+file, syntax, true)[0].race, file)
	}
}

func TestOnlyATestThatSaysSoHasPassed(t *testing.T) {
	require.Equal(t, passed, (&job{test: "TestA", output: "--- PASS: TestA (0s)\n    --- SKIP: TestA/b (0s)"}).judge(nil))
	require.Equal(t, skipped, (&job{test: "TestA", output: "--- SKIP: TestA (0s)"}).judge(nil))
	require.Equal(t, failed, (&job{test: "TestA", output: "--- SKIP: TestA (0s)", mustPass: true}).judge(nil))
	require.Equal(t, failed, (&job{test: "TestA/b", output: "--- PASS: TestA (0s)"}).judge(nil))
	require.Equal(t, failed, (&job{test: "TestA", output: "--- PASS: TestA (0s)"}).judge(errors.New("exit status 66")))

	var out strings.Builder
	p := newProgress(&out)
	p.ended(&job{test: "TestA", outcome: failed, output: "the cause"})
	require.ErrorContains(t, p.finish(), "TestA")
	require.Regexp(t, "(?s)the cause.*0 passed, 1 failed", out.String())
}

func TestNoClusterIsStarved(t *testing.T) {
	for _, size := range []int{1, 2, 8, 32} {
		for _, now := range []stage{sharing, apart} {
			for _, stolen := range []int{0, size / 4} {
				bubble.Test(t, func(t *testing.T) { scheduleClusters(t, now, size, stolen) })
			}
		}
	}
}

func scheduleClusters(t *testing.T, now stage, size, stolen int) {
	var cores []int
	for core := range size {
		cores = append(cores, core)
	}
	var jobs []*job
	for i := range 60 {
		jobs = append(jobs, &job{stage: now, least: i % 9 / 8 * 6, expected: cost{float64(1 + i%7), float64(i % 4)}})
	}
	var mu sync.Mutex
	running, most := map[*job][]int{}, 0
	schedule(t.Context(), cores, func(all int) int { return all - stolen }, slices.Clone(jobs), func(j *job, own []int) {
		mu.Lock()
		taken := j.share()
		assert.GreaterOrEqual(t, float64(len(own)), min(taken, float64(size)))
		for other, theirs := range running {
			if slices.ContainsFunc(own, func(core int) bool { return slices.Contains(theirs, core) }) {
				taken += other.share()
				assert.Equal(t, sharing, now)
				assert.LessOrEqual(t, taken, float64(size-stolen))
			}
		}
		running[j], most = own, max(most, len(running)+1)
		mu.Unlock()
		time.Sleep(time.Duration(j.expected.seconds) * time.Second)
		mu.Lock()
		defer mu.Unlock()
		delete(running, j)
		j.output += "ran"
	})
	for _, j := range jobs {
		require.Equal(t, "ran", j.output)
	}
	require.GreaterOrEqual(t, most, (size-stolen)/4)
}

func TestAJobPassesTheFirstOnlyIfItWillNotDelayIt(t *testing.T) {
	of := func(seconds, cores float64) *job { return &job{began: time.Now(), expected: cost{seconds, cores}} }
	running, first := []*job{of(1000, 3), of(100, 4)}, of(500, 6)
	require.Equal(t, 0, next([]*job{first, of(1, 1)}, running, 13))
	require.Equal(t, -1, next([]*job{first, of(200, 2), of(1, 4)}, running, 10))
	require.Equal(t, 2, next([]*job{first, of(200, 2), of(50, 3)}, running, 10), "it ends in time")
	require.Equal(t, 2, next([]*job{first, of(200, 2), of(200, 1)}, running, 10), "the first will not need that core")
}

func TestATargetThatFailsBesideTheTestsFailsTheRun(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("Makefile", []byte("good:\n\t@true\nbad:\n\t@false\n"), 0o644))
	require.NoError(t, startMake(t.Context(), "good")())
	require.Error(t, startMake(t.Context(), "good,bad")())
}

func TestStolenCoresAreForgottenSlowly(t *testing.T) {
	var stolen theft
	start := time.Now()
	stolen.note(start, 1000)
	require.InDelta(t, 0, stolen.share, 0.001, "what was stolen before the run does not count")
	stolen.note(start.Add(20*time.Second), 1010)
	require.InDelta(t, 0.5, stolen.share, 0.001)
	stolen.note(start.Add(20*time.Second+theftHalfLife), 1010)
	require.InDelta(t, 0.25, stolen.share, 0.001)
}

func TestTheSummarySaysWhyATestFailed(t *testing.T) {
	output := "    Error Trace:\t/src/test/faults/faults_test.go:80\n    Error:  exit status 1\n  whole after 3 ms\n  VIOLATION heals: too late\nFAIL\n"
	require.Equal(t, []string{"faults_test.go:80", "Error:  exit status 1", "VIOLATION heals: too late"}, gist(output))
}
