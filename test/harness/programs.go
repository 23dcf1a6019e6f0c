// Package harness runs real Fanout processes for tests.
//
// Nothing that a test starts outlives it. A failed test shows the end of every
// log, and a panic or data race in any node fails the test.
package harness

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/test/overlay"
)

// Patience bounds every wait. It is no claim about speed, only the point at which a test gives up.
const Patience = 2 * time.Minute

var binDir string

// coresPerTest keeps parallel tests from starving each other's nodes, which
// would then take each other for lost. A test that saturates the machine by
// itself, or needs a prompt one, must not be parallel.
const coresPerTest = 4

// Main runs a package's tests, and removes the programs that they built. Call it from TestMain.
func Main(m *testing.M) {
	// The command line is parsed later, and so has the last word.
	err := flag.Set("test.parallel", strconv.Itoa(max(1, runtime.GOMAXPROCS(0)/coresPerTest)))
	if err != nil {
		panic(err)
	}
	if binDir = os.Getenv(overlay.SharedFolder); binDir == "" {
		binDir = must(os.MkdirTemp("", "fanout-bin"))
		defer os.RemoveAll(binDir)
	}
	m.Run()
}

// The nodes get the race detector if the tests have it. The lab's tools would only be slowed.
var programs = map[string]func() string{
	"fanout": func() string {
		return build("fanout", Race())
	},
	"fanout-quick":   func() string { return buildEdited("fanout-quick", nil, false) },
	"fanout-shifted": func() string { return buildEdited("fanout-shifted", overlay.ShiftedClock, Race()) },
	"fanout-next":    func() string { return buildEdited("fanout-next", overlay.Next, false) },
	"fanout-busy":    func() string { return buildEdited("fanout-busy", overlay.Busy, Race()) },
	"fanout-tiny": func() string {
		thresholds := must(os.ReadFile(filepath.Join(moduleRoot(), "test/tiny/thresholds.txt")))
		return buildEdited("fanout-tiny", must(overlay.Tiny(string(thresholds))), false)
	},
	"fanout-" + string(Version3): Version3.build,
	"fanout-" + string(Version4): Version4.build,
	"fanout-lab":                 func() string { return build("fanout-lab", false) },
}

// Program returns the path of one that it builds on first use: fanout, fanout-lab, fanout-busy (see overlay.Busy), fanout-shifted (see
// overlay.ShiftedClock), or one of three that never have the race detector: fanout-quick, fanout-next (see overlay.Next), and fanout-tiny (see overlay.Tiny).
func Program(name string) string { return buildOnce(name, programs[name]) }

func build(name string, race bool) string {
	path := filepath.Join(binDir, name)
	out, err := exec.Command("go", "build", fmt.Sprint("-race=", race), "-o", path, "github.com/fanoutdb/fanout/cmd/"+name).CombinedOutput()
	if err != nil {
		panic(fmt.Sprintf("build %s: %v\n%s", name, err, out))
	}
	return path
}

func buildEdited(name string, edits []overlay.Edit, race bool) string {
	path := filepath.Join(binDir, name)
	if err := overlay.Build(path, moduleRoot(), edits, fmt.Sprint("-race=", race)); err != nil {
		panic(err)
	}
	return path
}

func moduleRoot() string {
	return strings.TrimSpace(string(must(exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output())))
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Need returns the path of a program that is not ours, or skips the test. In CI it fails the test instead.
func Need(t testing.TB, program string) string {
	t.Helper()
	path, err := exec.LookPath(program)
	if err != nil {
		require.Empty(t, os.Getenv("CI"), "%s is not installed, and CI skips nothing", program)
		t.Skipf("%s is not installed", program)
	}
	return path
}

// Run runs a program to its end, and returns all that it printed.
func Run(t testing.TB, argv ...string) (string, error) {
	out, err := exec.CommandContext(t.Context(), argv[0], argv[1:]...).CombinedOutput()
	return string(out), err
}

// MustRun is Run for a program that must succeed.
func MustRun(t testing.TB, argv ...string) string {
	t.Helper()
	out, err := Run(t, argv...)
	require.NoError(t, err, "%s\n%s", strings.Join(argv, " "), out)
	return out
}

// Start runs a program until the test ends.
func Start(t testing.TB, argv ...string) *launch.Process {
	t.Helper()
	log := filepath.Join(t.TempDir(), filepath.Base(argv[0])+".log")
	p, err := launch.Start(log, argv...)
	require.NoError(t, err)
	t.Cleanup(func() {
		p.Stop(20 * time.Second)
		review(t, log)
	})
	return p
}

// review fails the test if a log shows a crash, and prints the log's end if the test has failed.
func review(t testing.TB, log string) {
	if crash := launch.Crash(log); crash != "" {
		t.Errorf("%s:\n%s", filepath.Base(log), crash)
	} else if t.Failed() {
		t.Logf("%s ends with:\n%s", filepath.Base(log), launch.Tail(log, 12))
	}
}

// Eventually calls check until it succeeds, and fails the test with its last error after Patience.
func Eventually(t testing.TB, check func() error) {
	t.Helper()
	EventuallyWithin(t, Patience, check)
}

// EventuallyWithin is Eventually for what is promised within some other time.
func EventuallyWithin(t testing.TB, limit time.Duration, check func() error) {
	t.Helper()
	deadline := time.Now().Add(limit)
	for err := check(); err != nil; err = check() {
		require.True(t, time.Now().Before(deadline), "still, after %s: %v", limit, err)
		time.Sleep(50 * time.Millisecond)
	}
}

// FreeAddress returns a loopback address that stays the test's own until it ends.
func FreeAddress(t testing.TB) string {
	t.Helper()
	ports := launch.NewPorts(t.TempDir())
	t.Cleanup(ports.Release)
	addr, err := ports.Claim()
	require.NoError(t, err)
	return addr
}

// Race reports whether the tests, and so the nodes, have the race detector.
func Race() bool {
	info, _ := debug.ReadBuildInfo()
	return info != nil && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
