// Record makes the fixtures of a release, by running that release's own binary:
//
//	go run ./test/upgrade/record PATH/TO/fanout test/upgrade/testdata/RELEASE
package main

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/test/upgrade/fixture"
)

const (
	stores  = 6
	history = 30 * time.Hour

	coldHistory = 6 * 24 * time.Hour
)

var ctx = context.Background()

// A recorder runs one cluster. Any error ends the program, and with it the nodes.
type recorder struct {
	program, out, scratch string

	launcher *launch.Process
	cluster  *launch.Cluster
	client   *client.Client
	standby  []byte
}

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: record FANOUT_BINARY OUTPUT_FOLDER")
	}
	r := &recorder{program: must(filepath.Abs(os.Args[1])), out: must(filepath.Abs(os.Args[2])), scratch: must(os.MkdirTemp("", "fanout-fixture"))}
	defer os.RemoveAll(r.scratch)
	check(os.Chdir("test/upgrade")) // for fixture.RulesPath
	r.recordCleanStop()
	r.recordKill()
	check(os.RemoveAll(r.path("cluster")))
	r.recordCold()
}

func (r *recorder) recordCleanStop() {
	// No setting has its default, and the samples outlast every run of the tests.
	r.up("--retention", "100y", "--late-window", "45m", "--max-series", "123456", "--max-series-per-job", "23456", "--series-idle-after", "7m")
	check(must(r.client.Backfill(ctx, fleet("old", time.Now().Add(-history), 20*time.Minute, 60))).Err())
	r.write(fleet("first", time.Now().Add(-3*time.Minute), 15*time.Second, 12))
	r.storeBesideSamples("first")
	r.scrapeFor(12, "steady", "moved", "moving")

	backup := r.describe(fixture.Backup)
	if output, err := exec.Command(r.program, "backup", "--url", r.cluster.Role(topology.Query)[0].URL(), "--to", r.path("backup")).CombinedOutput(); err != nil {
		log.Fatalf("%v: %s", err, output)
	}
	r.save(fixture.Backup, backup, r.path("backup"))

	r.write(fleet("second", time.Now().Add(-time.Minute), 15*time.Second, 4))
	stopped := r.describe(fixture.Stopped)
	r.launcher.Stop(time.Minute)
	r.save(fixture.Stopped, stopped, r.path("cluster"))
}

func (r *recorder) recordKill() {
	r.up("--memory-limit", "256MiB", "--query-memory-limit", "1GiB") // A smaller log is archived sooner.
	r.kill(fixture.BehindTheArchive)
	r.write(fleet("archived", time.Now().Add(-time.Minute), 15*time.Second, 4))
	r.scrapeFor(5, "steady", "moved", "moving")
	shard := slices.IndexFunc(r.cluster.Shards, func(holders []string) bool { return slices.Contains(holders, fixture.BehindTheArchive) })
	for !r.archived(shard) {
		if reply := must(r.client.Write(ctx, ballast(shard))); reply.Status != http.StatusBadRequest {
			log.Fatalf("samples behind the seal got status %d", reply.Status)
		}
	}

	// What follows is in no checkpoint.
	r.kill(fixture.BehindTheLog)
	r.write(fleet("logged", time.Now().Add(-time.Minute), 15*time.Second, 4))
	r.settings("--max-series-per-metric", "3456")
	r.scrapeFor(5, "steady", "moved", "moving")
	r.scrapeFor(35, "steady", "moving") // the standby takes one target over,
	r.scrapeFor(5, "steady")            // and is waiting to take over another
	killed := r.describe(fixture.Killed)

	// One store is left alone with entries that nobody can commit.
	for _, n := range r.cluster.Nodes {
		if n.Name != "store-0" && n.Name != fixture.BehindTheArchive && n.Name != fixture.BehindTheLog {
			r.kill(n.Name)
		}
	}
	time.Sleep(time.Second)
	r.kill("store-0")
	r.launcher.Stop(time.Minute)
	r.save(fixture.Killed, killed, r.path("cluster"))
}

func (r *recorder) path(name string) string { return filepath.Join(r.scratch, name) }

func (r *recorder) up(flags ...string) {
	argv := []string{r.program, "up", "--dir", r.path("cluster"), "--stores", fmt.Sprint(stores), "--listen", "127.0.0.1:0", "--rule-files", fixture.RulesPath,
		"--enable-rules-api", "--web.enable-admin-api"}
	r.launcher = must(launch.Start(r.path("up.log"), append(argv, flags...)...))
	for r.cluster = nil; r.cluster == nil; r.cluster, _ = launch.ReadCluster(r.path("cluster")) {
		select {
		case <-r.launcher.Done():
			log.Fatal(r.launcher.Tail(10))
		case <-time.After(100 * time.Millisecond):
		}
	}
	r.client = client.New(r.cluster.Role(topology.Query)[0].URL())
}

func (r *recorder) settings(flags ...string) {
	check(exec.Command(r.program, append([]string{"settings", "--url", r.cluster.Role(topology.Query)[0].URL()}, flags...)...).Run())
}

func (r *recorder) kill(name string) { check(r.cluster.Node(name).Signal(syscall.SIGKILL)) }

// write sends a request until it is taken, as Prometheus would.
func (r *recorder) write(request []byte) {
	reply := must(r.client.Write(ctx, request))
	for ; reply.Status == http.StatusServiceUnavailable; reply = must(r.client.Write(ctx, request)) {
		time.Sleep(100 * time.Millisecond)
	}
	check(reply.Err())
}

// scrapeFor has an HA pair scrape once a second. The standby reaches all targets, and the better sender only some.
func (r *recorder) scrapeFor(seconds int, reached ...string) {
	for i := range seconds {
		now := time.Now()
		r.write(scrape('a', now, reached...))
		standby := scrape('b', now.Add(300*time.Millisecond), "steady", "moved", "moving")
		r.write(standby)
		if len(reached) == 3 && i == seconds/2 {
			r.standby = standby
		}
		time.Sleep(time.Until(now.Add(time.Second)))
	}
}

// archived reports whether both running stores of a shard have begun an archive.
func (r *recorder) archived(shard int) bool {
	return !slices.ContainsFunc(r.cluster.Shards[shard], func(name string) bool {
		return name != fixture.BehindTheArchive && len(must(filepath.Glob(filepath.Join(r.cluster.Node(name).Data, "raft", "archive", "*")))) == 0
	})
}

func (r *recorder) describe(name string) fixture.Fixture {
	f := fixture.Fixture{Settings: must(fixture.Settings(ctx, r.client)), ActiveAt: must(fixture.ActiveAt(ctx, r.client)), Standby: r.standby, Replies: r.replies(name)}
	for _, q := range questions(time.Now()) {
		strong := q
		strong.Strong = true
		f.Answers = append(f.Answers, fixture.Answer{Query: q, Data: must(fixture.Ask(ctx, r.client, strong))})
	}
	return f
}

func (r *recorder) save(name string, f fixture.Fixture, folder string) {
	f.Time = time.Now().UTC()
	check(os.RemoveAll(filepath.Join(folder, "logs")))
	check(f.Save(filepath.Join(r.out, name), folder))
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
