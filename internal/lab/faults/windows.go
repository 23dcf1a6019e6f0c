package faults

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/witness"
)

// job returns the label with which a fault's own series share the windows of the witness's, if those have any.
func (c *Config) job() []labels.Label {
	if !c.Jobs {
		return nil
	}
	return []labels.Label{{Name: "job", Value: witness.Jobs[0]}}
}

// crowdOut is more series than the first window of a job has room for.
const crowdOut = 600

// growJobs has one of the witness's jobs outgrow its window before the first fault, and the other as that begins.
func (t *trial) growJobs(firstFault time.Duration) (stop func()) {
	if !t.Jobs {
		return func() {}
	}
	var urls []string
	for _, n := range t.WithRole(topology.Query) {
		urls = append(urls, "http://"+n.HTTP)
	}
	ctx, cancel := context.WithCancel(t.ctx)
	var growing sync.WaitGroup
	for i, job := range witness.Jobs {
		growing.Go(func() {
			c := client.New(urls...)
			defer c.Close()
			for pause := time.Duration(i) * firstFault; sleep.For(ctx, pause); pause = time.Second {
				var batch client.Batch
				for n := range crowdOut {
					batch.Add([]labels.Label{{Name: "__name__", Value: "filler"}, {Name: "job", Value: job}, {Name: "n", Value: strconv.Itoa(n)}}, []int64{witness.Now()}, []float64{1})
				}
				if reply, err := t.witness.WriteBeside(ctx, c, batch.Take()); err == nil && reply.Err() == nil {
					return
				}
			}
		})
	}
	return func() {
		cancel()
		growing.Wait()
	}
}

// checkGenerations fails a run with windows in which no series of some job had to be looked for on several shards.
func (t *trial) checkGenerations() error {
	if !t.Jobs {
		return nil
	}
	for _, job := range witness.Jobs {
		var envelope struct{ Data api.Placement }
		err := await(t.ctx, func(ctx context.Context) error {
			body, err := get(ctx, t.WithRole(topology.Query)[0], "/api/v1/status/placement?job="+job)
			if err != nil {
				return err
			}
			return json.Unmarshal(body, &envelope)
		})
		if err != nil {
			return err
		}
		shown := envelope.Data.Job
		if shown == nil || shown.Generations < 2 {
			return fmt.Errorf("the job %s never outgrew its first window: %+v", job, shown)
		}
		t.say("the job %s has had %d windows", job, shown.Generations)
	}
	return nil
}
