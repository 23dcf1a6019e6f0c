package e2e

import (
	"bytes"
	"flag"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/test/harness"
	"github.com/fanoutdb/fanout/test/tamper"
)

var (
	malformedCopies = flag.Int("malformed.copies", 3, "how many changed copies of each message are delivered")
	malformedSeed   = flag.Uint64("malformed.seed", 1, "decides the changes")
	malformedOnly   = flag.String("malformed.only", "", "the methods whose messages are changed; by default all")
)

// A tampered is a cluster of real processes behind tamper's proxies.
type tampered struct {
	*tamper.Cluster
	t     *testing.T
	argvs [][]string
	nodes []*launch.Process
}

func startTampered(t *testing.T) *tampered {
	c := &tampered{t: t}
	c.Cluster = tamper.Start(t, func(args ...string) {
		c.argvs, c.nodes = append(c.argvs, fanout(args...)), append(c.nodes, harness.Start(t, fanout(args...)...))
	})
	return c
}

func (c *tampered) deliver(m tamper.Message) {
	require.NoError(c.t, c.Deliver(m), "%s to %s, step %d, reply %t: %.400x", m.Method, m.To, m.Step, m.Reply, m.Body)
}

// requireUnharmed checks that no node has died or passed its memory limit. Then it
// kills them all, so that the stores must replay whatever they have saved.
func (c *tampered) requireUnharmed() {
	for i, p := range c.nodes {
		select {
		case <-p.Done():
			c.t.Fatalf("%v has ended: %s", c.argvs[i], p.Outcome())
		default:
		}
		if process, err := procfs.NewProc(p.PID()); err == nil && !harness.Race() {
			status, err := process.NewStatus()
			require.NoError(c.t, err)
			require.Less(c.t, status.VmHWM-status.RssFile, uint64(tamper.MemoryLimit), "the peak memory of %v", c.argvs[i])
		}
	}
	for i, p := range c.nodes {
		p.Stop(0)
		if slices.Contains(c.argvs[i], "query") { // as after a reboot, or it would rightly go on holding the stores to a changed receipt
			c.argvs[i] = append(c.argvs[i], "--marks-dir", c.t.TempDir())
		}
		c.nodes[i] = harness.Start(c.t, c.argvs[i]...)
	}
	for name := range c.Methods {
		harness.Eventually(c.t, func() error { return c.Client(name).Get("/-/ready").Err() })
	}
	harness.Eventually(c.t, func() error { return c.Client("query-0").Strong().Query("x", time.Now()).Err() })
}

func TestEveryMethodRefusesGarbage(t *testing.T) {
	t.Parallel()
	c := startTampered(t)
	history := func() string {
		return c.Client("query-1").Uncached().Query("sum(count_over_time(x[30d]))", tamper.Epoch.Add(2*time.Hour)).Result()
	}
	before := history()

	garbage := [][]byte{nil}
	for _, fill := range []byte{0, 1, 0x7f, 0xff} {
		for _, size := range []int{1, 9, 40, 1 << 20, 3 << 20} {
			garbage = append(garbage, bytes.Repeat([]byte{fill}, size))
		}
	}
	for zeros := range 32 { // a count of a million at each place, with a byte for each element
		garbage = append(garbage, slices.Concat(make([]byte, zeros), []byte{0x80, 0x80, 0x40}, make([]byte, 1<<20)))
	}
	noise := rand.NewChaCha8([32]byte{byte(*malformedSeed)})
	for size := range 20 {
		b := make([]byte, size*size)
		_, _ = noise.Read(b) // It never fails.
		garbage = append(garbage, b)
	}
	for to, from := range map[string]string{"store-0": "store-1", "query-0": "query-1"} {
		for _, method := range c.Methods[to] {
			for _, body := range garbage {
				c.deliver(tamper.Message{From: from, To: to, Method: method, Body: body})
			}
		}
	}
	c.requireUnharmed()
	require.Equal(t, before, history())
}

// Many of these messages are still well formed, and are believed. So answers may be wrong afterwards, but no node may crash.
func TestChangedMessagesCrashNoNode(t *testing.T) {
	t.Parallel()
	c := startTampered(t)
	random, wanted := rand.New(rand.NewPCG(*malformedSeed, 0)), regexp.MustCompile(*malformedOnly)
	for _, m := range c.Record() {
		if !wanted.MatchString(m.Method) {
			continue
		}
		original := m.Body
		for range *malformedCopies {
			m.Body = tamper.Mutate(original, random)
			c.deliver(m)
		}
	}
	c.requireUnharmed()
}
