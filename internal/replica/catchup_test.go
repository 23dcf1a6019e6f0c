package replica

import (
	"context"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/replica/transfer"
	"golang.org/x/time/rate"
)

// untilCaughtUp waits until a store has every write that is acknowledged by now.
func (w *world) untilCaughtUp(s *store, limit time.Duration) {
	w.Helper()
	for shard, b := range w.books {
		want := b.lastAcked()
		w.until(s.name+" catches up", limit, func() bool {
			return s.status(shard).Serving && s.process.group(shard).log.commit >= want
		})
	}
}

// requireShortLog runs the world, and expects a store to go on cutting its log.
func (w *world) requireShortLog(s *store, d time.Duration) {
	w.Helper()
	oldest := s.process.file.Oldest()
	for end := w.time + d; w.time < end; w.run(tick) {
		w.check(s.process.file.Segments() <= 3*keptSegments, "the log of %s has %d segments", s.name, s.process.file.Segments())
	}
	require.Greater(w, s.process.file.Oldest(), oldest+mostSegments, "too little was written to tell")
}

func TestAStoreThatWasAwayFetchesOnlyEntries(t *testing.T) {
	for name, away := range map[string]func(c *store) (back func()){
		"killed": func(c *store) func() { c.powerCut(); return c.start },
		"cut off": func(c *store) func() {
			c.isolate("c", true, true)
			return func() { c.isolate("c", false, false) }
		},
		"and killed again on the way": func(c *store) func() {
			c.kill()
			return func() {
				c.start()
				c.until("c is half way", time.Minute, func() bool { return c.process.group(0).applied > c.books[0].lastAcked()/2 })
				require.NoError(c, c.process.group(0).machine.Checkpoint())
				c.restartWith(c.disk)
			}
		},
		"while its peers restart": func(c *store) func() {
			c.kill()
			return func() {
				c.store("a").powerCut()
				c.store("b").powerCut()
				for _, s := range c.stores {
					s.start()
				}
			}
		},
		"while one archive is damaged": func(c *store) func() {
			c.kill()
			return func() {
				names, _ := c.store("a").disk.archive.List()
				for _, name := range names {
					b := c.store("a").disk.archive.Bytes(name)
					b[c.rand.IntN(len(b))] ^= 1
				}
				c.start()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, a, b, c := busyWorld(t, 1)
			back := away(c)
			w.requireShortLog(a, time.Minute)
			back()
			w.untilCaughtUp(c, 15*time.Second)
			require.Zero(t, w.snapshots)
			w.requireHealthy(15 * time.Second)
			w.until("the archives are deleted", 10*time.Second, func() bool {
				inA, _ := a.disk.archive.List()
				inB, _ := b.disk.archive.List()
				return len(inA)+len(inB) == 0
			})
		})
	}
}

func TestAHealthyClusterArchivesNothing(t *testing.T) {
	t.Parallel()
	w, _, _, _ := busyWorld(t, 1)
	for ; w.time < time.Minute; w.run(tick) {
		for _, s := range w.stores {
			require.Empty(t, s.process.archive.tried)
		}
	}
}

func TestAnArchiveKeepsToItsShareOfTheDisk(t *testing.T) {
	t.Parallel()
	w, a, _, c := busyWorld(t, 1)
	w.diskBytes = 20 * simLogBytes
	c.kill()
	for ; w.time < time.Minute; w.run(tick) {
		require.LessOrEqual(t, a.process.archive.bytes.Load(), w.diskBytes/10+simLogBytes/keptSegments)
	}
	require.NotEmpty(t, a.process.archive.files)
	c.start()
	w.requireHealthy(15 * time.Second)
	require.NotZero(t, w.snapshots)

	require.EqualValues(t, 30<<30, archiveLimit(0, 100<<30, 300<<30))
	require.EqualValues(t, 3<<30, archiveLimit(5<<30, 6<<30, 300<<30), "it gives way on a disk that fills up")
}

// While one replica waits for a slow snapshot, the others on its store go on writing to their common log.
func TestASlowSnapshotHoldsUpNoLogAndIsCopiedOnce(t *testing.T) {
	for name, harm := range map[string]func(c *store){
		"damaged samples": func(c *store) { c.process.group(0).ReportCorrupt(os.ErrInvalid) },
		"entries that it does not know to be committed": func(c *store) {
			l := c.process.group(0).log
			c.until("c has such an entry", time.Second, func() bool { c.run(time.Millisecond); return l.savedCommit < l.last().index })
			c.kill()
			c.diskBytes = 0
			c.run(20 * time.Second)
			c.diskBytes = 1 << 30
			c.start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, _, _, c := busyWorld(t, 1)
			w.slowCopy = map[int]time.Duration{0: 90 * time.Second}
			harm(c)
			w.until("the copy begins", 5*time.Second, func() bool { return w.slowCopies > 0 })
			w.requireShortLog(c, 80*time.Second)
			require.True(t, c.process.group(0).catchingUp())
			w.untilCaughtUp(c, 30*time.Second)
			require.Equal(t, 1, w.slowCopies)
		})
	}
}

// A slowLink carries all that one store receives, at one speed.
type slowLink struct {
	to    string
	limit *rate.Limiter
}

type slowConn struct {
	net.Conn
	read, write *slowLink // nil for full speed
}

const packetBytes = 1500

func (l *slowLink) carry(bytes int) {
	for ; l != nil && bytes > 0; bytes -= packetBytes {
		_ = l.limit.WaitN(context.Background(), min(bytes, packetBytes)) // fails only for more than its burst
	}
}

func (c slowConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b[:min(len(b), packetBytes)])
	c.read.carry(n)
	return n, err
}

func (c slowConn) Write(b []byte) (int, error) {
	c.write.carry(len(b))
	return c.Conn.Write(b)
}

func (l *slowLink) wrap(conn net.Conn, from, to string) net.Conn {
	switch {
	case l != nil && from == l.to:
		return slowConn{Conn: conn, read: l}
	case l != nil && to == l.to:
		return slowConn{Conn: conn, write: l}
	}
	return conn
}

// The link is so slow that the largest piece would take a minute.
func TestARefillEndsIfTheLinkCarriesTwiceTheWrites(t *testing.T) {
	const writeRate = 20_000 // bytes a second
	link := &slowLink{to: "c", limit: rate.NewLimiter(writeRate/2, packetBytes)}
	withSlowLink(t, link, func(t *testing.T, c *cluster) {
		c.stop["c"]()
		require.NoError(t, os.RemoveAll(c.folder("c")))
		c.start("c")
		status := func() Status { return c.nodes["c"].Group(0).Status() }
		writeUntil := func(what string, limit time.Duration, done func() bool) time.Duration {
			start := time.Now()
			for ; !done(); time.Sleep(time.Second) {
				require.Less(t, time.Since(start), limit, "waiting until %s: %s", what, status().Explain())
				c.write(writeRate / 1000)
			}
			return time.Since(start)
		}
		writeUntil("c says that it is too slow", 45*time.Second, func() bool { return status().CatchUp.Stalled })
		require.Regexp(t, `copied \d+ kB of 2.\d MB from [ab], at [\d.]+ kB/s: NOT CONVERGING`, status().Explain())

		link.limit.SetLimit(2 * writeRate)
		writeUntil("c has measured the new speed", 2*time.Minute, func() bool { return status().CatchUp.Stage == transfer.Replaying && status().CatchUp.Left > 0 })
		time.Sleep(time.Second)
		writeUntil("c serves", 5*time.Minute, func() bool {
			require.False(t, status().CatchUp.Stalled)
			return status().Serving && status().CatchUp.Stage == 0
		})
		c.requireAllWritten("c")
		lacked := len(seedData) + 1000*len(c.want)
		require.Less(t, c.nodes["c"].pacer.Fetched(), int64(lacked)*11/10)
	})
}
