package transfer

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/cluster/snapshot"
)

// A backup's read verifies the file by its path, and would take one that has gone for damage.
func TestAnOfferKeepsItsFilesUntilItsLastReadHasEnded(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			offers, err := NewOffers("store", t.TempDir())
			require.NoError(t, err)
			defer offers.Close()
			offer := func() snapshot.Read {
				s, err := offers.Make("reader", 0, func(dir string) ([]byte, error) {
					return nil, os.WriteFile(filepath.Join(dir, "file"), []byte("bytes"), 0o644)
				})
				require.NoError(t, err)
				return snapshot.Read{ID: s.ID, Name: "file"}
			}
			read := offer()
			_, err = offers.Read("reader", snapshot.Read{ID: read.ID, Name: "./file"}, nil)
			require.ErrorContains(t, err, "has no file")
			_, err = offers.Read("reader", snapshot.Read{ID: read.ID, Name: "file", Offset: -1}, nil)
			require.Equal(t, failure.BadData, failure.KindOf(err))

			var file string
			piece, err := offers.Read("reader", read, func(path string) error {
				if replaced {
					offer()
				} else {
					offers.Withdraw("reader", read)
				}
				synctest.Wait()
				file = path
				_, err := os.Stat(path)
				return err
			})
			require.NoError(t, err)
			require.Equal(t, "bytes", string(piece))
			require.NoDirExists(t, filepath.Dir(file))
		})
	}
}
