package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/replica"
)

func TestAPackedEntryIsAppliedAsItWas(t *testing.T) {
	l, twin := newestLeader(t), newestLeader(t)
	var records []write.Record
	for i := range 500 {
		records = append(records, float(fmt.Sprint("a_long_name_that_many_series_share_", i), l.now, float64(i)))
	}
	entry := l.entry(false, records...)
	packed := pack(entry)
	require.Less(t, len(packed), len(entry)/2)

	_, err := l.Apply(replica.Entry{Index: l.applied + 1, Stamp: l.now, Data: packed[:len(packed)-1]})
	require.ErrorContains(t, err, "cannot be decompressed")
	require.Equal(t, 500, l.commit(packed).stored)
	twin.commit(entry)
	require.Equal(t, contents(t, twin.Machine), contents(t, l.Machine))

	entry[0] = versionOffset + byte(version.V3)
	require.Equal(t, entry, pack(entry), "release 0.3.0 could not read it")
}
