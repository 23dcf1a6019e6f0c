// Package audit hurts one cluster that has every mechanism on at once, as an operator would have set it up.
//
// The cluster has tenants, windows, rules, and cold days in an S3 server. A witness has one tenant. A fleet has two
// more, with HA pairs and six days of history. While nodes and the bucket fail, the cluster is doubled, and the fleet's
// series are thinned, offloaded, expired, backfilled and deleted.
package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/witness"
)

const (
	firstStores, lastStores = 9, 18
	// sealSettles is how long the seal that clients are told takes to pass the writes of the history.
	sealSettles = 40 * time.Second
	lateWindow  = time.Minute
	// Blue's retention is shortened, and raised again. The filter's for dev stays.
	blueRetention, devRetention = 4 * day, 60 * hour
)

// Config describes one run.
type Config struct {
	Program  string // absolute
	Dir      string // empty, for the nodes' data and logs
	Seed     uint64
	Progress io.Writer
}

// A change is an operator's or a client's act. It took effect at some time in its span, which is empty until it begins.
type change = witness.Span

type deletion struct {
	change
	tenant, instance string
}

type backfill struct {
	change
	from int64
}

// A story is what was done to the fleet, and what its clients saw.
type story struct {
	*fleet
	ended             int64
	shortened, raised change
	deletions         [2]deletion
	backfills         [2]backfill
	readings          []reading
	outcomes          map[string]outcome
}

type run struct {
	*cluster
	story
	mu      sync.Mutex // for readings
	random  *rand.Rand
	witness *witness.Witness
	wounds  []witness.Wound
}

// Run takes about five minutes. It needs root and nftables, and versitygw on the PATH.
// The verdict is nil if the cluster never took traffic.
func Run(ctx context.Context, config Config) (*witness.Verdict, error) {
	r := &run{cluster: &cluster{Config: config, ctx: ctx}, random: rand.New(rand.NewPCG(config.Seed, 1<<32))}
	r.outcomes = map[string]outcome{}
	if err := r.prepare(); err != nil {
		return nil, errors.Join(err, r.close())
	}
	stop := r.startTraffic()
	err := r.hurt()
	if err = errors.Join(err, stop()); err == nil {
		err = r.finish()
	}
	record := r.witness.Record()
	record.Wounds = r.wounds
	err = errors.Join(err, r.close())

	r.say("judging")
	verdict := witness.Judge(record)
	if err != nil {
		verdict.Violate(witness.Heals, "%v", err)
	}
	if len(r.outcomes) == len(tenants) {
		r.judge(verdict)
	}
	if verdict.Holds() {
		return verdict, nil
	}
	return verdict, record.Save(r.path("record"))
}

func (r *run) say(format string, args ...any) {
	fmt.Fprintf(r.Progress, "%s %s\n", time.Now().UTC().Format("15:04:05.000"), fmt.Sprintf(format, args...))
}

func (r *run) prepare() (err error) {
	if err := r.start(); err != nil {
		return err
	}
	r.say("writing %d days", history/day)
	r.fleet = newFleet(witness.Now() + sealSettles.Milliseconds())
	if err := errors.Join(r.writeHistory(), r.catchUp(witness.Now())); err != nil {
		return err
	}
	err = errors.Join(r.settings("--late-window", lateWindow.String(), "--local-retention=4d"), r.loadRules())
	for end := time.Now().Add(sealSettles); err == nil && time.Now().Before(end) && sleep.For(r.ctx, time.Second); {
		err = r.catchUp(witness.Now())
	}
	if err != nil {
		return err
	}
	r.witness, err = witness.Start(r.ctx, witness.Config{URLs: r.urls, Tenant: "witness", LateWindow: lateWindow, Seed: r.Seed, Series: 300, Rate: 30, Jobs: true})
	if err == nil {
		r.witness.ExpectPairs()
	}
	return err
}

// hurt deals the faults. The seed picks the victims and the lengths.
func (r *run) hurt() error {
	zones, queries := []string{"a", "b", "c"}, slices.Clone(r.queries)
	r.random.Shuffle(len(zones), func(i, j int) { zones[i], zones[j] = zones[j], zones[i] })
	r.random.Shuffle(len(queries), func(i, j int) { queries[i], queries[j] = queries[j], queries[i] })
	about := func(d time.Duration) time.Duration {
		return (d/2 + time.Duration(r.random.Int64N(int64(d)))).Round(time.Millisecond)
	}
	midCalm := time.Now().Add(5 * time.Second)
	for _, step := range []func() error{
		func() error { sleep.For(r.ctx, 10*time.Second); return nil },
		func() error {
			return r.wound(witness.Wound{Name: "kill zone " + zones[0] + ", and shorten retentions"}, about(6*time.Second), r.shorten, r.killed(zone(zones[0])))
		},
		r.awaitColdDays,
		func() error {
			w := witness.Wound{Name: "pause the bucket and " + queries[0] + ", and kill zone " + zones[1], Out: queries[:1], ColdBefore: r.live - 4*day + hour}
			return r.wound(w, 6*time.Second+about(6*time.Second), nil, r.hungBucket, paused(node(queries[0])), r.killed(zone(zones[1])))
		},
		func() error { return r.settings("--local-retention=1d") },
		func() error { return r.resize(zones[2], queries[1], about) },
		func() error {
			w := witness.Wound{Name: "cut zone " + zones[0] + " and " + queries[0] + " off", Out: queries[:1]}
			return r.wound(w, about(12*time.Second), nil, r.cut(zone(zones[0]), node(queries[0])))
		},
		func() error {
			w := witness.Wound{Name: "kill the bucket, empty the disks of zone " + zones[1] + ", and delete", ColdBefore: r.live - day + hour}
			return r.wound(w, 0, func() error {
				running, err := r.running()
				if err != nil {
					return err
				}
				lift, err := r.emptied(zone(zones[1]))(running)
				return errors.Join(err, lift(), r.delete(1, "blue"), r.awaitWhole())
			}, r.deadBucket)
		},
		func() error {
			all := witness.Wound{Name: "kill all", Out: queries, Restarts: true, Stalls: true, Dark: true}
			return r.wound(all, about(time.Second), nil, r.killed(func(*launch.Node) bool { return true }))
		},
		func() error { // while the stores' caches are still empty
			return r.wound(witness.Wound{Name: "kill the bucket", ColdBefore: r.live - day + hour}, about(6*time.Second), nil, r.deadBucket)
		},
		func() error { return r.backfill(1, r.live-50*hour) },
		func() error {
			return r.wound(witness.Wound{Name: "pause zone " + zones[2] + ", and raise blue's retention"}, about(6*time.Second), r.raise, paused(zone(zones[2])))
		},
		func() error { return r.medley(midCalm.Add(150*time.Second), about) },
		func() error { r.witness.AwaitSeal(r.ctx, midCalm); sleep.For(r.ctx, 15*time.Second); return nil },
	} {
		if err := errors.Join(step(), r.ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// medley harms a zone or one of its stores, often with a query node or the bucket, again and again until a time.
func (r *run) medley(until time.Time, about func(time.Duration) time.Duration) (err error) {
	for err == nil && time.Now().Before(until) && sleep.For(r.ctx, about(2*time.Second)) {
		store, query := r.random.IntN(lastStores), r.queries[r.random.IntN(len(r.queries))]
		name := fmt.Sprint("store-", store)
		victims := []choice{node(name)}
		if r.random.IntN(3) > 0 {
			letter := string(rune('a' + store%3))
			name, victims = "zone "+letter, []choice{zone(letter)}
		}
		var w witness.Wound
		if r.random.IntN(2) == 0 {
			name, victims, w.Out, w.Restarts = name+" and "+query, append(victims, node(query)), []string{query}, true
		}
		verb := r.random.IntN(4)
		w.Name = []string{"kill ", "pause ", "cut off ", "empty the disks of "}[verb] + name
		harms := []harm{[]func(...choice) harm{r.killed, paused, r.cut, r.emptied}[verb](victims...)}
		if r.random.IntN(3) == 0 {
			w.Name, w.ColdBefore, harms = w.Name+", and pause the bucket", r.live-day+hour, append(harms, r.hungBucket)
		}
		err = r.wound(w, about(6*time.Second), nil, harms...)
	}
	return err
}

func (r *run) awaitColdDays() error {
	return r.await(2*time.Minute, func() error {
		days, err := r.metric("fanout_bucket_days")
		waiting, err2 := r.metric("fanout_bucket_waiting_days")
		if err = errors.Join(err, err2); err == nil && (days == 0 || waiting > 0) {
			err = fmt.Errorf("the replicas have %g days in the bucket, and %g that wait", days, waiting)
		}
		return err
	})
}

// resize doubles the cluster beside a deletion, a backfill, the offloading of more days, and kills and pauses.
func (r *run) resize(hurtZone, hurtQuery string, about func(time.Duration) time.Duration) error {
	var operators errgroup.Group
	err := r.strike(witness.Wound{Name: "resize, delete and backfill"}, about(2*time.Second), func() error {
		operators.Go(func() error {
			return r.operate("resize", "--dir", r.path("cluster"), "--stores", strconv.Itoa(lastStores))
		})
		deleteAfter, backfillAfter := about(2*time.Second), about(2*time.Second)
		operators.Go(func() error { sleep.For(r.ctx, deleteAfter); return r.delete(0, "red") })
		operators.Go(func() error { sleep.For(r.ctx, backfillAfter); return r.backfill(0, r.live-130*hour) })
		return nil
	})
	err = errors.Join(err,
		r.strike(witness.Wound{Name: "pause zone " + hurtZone}, about(3*time.Second), nil, paused(zone(hurtZone))),
		r.strike(witness.Wound{Name: "go on"}, about(2*time.Second), nil),
		r.strike(witness.Wound{Name: "kill zone " + hurtZone + " and " + hurtQuery, Out: []string{hurtQuery}, Restarts: true}, about(3*time.Second), nil, r.killed(zone(hurtZone), node(hurtQuery))))
	return errors.Join(err, operators.Wait(), r.heal())
}

func during(c *change, act func() error) error {
	*c = change{From: witness.Now(), To: never}
	err := act()
	if err == nil {
		c.To = witness.Now()
	}
	return err
}

func (r *run) shorten() error {
	return during(&r.shortened, func() error {
		return errors.Join(r.settings(fmt.Sprintf(`--retention-filter={env="dev"}:%dh`, devRetention/hour), `--retention-filter={__name__="slo_total"}:400d`),
			r.settings("--tenant=blue", fmt.Sprintf("--retention=%dh", blueRetention/hour)))
	})
}

func (r *run) raise() error {
	return during(&r.raised, func() error { return r.settings("--tenant=blue", "--retention=default") })
}

// insist sends a request until it succeeds, for two minutes at most.
func (r *run) insist(send func(context.Context) (*client.Reply, error)) error {
	ctx, cancel := context.WithTimeout(r.ctx, 2*time.Minute)
	defer cancel()
	return deliver(ctx, 100*time.Second, send)
}

// delete deletes a target of every job of a tenant, and then sends late copies of its last samples.
func (r *run) delete(nth int, tenant string) error {
	d, c := &r.deletions[nth], r.client.As(tenant)
	d.tenant, d.instance = tenant, fmt.Sprint("doomed-", nth)
	doomed := func(s *series) bool { return s.tenant == tenant && s.labels.Get("instance") == d.instance }
	var late client.Batch
	for _, j := range r.jobs {
		for _, s := range j.series {
			for sender := range j.sent {
				if doomed(s) {
					sleep.For(r.ctx, time.Until(time.UnixMilli(s.ended+20*second)))
					add(&late, s, sender, r.scraped(s, sender, s.ended-2*newScrape, s.ended-newScrape))
				}
			}
		}
	}
	err := during(&d.change, func() error {
		return r.insist(func(ctx context.Context) (*client.Reply, error) {
			return c.Post(ctx, "/api/v1/admin/tsdb/delete_series", url.Values{"match[]": {fmt.Sprintf("{instance=%q}", d.instance)}})
		})
	})
	if err != nil {
		return fmt.Errorf("deleting %s: %w", d.instance, err)
	}
	r.say("deleted %s in %d ms", d.instance, d.To-d.From)
	body, status := late.Take(), 0
	err = r.insist(func(ctx context.Context) (*client.Reply, error) {
		reply, err := r.witness.WriteBeside(ctx, c, body)
		if err == nil {
			status = reply.Status
		}
		return reply, err
	})
	if status != http.StatusBadRequest {
		return errors.Join(fmt.Errorf("a late copy of deleted samples got %d", status), err)
	}
	return nil
}

// backfill adds samples between those of one hour of red's.
func (r *run) backfill(nth int, from int64) error {
	var batch client.Batch
	for _, j := range r.jobs {
		for _, s := range j.series {
			if j.tenant == "red" && s.labels.Get("env") == "prod" {
				add(&batch, s, 0, r.backfilled(s, from))
			}
		}
	}
	b, body := &r.backfills[nth], batch.Take()
	b.from = from
	err := during(&b.change, func() error {
		return r.insist(func(ctx context.Context) (*client.Reply, error) { return r.client.As("red").Backfill(ctx, body) })
	})
	r.say("backfilled in %d ms: %v", witness.Now()-b.From, err)
	return err
}

// finish reads what the cluster holds, and has each zone answer alone, so that no replica can hide behind a sound one.
func (r *run) finish() error {
	if err := r.witness.Finish(r.ctx); err != nil {
		return err
	}
	if err := r.readOutcomes(); err != nil {
		return err
	}
	for _, alone := range []string{"a", "b", "c"} {
		others := func(n *launch.Node) bool { return n.Role == "store" && n.Zone != alone }
		check := func() error { return errors.Join(r.witness.Audit(), r.checkOutcomes()) }
		if err := r.wound(witness.Wound{Name: "audit zone " + alone, Stalls: true}, 0, check, paused(others)); err != nil {
			return err
		}
	}
	return nil
}
