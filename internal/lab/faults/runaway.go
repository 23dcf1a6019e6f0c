package faults

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/witness"
)

const (
	// idleAfter is the least that a cluster allows, so that series go idle during the faults.
	idleAfter = 10 * time.Second
	// floodStep is the time in ms between a sender's requests. All samples of a request have one time.
	floodStep = 500
)

// A source makes the series of one job and metric. A * in either stands for the series' number.
type source struct{ job, metric string }

// runaways lists the ways to have too many series, each with the name that a refusal must give it.
var runaways = []struct {
	source
	blamed string
}{
	{source{"runaway", "requests_total"}, `metric "requests_total" from job "runaway"`},
	{source{"namer", "name_*"}, `job "namer"`},
	{source{"job_*", "everywhere"}, `metric "everywhere"`},
}

// innocents have the first runaway's metric, its job, and neither.
var innocents = []source{{"innocent", "requests_total"}, {"runaway", "up"}, {"", "bystander"}}

// A flood is the traffic of the runaway fault, beside the witness's.
type flood struct {
	*trial
	client *client.Client
	limit  int // of each shard
	// stored is how many samples the replies have acknowledged, by sender and time.
	stored map[string]map[int64]int
}

// runaway has each runaway in turn offer twice what the cluster may hold, while nodes
// fail. It must be refused by name, and nobody else may be. In the end each zone must
// hold just as many samples of each request as its reply said.
func (t *trial) runaway(hold time.Duration) error {
	var urls []string
	for _, n := range t.WithRole(topology.Query) {
		urls = append(urls, "http://"+n.HTTP)
	}
	// Two runaways can be active at once, and leave a ninth of the room. The witness's one metric may take half
	// of that, with the series that it makes during an outage, in which none goes idle.
	f := &flood{trial: t, client: client.New(urls...), limit: 16 * ((t.Series+t.Herd)/len(t.Shards) + 150), stored: map[string]map[int64]int{}}
	t.undo = append(t.undo, func() error { f.client.Close(); return nil })
	first := t.names(topology.Query)[:1]
	err := t.restartWith(witness.Wound{Name: fmt.Sprint("restart ", first), Out: first, Restarts: true}, first, []string{"--enable-settings"})
	if err == nil {
		err = run(t.Program, "settings", "--url", urls[0], fmt.Sprint("--max-series=", f.limit), fmt.Sprint("--series-idle-after=", idleAfter))
	}
	if err != nil {
		return err
	}
	injections := [][]func(time.Duration) error{{t.killStore, t.killQuery}, {t.emptyDisk, t.pauseZone}, {t.killAll}}
	for i := range runaways {
		if err := f.phase(i, injections[i], hold/3); err != nil {
			return err
		}
	}
	t.audits = append(t.audits, f.audit)

	// There is room for these only if the last runaway has stopped counting.
	t.sleep(2*idleAfter + 2*time.Second)
	return f.innocently(f.sender("successor"), nextStep(), []source{{"successor", "requests_total"}}, 0, f.limit*len(t.Shards)/3)
}

// phase runs one runaway and the innocents, until the one before has gone idle and all faults have been injected.
func (f *flood) phase(i int, injections []func(time.Duration) error, hold time.Duration) error {
	over, end := context.WithCancel(f.ctx)
	defer end()
	var senders errgroup.Group
	runaway, innocent := f.sender(fmt.Sprint("runaway-", i)), f.sender(fmt.Sprint("innocent-", i))
	senders.Go(func() error { return f.runAway(over, runaway, runaways[i].source, runaways[i].blamed) })
	senders.Go(func() (err error) {
		for n := 0; over.Err() == nil && err == nil; n++ {
			err = f.innocently(innocent, nextStep(), innocents, n, 1)
		}
		return err
	})
	began := time.Now()
	var err error
	for _, run := range injections {
		if f.sleep(4*time.Second + f.upTo(2*time.Second)); err == nil {
			err = run(hold)
		}
	}
	f.sleep(max(time.Until(began.Add(2*idleAfter)), 3*time.Second))
	end()
	return errors.Join(err, senders.Wait())
}

func (f *flood) sender(name string) string {
	f.stored[name] = map[int64]int{}
	return name
}

// nextStep waits for the next multiple of floodStep, and returns it.
func nextStep() int64 {
	at := (witness.Now()/floodStep + 1) * floodStep
	time.Sleep(time.Until(time.UnixMilli(at)))
	return at
}

// runAway goes round its series every 4 s. It moves on by a few each time, so
// that some go idle, and leave room for which late copies of a batch could compete.
func (f *flood) runAway(over context.Context, sender string, s source, blamed string) error {
	const requests = 8
	size, refusals := 2*f.limit*len(f.Shards)/requests, 0
	for n := 0; over.Err() == nil; n++ {
		refusal, err := f.deliver(sender, nextStep(), []source{s}, n%requests*size+n/requests*size/4, size)
		if err != nil {
			return err
		}
		for line := range strings.Lines(refusal) {
			if !strings.HasPrefix(line, "and ") && !strings.Contains(line, " series of "+blamed+" are at their limit") {
				return fmt.Errorf("a refusal does not blame %s: %s", blamed, line)
			}
			refusals++
		}
	}
	if refusals == 0 {
		return fmt.Errorf("%s was never refused", blamed)
	}
	return nil
}

func (f *flood) innocently(sender string, at int64, sources []source, first, n int) error {
	refusal, err := f.deliver(sender, at, sources, first, n)
	if refusal != "" {
		return fmt.Errorf("an innocent sender was refused: %.500s", refusal)
	}
	return err
}

var refusedCount = regexp.MustCompile(`^refused (\d+) of`)

// deliver sends a sample each of n series from each source, again and again until
// it gets a 2xx or a 400. It returns the text of a 400.
func (f *flood) deliver(sender string, at int64, sources []source, first, n int) (refusal string, err error) {
	var batch client.Batch
	for _, s := range sources {
		for i := first; i < first+n; i++ {
			id := strconv.Itoa(i)
			pairs := []labels.Label{{Name: "__name__", Value: strings.ReplaceAll(s.metric, "*", id)}, {Name: "id", Value: id}}
			if s.job != "" {
				pairs = append(pairs, labels.Label{Name: "job", Value: strings.ReplaceAll(s.job, "*", id)})
			}
			batch.Add(append(pairs, labels.Label{Name: "sender", Value: sender}), []int64{at}, []float64{1})
		}
	}
	stored, body := batch.Samples(), batch.Take()
	err = await(f.ctx, func(ctx context.Context) error {
		reply, err := f.witness.WriteBeside(ctx, f.client, body)
		if err != nil {
			return err
		}
		if count := refusedCount.FindSubmatch(reply.Raw); reply.Status == http.StatusBadRequest && count != nil {
			refused, _ := strconv.Atoi(string(count[1]))
			stored, refusal = stored-refused, string(reply.Raw)
			return nil
		}
		return reply.Err()
	})
	f.stored[sender][at] = stored
	return refusal, err
}

// audit compares what is stored at each time with what the replies said.
func (f *flood) audit() error {
	total := 0
	for sender, want := range f.stored {
		q := client.Query{Text: fmt.Sprintf(`sum(count_over_time({sender=%q}[%dms]))`, sender, floodStep), Start: witness.Now(), Step: floodStep, NoStore: true}
		for at := range want {
			q.Start, q.End = min(q.Start, at), max(q.End, at)
		}
		answer, err := f.client.Answer(f.ctx, q)
		if err != nil {
			return err
		}
		got := map[int64]int{}
		for _, series := range answer.Series {
			for _, p := range series.Floats {
				got[p.T] = int(p.F)
			}
		}
		for at := q.Start; at <= q.End; at += floodStep {
			if total += got[at]; got[at] != want[at] {
				return fmt.Errorf("%s has %d samples at %d, but was told that %d were kept", sender, got[at], at, want[at])
			}
		}
	}
	f.say("the runaways and the innocents have just the %d samples that were acknowledged", total)
	return nil
}
