package budget

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnAccountEndsWithItsContext(t *testing.T) {
	pool := NewPool("node", 1024)
	for _, account := range []*Account{pool.Open(), nil} {
		ctx, cancel := context.WithCancel(t.Context())
		work := account.Until(ctx)
		scope := work.Scope()
		require.NoError(t, scope.Reserve(10))
		require.Equal(t, account.Limits(), work.Limits())

		cancel()
		require.ErrorIs(t, work.Reserve(1), context.Canceled)
		require.ErrorIs(t, scope.Reserve(1), context.Canceled)
		require.ErrorIs(t, scope.Err(), context.Canceled)
		require.EqualValues(t, 10, work.Held())

		// A computation may outlive the request whose account it has.
		require.NoError(t, account.Reserve(1))
		require.NoError(t, work.Until(t.Context()).Reserve(1))
		scope.Close()
		account.Close()
		require.Zero(t, pool.Used())
	}
}
