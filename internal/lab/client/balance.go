package client

import (
	"context"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"
)

// A server is dropped once so many checks in a row have had no answer.
const checkEvery, checkTimeout, checksToDrop = 500 * time.Millisecond, time.Second, 2

// A backend is what the checks have found of one server.
type backend struct {
	unready atomic.Bool
	life    atomic.Pointer[context.Context] // it ends when the server is dropped
}

// Balance makes c do what a load balancer in front of its servers would, until ctx ends. Requests still go to
// the servers in turn, however slow one is, but skip those that are not ready. A request whose
// connection fails, or whose server is dropped, goes on to another. Call it before the first request.
func (c *Client) Balance(ctx context.Context) {
	files := syscall.Rlimit{Cur: 1 << 20}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // The default stands if it fails.
	c.balance(ctx, int(min(files.Cur, 1<<20))*7/8)
}

// balance keeps to so many sockets, so that an overload leaves the process some for its other work.
// A request then waits for one of its server's. The checks have their own.
func (c *Client) balance(ctx context.Context, sockets int) {
	c.http.Transport.(*http.Transport).MaxConnsPerHost = max(1, sockets/len(c.urls))
	c.backends = make([]backend, len(c.urls))
	for i := range c.backends {
		go c.watch(ctx, i, c.backends[i].revive())
	}
}

func (b *backend) revive() (drop func()) {
	life, drop := context.WithCancel(context.Background())
	b.life.Store(&life)
	return drop
}

func (c *Client) watch(ctx context.Context, server int, drop func()) {
	b, silences, checker := &c.backends[server], 0, New(c.urls[server])
	defer checker.Close()
	for {
		next := time.Now().Add(checkEvery)
		check, cancel := context.WithTimeout(ctx, checkTimeout)
		reply, err := checker.send(check, 0, http.MethodGet, "/-/ready", http.Header{}, nil)
		if cancel(); ctx.Err() != nil {
			return
		}
		if err == nil {
			silences = 0
			b.unready.Store(reply.Status != http.StatusOK)
		} else if silences++; silences == checksToDrop {
			b.unready.Store(true)
			drop()
			drop = b.revive()
		}
		time.Sleep(time.Until(next))
	}
}

func (c *Client) sendBalanced(ctx context.Context, method, path string, header http.Header, body []byte) (reply *Reply, err error) {
	server := c.nextReady()
	for range c.urls {
		attempt, cancel := context.WithCancel(ctx)
		stop := context.AfterFunc(*c.backends[server].life.Load(), cancel)
		reply, err = c.send(attempt, server, method, path, header.Clone(), body)
		stop()
		if cancel(); err == nil || ctx.Err() != nil {
			break
		}
		if other := c.nextReady(); other != server {
			server = other
		} else {
			server = (server + 1) % len(c.urls)
		}
	}
	return reply, err
}

// nextReady returns any server if none is ready.
func (c *Client) nextReady() int {
	turn := c.next.Add(1)
	var ready []int
	for i := range c.backends {
		if !c.backends[i].unready.Load() {
			ready = append(ready, i)
		}
	}
	if len(ready) == 0 {
		return int(turn % uint64(len(c.urls)))
	}
	return ready[turn%uint64(len(ready))]
}
