package e2e

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

// Its shards then compare their series, and serve nothing for that moment.
func TestAClusterThatWasOnceRestoredBeginsWindowsWithoutFailingARequest(t *testing.T) {
	t.Parallel()
	first, backups, at := harness.Up(t, "--placement", "hash"), t.TempDir(), time.Now()
	first.Write(harness.Sample(at, 1, "kept", "job", "old")).OK()
	first.Strong().Query("kept", at).OK()
	harness.MustRun(t, fanout("backup", "--url", first.URL, "--to", backups)...)
	c := restored(t, backups)
	harness.Eventually(t, func() error { return c.Strong().Query("kept", at).Err() })

	var clients sync.WaitGroup
	var done atomic.Bool
	defer clients.Wait()
	defer done.Store(true)
	for name, request := range map[string]func(i int) harness.Response{
		"read":        func(int) harness.Response { return c.Uncached().Query(`count({job=~".+"})`, time.Now()) },
		"strong read": func(int) harness.Response { return c.Strong().Query("kept", time.Now()) },
		"labels":      func(int) harness.Response { return c.Get("/api/v1/labels") },
		"write": func(i int) harness.Response {
			return c.Write(harness.Sample(time.Now(), 1, "fresh", "job", "new", "i", fmt.Sprint(i)))
		},
	} {
		clients.Go(func() {
			for i := 0; !done.Load() && assert.NoError(t, request(i).Err(), name); i++ {
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	changeSettings(t, c.Client, "--placement", "windows")
	harness.Eventually(t, func() error {
		if p := windowsOf(c.Client, "new"); p.Job == nil || p.Job.Generations == 0 {
			return fmt.Errorf("the job has no row: %+v", p)
		}
		return nil
	})
	time.Sleep(2 * time.Second)
	require.Len(t, c.Strong().Query("kept", at).Vector(), 1)
}
