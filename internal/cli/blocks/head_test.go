package blocks

import (
	"context"
	"io"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/storage/place"
)

// A growing folder gets another WAL segment whenever a file is read.
type growing struct{ place.Place }

func (g growing) Get(ctx context.Context, key string, w io.Writer) error {
	if err := g.Put(ctx, walFolder+"00000001", strings.NewReader(""), 0); err != nil {
		return err
	}
	return g.Place.Get(ctx, key, w)
}

func TestAWALThatChangesIsRefusedWithoutALockFile(t *testing.T) {
	in, s := place.Folder(t.TempDir()), Survey{Scratch: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	require.NoError(t, in.Put(t.Context(), walFolder+"00000000", strings.NewReader(""), 0))
	require.NoError(t, s.addHead(t.Context(), in, nil))
	require.ErrorContains(t, s.addHead(t.Context(), growing{in}, nil), "a running Prometheus")
}
