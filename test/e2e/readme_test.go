package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

const root = "../.."

// TestReadme runs every line of the README that begins with a prompt. What it
// prints must look like what the README shows, numbers and graphs aside.
func TestReadme(t *testing.T) {
	harness.Need(t, "make")
	text, err := os.ReadFile(filepath.Join(root, "README.md"))
	require.NoError(t, err)
	examples := regexp.MustCompile("(?m)^\\$ (.*)\n((?:[^$`\n].*\n|\n)*)").FindAllStringSubmatch(string(text), -1)
	require.NotEmpty(t, examples)
	require.Equal(t, "make demo", examples[0][1])

	addr := harness.FreeAddress(t)
	shell := func(command string) []string {
		return []string{"env", "LISTEN=" + addr, "FANOUT_URL=http://" + addr, "sh", "-c", "cd " + root + " && exec " + command}
	}
	harness.MustRun(t, shell("make build")...) // Compiling may take longer than a test is willing to wait.
	demo := harness.Start(t, shell("make demo")...)
	harness.Eventually(t, func() error {
		select {
		case <-demo.Done():
			t.Fatal("make demo has ended")
		default:
		}
		return resembles(demo.Tail(100), examples[0][2])
	})
	for _, example := range examples[1:] {
		if command := example[1]; command == "make test" { // It is running.
			require.Contains(t, harness.MustRun(t, shell("make -n test")...), "go run ./test/run")
		} else {
			require.NoError(t, resembles(harness.MustRun(t, shell(command)...), example[2]), command)
		}
	}

	// Live samples follow the seeded ones.
	awaitValue(t, harness.NewClient(t, "http://"+addr), fmt.Sprintf("max(timestamp(up)) > bool %d", time.Now().Unix()), 1)
	awaitValue(t, harness.NewClient(t, "http://"+addr), `count(ALERTS{alertstate="firing"})`, 1)
	demo.Stop(harness.Patience)
	require.Zero(t, harness.NewClient(t, "http://"+addr).Get("/-/healthy").Code, "the cluster outlives the demo")
}

// variable matches what differs from run to run, and the padding that depends on it.
var variable = regexp.MustCompile(`demo/\w+|Cluster [\w-]+|(e\+)?[\d.,]+( ?[KM]i| )?|[▁-█* ]+`)

func resembles(output, example string) error {
	shape := variable.ReplaceAllString(output, "")
	for line := range strings.Lines(example) {
		if !strings.Contains(shape, variable.ReplaceAllString(strings.TrimSpace(line), "")) {
			return fmt.Errorf("nothing like %q in:\n%s", line, output)
		}
	}
	return nil
}
