package main

import (
	"context"
	"flag"
	"math"
	"math/rand/v2"
	"regexp"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"testing"

	"github.com/alecthomas/kingpin/v2"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/tamper"
)

// A message that is well formed is believed, and a false one in the feed or the settings
// makes every later read fail early. So a long run is best given one group of methods at a time.
var only = flag.String("only", `^(scan|merge|task|fill|horizon)$`, "the methods whose messages are fuzzed")

// runInProcess starts a node in this process, where the fuzzer can see which code a message reaches.
func runInProcess(f *testing.F, args ...string) {
	app := kingpin.New("fanout", "")
	runners := map[string]func(context.Context) error{"store": storeCommand(app.Command("store", "")), "query": queryCommand(app.Command("query", ""))}
	role, err := app.Parse(args)
	require.NoError(f, err)
	var running sync.WaitGroup
	running.Go(func() {
		if err := runners[role](f.Context()); err != nil {
			panic(err)
		}
	})
	f.Cleanup(running.Wait)
}

func FuzzRequests(f *testing.F) { fuzzMessages(f, false) }
func FuzzReplies(f *testing.F)  { fuzzMessages(f, true) }

func fuzzMessages(f *testing.F, replies bool) {
	c := tamper.Start(f, func(args ...string) { runInProcess(f, args...) })
	debug.SetMemoryLimit(math.MaxInt64) // Each node has set it as if it were alone.
	wanted := regexp.MustCompile(*only)
	seen := slices.DeleteFunc(c.Record(), func(m tamper.Message) bool { return m.Reply != replies || !wanted.MatchString(m.Method) })
	random := rand.New(rand.NewPCG(1, 0))
	for _, m := range seen {
		f.Add(m.Method, m.Step, m.Earlier, m.Body)
		f.Add(m.Method, m.Step, m.Earlier, tamper.Mutate(m.Body, random))
	}
	f.Fuzz(func(t *testing.T, method string, step, earlier int, body []byte) {
		i := slices.IndexFunc(seen, func(m tamper.Message) bool {
			return m.Method == method && (m.Step == step && m.Earlier == earlier || !replies)
		})
		if i < 0 {
			t.Skip()
		}
		m := seen[i]
		m.Body = body
		require.NoError(t, c.Deliver(m))
		mapped := []metrics.Sample{{Name: "/memory/classes/total:bytes"}}
		metrics.Read(mapped)
		require.Less(t, mapped[0].Value.Uint64(), uint64(768<<20), "more memory than all five nodes have")
	})
}
