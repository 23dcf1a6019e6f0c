package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"

	"github.com/fanoutdb/fanout/internal/base/bubble"
)

// A slowReader takes some time for each megabyte.
type slowReader struct {
	*httptest.ResponseRecorder
	perMegabyte time.Duration
	deadline    time.Time
}

func (r *slowReader) SetWriteDeadline(deadline time.Time) error {
	r.deadline = deadline
	return nil
}

func (r *slowReader) Write(p []byte) (int, error) {
	if time.Sleep(min(r.perMegabyte*time.Duration(len(p))/1e6, time.Until(r.deadline))); !time.Now().Before(r.deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	return r.ResponseRecorder.Write(p)
}

func TestAScraperIsCutOffOnlyForItsOwnSlowness(t *testing.T) {
	const series = mostGathered + 1 // about a megabyte
	registry, gauges := prometheus.NewRegistry(), prometheus.NewGaugeVec(prometheus.GaugeOpts{Name: "x"}, []string{"i"})
	registry.MustRegister(gauges)
	for i := range series {
		gauges.WithLabelValues(fmt.Sprintf("%090d", i))
	}
	bubble.Test(t, func(t *testing.T) {
		serve, began := serveMetrics(registry), time.Now()
		scrape := func(perMegabyte time.Duration) int {
			w := &slowReader{ResponseRecorder: httptest.NewRecorder(), perMegabyte: perMegabyte}
			serve(w, httptest.NewRequest(http.MethodGet, "/metrics", nil))
			return strings.Count(w.Body.String(), "} 0\n")
		}
		var scrapers sync.WaitGroup
		scrapers.Go(func() {
			assert.Less(t, scrape(2*scraperPatience), series)
			assert.Equal(t, scraperPatience, time.Since(began))
		})
		time.Sleep(time.Millisecond)
		for range maxScrapes - 1 {
			scrapers.Go(func() { assert.Equal(t, series, scrape(scraperPatience/2)) })
		}
		scrapers.Wait()
	})
}
