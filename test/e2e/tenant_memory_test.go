package e2e

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fanoutdb/fanout/test/harness"
)

func TestScrapesOfManyTenantsMetricsKeepToTheMemoryLimit(t *testing.T) {
	c := watched(t, small(t, "--tenants", "--memory-limit", *storeMemory, "--query-memory-limit", *queryMemory))
	together := func(each int, do func(name string) harness.Response) {
		var clients sync.WaitGroup
		for client := range 8 {
			clients.Go(func() {
				for i := range each {
					assert.NoError(t, do(fmt.Sprint("tenant-", client, "-", i)).Err())
				}
			})
		}
		clients.Wait()
	}
	together(2000, func(name string) harness.Response { return of(c.Client, name).Query("sum(x)", time.Now()) })
	for range 3 {
		together(1, func(string) harness.Response { return c.Do(http.MethodGet, "/metrics", nil) })
	}
	c.requireUnharmed(t)
}
