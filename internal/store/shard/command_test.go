package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

func TestUnknownCommandIsAClearError(t *testing.T) {
	l := found(t, testLimits)
	_, err := l.Apply(replica.Entry{Index: 2, Stamp: epoch, Data: l.command(255, &shardpb.Era{})})
	require.ErrorContains(t, err, "kind 255")
}
