package store_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/rulestore"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

func TestAStoreSendsRuleGroupsInPages(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := storetest.Start(t)
		peers := c.Peers("query-0")
		defer peers.Close()
		call := func(request *rulestore.Request) (*rulestore.Reply, error) {
			for try := 0; ; try++ { // until it has found the leader
				body, err := peers.Get(fmt.Sprint("store-", try%3)).Call(t.Context(), rulestore.Method, wire.Marshal(request))
				if err == nil {
					require.Less(t, len(body), 3<<20, "a page, and the largest group")
					reply := new(rulestore.Reply)
					return reply, wire.Unmarshal(body, reply)
				}
				require.Less(t, try, 300, err)
				time.Sleep(100 * time.Millisecond)
			}
		}
		var want *rulestore.State
		put := func(name, size int) {
			edit := &rulestore.Edit{Group: rulestore.NewGroup("", "main", fmt.Sprint(name), make([]byte, size)), MostBytes: 1 << 30}
			_, err := call(&rulestore.Request{Edit: edit})
			require.NoError(t, err)
			want, _ = want.Apply(edit)
		}
		for name := range 30 {
			put(name, 250_000)
		}
		put(30, 1_500_000)
		var calls int
		got, err := new(rulestore.State).Update(func(request *rulestore.Request) (*rulestore.Reply, error) {
			calls++
			put(0, calls) // between any two pages
			return call(request)
		})
		require.NoError(t, err)
		require.Len(t, got.Groups, 31)
		require.True(t, string(wire.Marshal(want)) == string(wire.Marshal(got)))
	})
}
