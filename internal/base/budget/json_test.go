package budget

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/failure"
)

func TestJSONIsReservedAsItIsEscaped(t *testing.T) {
	for _, character := range []string{"a", "<", `"`, "\x01", "\u2028", "\xff"} {
		text := strings.Repeat(character, 1000)
		value := slices.Repeat([]any{text, labels.FromStrings("a", text), map[uint64][]byte{1: nil, 2: {3}}, time.Second, time.Unix(1, 1), json.RawMessage(nil)}, 50)
		pool := NewPool("n", 2<<20)
		ctx, cancel := context.WithCancel(t.Context())
		got, err := pool.ReplyJSON(ctx, value)
		require.NoError(t, err)
		want, _ := json.Marshal(value)
		require.JSONEq(t, string(want), string(got))
		require.EqualValues(t, len(got), pool.Used())
		cancel()
		require.Eventually(t, func() bool { return pool.Used() == 0 }, time.Minute, time.Millisecond)

		small := NewPool("n", int64(len(got))).Open()
		_, err = small.JSON(value)
		require.Equal(t, failure.Execution, failure.KindOf(err))
		require.Zero(t, small.Held())
	}
}
