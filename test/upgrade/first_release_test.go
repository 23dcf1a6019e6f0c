package upgrade

import (
	"encoding/binary"
	"encoding/json"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/test/harness"
	"github.com/fanoutdb/fanout/test/upgrade/fixture"
)

// These tests stand in for release 0.1.0, which cannot run beside this build and whose binary is not in the repository.
const firstRelease = "testdata/0.1.0"

func readJSON[T any](t *testing.T, path string) (value T) {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &value))
	return value
}

// folderFormat returns the number for which 0.1.0 refuses a store's folder, unless it is 1.
func (u unpacked) folderFormat(store string) int {
	return readJSON[struct{ Identity struct{ Version int } }](u.t, filepath.Join(u.dir, store, "identity.json")).Identity.Version
}

func TestWhatThisBuildWritesIsMarkedForTheFirstRelease(t *testing.T) {
	t.Parallel()
	u, backups := unpack(t, firstRelease, fixture.Stopped), unpack(t, firstRelease, fixture.Backup).dir
	u.setClocks(time.Hour)
	c := harness.UpWith(t, "fanout-shifted", u.dir)
	require.Greater(t, u.folderFormat("store-0"), 1)

	// A place that has backups of 0.1.0 takes new ones.
	harness.MustRun(t, harness.Program("fanout-shifted"), "backup", "--url", c.URL, "--to", backups, "--verify")
	catalogues, err := filepath.Glob(filepath.Join(backups, "backups", "*.json"))
	require.NoError(t, err)
	require.Len(t, catalogues, 2)
	type file struct{ Catalogue struct{ Format int } }
	require.Equal(t, 2, readJSON[file](t, catalogues[0]).Catalogue.Format)
	require.Greater(t, readJSON[file](t, catalogues[1]).Catalogue.Format, 2)
}

func TestAStoreIsNotConvertedBesideAPeerOfTheFirstRelease(t *testing.T) {
	t.Parallel()
	u := unpack(t, firstRelease, fixture.Stopped)
	u.takeFreeAddresses()
	peer, _ := u.topology().Node("store-1")
	listener, err := net.Listen("tcp", peer.RPC)
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		var answer wire.Encoder
		answer.Uvarint(0)
		answer.String("store-1 speaks versions 7017 to 7017 of the protocol, not 2 to 2: run releases of Fanout that are closer together")
		_, _ = conn.Write(append(binary.LittleEndian.AppendUint16([]byte("fanout"), uint16(len(answer.B))), answer.B...))
		_, _ = io.Copy(io.Discard, conn)
	}()

	store := u.startStore("store-0")
	select {
	case <-store.Done():
	case <-time.After(harness.Patience):
	}
	require.Contains(t, store.Tail(1), "stop every node before you start any")
	require.Equal(t, 1, u.folderFormat("store-0"))
}
