package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/faults"
)

const (
	bucketFile = "type: S3\nconfig: {bucket: metrics, endpoint: %q, region: us-east-1, insecure: true, access_key: audit, secret_key: secret}\n"

	ruleInterval, ruleOffset = 2 * second, 30 * second
	ruleText                 = `sum by (job) (sum_over_time(work_total{instance!~"doomed.*"}[10s]))`
	ruleFile                 = "groups:\n- name: audit\n  interval: 2s\n  rules:\n  - {record: 'job:work', expr: '" + ruleText + "'}\n" +
		"  - {alert: Working, expr: 'count(last_over_time(job:work[1m]))', for: 10s}\n"
)

// A cluster is `fanout up` and an S3 server, on loopback.
type cluster struct {
	Config
	ctx       context.Context
	ports     *launch.Ports
	up, s3    *launch.Process
	s3Address string
	restarted map[string]*launch.Process // `fanout up` knows only the processes that these replace
	queries   []string
	urls      map[string]string
	client    *client.Client
}

func (c *cluster) path(parts ...string) string {
	return filepath.Join(append([]string{c.Dir}, parts...)...)
}

func (c *cluster) start() (err error) {
	c.ports, c.restarted, c.urls = launch.NewPorts(c.Dir), map[string]*launch.Process{}, map[string]string{}
	if c.s3Address, err = c.ports.Claim(); err != nil {
		return err
	}
	err = errors.Join(os.MkdirAll(c.path("s3", "metrics"), 0o755), os.WriteFile(c.path("bucket.yaml"), fmt.Appendf(nil, bucketFile, c.s3Address), 0o600))
	if err = errors.Join(err, c.startS3()); err != nil {
		return err
	}
	c.up, err = launch.Start(c.path("up.log"), c.Program, "up", "--dir", c.path("cluster"), "--listen=127.0.0.1:0", "--stores", strconv.Itoa(firstStores),
		"--tenants", "--placement=windows", "--late-window=7d", "--web.enable-admin-api", "--rule-files", c.path("rules", "*", "*.yml"),
		"--objstore.config-file", c.path("bucket.yaml"), "--objstore.delete-delay=10s")
	if err != nil {
		return err
	}
	var running *launch.Cluster
	if err := c.await(time.Minute, func() (err error) { running, err = c.running(); return err }); err != nil {
		return fmt.Errorf("%w\n%s", err, c.up.Tail(5))
	}
	var urls []string
	for _, n := range running.Role(topology.Query) {
		c.queries, c.urls[n.Name], urls = append(c.queries, n.Name), n.URL(), append(urls, n.URL())
	}
	c.client = client.New(urls...)
	return nil
}

func (c *cluster) startS3() (err error) {
	c.s3, err = launch.Start(c.path("s3.log"), "versitygw", "--access=audit", "--secret=secret", "--quiet", "--port", c.s3Address, "--health=/health", "posix", c.path("s3"))
	if err != nil {
		return err
	}
	server := client.New("http://" + c.s3Address)
	defer server.Close()
	return c.await(10*time.Second, func() error { _, err := server.Get(c.ctx, "/health"); return err })
}

func (c *cluster) loadRules() (err error) {
	for _, tenant := range tenants {
		err = errors.Join(err, os.MkdirAll(c.path("rules", tenant), 0o755), os.WriteFile(c.path("rules", tenant, "new"), []byte(ruleFile), 0o644),
			os.Rename(c.path("rules", tenant, "new"), c.path("rules", tenant, "audit.yml")))
	}
	return err
}

func (c *cluster) await(patience time.Duration, check func() error) error {
	for deadline := time.Now().Add(patience); ; {
		if err := check(); err == nil || time.Now().After(deadline) || !sleep.For(c.ctx, 100*time.Millisecond) {
			return err
		}
	}
}

func (c *cluster) awaitWhole() error {
	sleep.For(c.ctx, time.Second) // What query nodes say of a store can be this old.
	return faults.AwaitWhole(c.ctx, c.path("cluster", launch.TopologyFile))
}

// running returns the nodes as they are now.
func (c *cluster) running() (*launch.Cluster, error) {
	running, err := launch.ReadCluster(c.path("cluster"))
	if err != nil {
		return nil, err
	}
	for name, p := range c.restarted {
		running.Node(name).PID = p.PID()
	}
	return running, nil
}

func (c *cluster) kill(n *launch.Node) error {
	if err := n.Signal(syscall.SIGKILL); err != nil {
		return fmt.Errorf("%s had died by itself: %w", n.Name, err)
	}
	return c.await(10*time.Second, func() error {
		if n.Signal(0) == nil {
			return fmt.Errorf("%s has outlived SIGKILL", n.Name)
		}
		return nil
	})
}

func (c *cluster) restart(n *launch.Node) error {
	p, err := n.Start()
	if err == nil {
		c.restarted[n.Name] = p
	}
	return err
}

func (c *cluster) operate(args ...string) error {
	if out, err := exec.CommandContext(c.ctx, c.Program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("fanout %s: %w: %s", strings.Join(args, " "), err, bytes.TrimSpace(out))
	}
	return nil
}

func (c *cluster) settings(args ...string) error {
	return c.operate(append([]string{"settings", "--url", c.urls[c.queries[0]]}, args...)...)
}

// metric sums the stores' series of one name.
func (c *cluster) metric(name string) (sum float64, err error) {
	running, err := c.running()
	if err != nil {
		return 0, err
	}
	for _, n := range running.Role(topology.Store) {
		store := client.New(n.URL())
		metrics, err := store.Metrics(c.ctx)
		if store.Close(); err != nil {
			return 0, err
		}
		for series, value := range metrics {
			if found, _, _ := strings.Cut(series, "{"); found == name {
				sum += value
			}
		}
	}
	return sum, nil
}

// close ends every process, and reports any crash or disagreement between replicas in their logs.
func (c *cluster) close() error {
	for _, p := range c.restarted {
		p.Stop(0)
	}
	for _, p := range []*launch.Process{c.up, c.s3} {
		if p != nil {
			p.Stop(30 * time.Second)
		}
	}
	c.ports.Release()
	return faults.CheckLogs(c.path("cluster", "logs", "*.log"))
}
