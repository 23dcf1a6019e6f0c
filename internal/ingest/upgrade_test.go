package ingest

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// Cluster version 1 has stored a's scrapes up to 600 s. After a minute's outage the standby returns first, with a backlog.
func TestAPairKeepsItsSenderThroughTheUpgrade(t *testing.T) {
	for _, behind := range []int64{0, 300} {
		t.Run(fmt.Sprint("the standby is behind by ", behind), func(t *testing.T) {
			s := newScene(t)
			s.wait(600 * second)
			a, b := uint64(write.SenderOf("c", "a")), uint64(write.SenderOf("c", "b"))
			for _, book := range []*ha.Book{&s.book, &s.follower} {
				book.Inherit(s.clock, []ha.Veteran{{Sender: a, Twins: []uint64{b}, Newest: s.clock, Incumbent: true}, {Sender: b, Twins: []uint64{a}, Newest: s.clock}})
			}
			s.clock += minute
			next := 607 - behind
			for ; s.try("b", host, next, "up", "x") != http.StatusServiceUnavailable; next += 15 {
				require.Less(t, next, int64(650), "the standby is not put off")
			}
			for at := int64(600); at <= 660; at += 15 {
				require.True(t, s.scrape("a", host, at, "up", "x"), at)
			}
			require.False(t, s.scrape("b", host, next, "up", "x"))
		})
	}
}
