package mapped

import (
	"context"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/failure"
)

// A stubbed file has its first section in a bucket of one object.
type stubbed struct {
	stub         *File
	cache        *Cache
	data, object []byte
	requests     atomic.Int64
	hangs        atomic.Bool
}

func (*stubbed) String() string { return "b" }

func (s *stubbed) GetRange(ctx context.Context, _ string, offset, size int64, w io.Writer) error {
	if s.requests.Add(1); s.hangs.Load() {
		<-ctx.Done()
		return ctx.Err()
	}
	_, err := w.Write(s.object[offset:][:size])
	return err
}

func newStubbed(t *testing.T, pieces, slots int) *stubbed {
	s, path := &stubbed{data: make([]byte, pieces*pieceSize-100)}, filepath.Join(t.TempDir(), "a.block")
	_, _ = rand.NewChaCha8([32]byte{}).Read(s.data)
	require.NoError(t, Write(path, "f", s.data, []byte("table")))
	whole, err := Open(path, "f", 2)
	require.NoError(t, err)
	defer whole.Release()
	o, err := Describe(path, "key")
	require.NoError(t, err)
	s.object, _ = os.ReadFile(path)
	stubPath, err := whole.WriteStub(t.TempDir(), o)
	require.NoError(t, err)
	s.stub, err = Open(stubPath, "f", 2)
	require.NoError(t, err)
	require.NoError(t, s.stub.Verify())
	require.Equal(t, o, s.stub.Object())
	require.Equal(t, "table", string(s.stub.Section(1)))
	s.cache = NewCache(t.TempDir(), int64(slots)*slotSize, s)
	t.Cleanup(func() {
		s.stub.Release()
		require.NoError(t, s.cache.Close())
	})
	return s
}

// read requires the right bytes of a read that succeeds. It reads tables as records.
func (s *stubbed) read(t *testing.T, from, to int, isTable bool) error {
	return s.cache.Read(t.Context(), func() (err error) {
		var lease Lease
		defer lease.Close()
		defer Catch(debug.SetPanicOnFault(true), &err)
		lease.ReadThrough(s.cache)
		switch u, part, want := lease.Use(s.stub), s.stub.Section(0)[from:to], s.data[from:to]; {
		case u.Lacks(part, isTable):
		case isTable:
			assert.True(t, string(want) == string(u.CopySummed(make([]byte, len(want)), part, Sum(want))))
		default:
			assert.True(t, string(want) == string(new(Window).Copy(u, part, 1)))
		}
		return lease.Err()
	})
}

func TestReadsThatShareASmallCacheGetTheRightBytes(t *testing.T) {
	s := newStubbed(t, 100, 32)
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for i := range 300 {
				from := rand.IntN(len(s.data))
				assert.NoError(t, s.read(t, from, min(from+1+rand.IntN(2*pieceSize), len(s.data)), i%2 == 0))
			}
		})
	}
	readers.Wait()
	require.EqualValues(t, 32*slotSize, s.cache.Bytes())
	err := s.read(t, 0, len(s.data), false)
	require.Equal(t, failure.Execution, failure.KindOf(err))
	require.ErrorContains(t, err, "--objstore.cache-size")
}

func TestTheCacheKeepsTablesAndFetchesDamagedPiecesAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newStubbed(t, 100, 32)
		require.NoError(t, s.read(t, 0, 8*pieceSize, true))
		require.EqualValues(t, 1, s.requests.Load())
		for piece := 8; piece < 99; piece++ {
			time.Sleep(10 * time.Second)
			require.NoError(t, s.read(t, piece*pieceSize, piece*pieceSize+1, false))
		}
		requests := s.requests.Load()
		require.NoError(t, s.read(t, 0, 8*pieceSize, true))
		require.Equal(t, requests, s.requests.Load())

		for _, isTable := range []bool{true, false} {
			for _, damage := range []func() error{
				func() error { _, err := s.cache.file.WriteAt(make([]byte, 32*slotSize), 0); return err },
				func() error { return s.cache.file.Truncate(0) },
			} {
				require.NoError(t, damage())
				require.NoError(t, s.read(t, 5, 3*pieceSize, isTable))
			}
		}
	})
}

func TestReadsDoNotPileUpBehindABucketThatHangs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newStubbed(t, 4, 32)
		s.hangs.Store(true)
		for _, wait := range []time.Duration{StallLimit, doubtfulWait, doubtfulWait} {
			began := time.Now()
			err := s.read(t, 0, 1, false)
			require.Equal(t, failure.Unavailable, failure.KindOf(err))
			require.Equal(t, wait, time.Since(began))
		}
		require.EqualValues(t, 2, s.requests.Load())
		s.hangs.Store(false)
		time.Sleep(StallLimit)
		require.NoError(t, s.read(t, 0, 1, false))
	})
}

func TestAReadThatOthersKeepRobbingIsNotCalledTooLarge(t *testing.T) {
	s := newStubbed(t, 100, 32)
	err := s.cache.Read(t.Context(), func() error {
		for from := 20; from < 95; from += 15 {
			require.NoError(t, s.read(t, from*pieceSize, (from+15)*pieceSize, false))
		}
		var lease Lease
		defer lease.Close()
		lease.ReadThrough(s.cache)
		lease.Use(s.stub).Lacks(s.stub.Section(0)[:20*pieceSize], false)
		return lease.Err()
	})
	require.Equal(t, failure.Busy, failure.KindOf(err), err)
	require.NoError(t, s.read(t, 0, 20*pieceSize, false))
}
