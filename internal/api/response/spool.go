// Package response makes the bodies of the API's responses. An [Encoder] writes Prometheus's JSON, and a [Spool] holds
// a whole body until its client has read it.
package response

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
)

const (
	// spoolMemory is the most that one response holds in memory.
	spoolMemory = 4 << 20
	// smallResponse is the size up to which a response has a share of memory that larger ones cannot take.
	smallResponse = 32 << 10
	// reusedMemory is the largest buffer that is kept for another response.
	reusedMemory = 256 << 10
	// A client must take each sendBytes within SendTimeout, or it is cut off.
	sendBytes   = 1 << 20
	SendTimeout = 30 * time.Second
)

const pieceBytes = 256 << 10

var pieces = sync.Pool{New: func() any { return new([pieceBytes]byte) }}

// A Spooler makes the spools of one node, and bounds them together.
type Spooler struct {
	pool       *budget.Pool
	dir        string
	disk       *Disk
	diskLimit  int64
	diskUsed   atomic.Int64
	memoryUsed atomic.Int64
	buffers    sync.Pool // of *bytes.Buffer
}

// A Spool holds a whole response body, since a 200 cannot be taken back. It
// moves to disk when it is large or memory is short, so that a slow client
// never holds what queries need.
type Spool struct {
	Deadline time.Time // of the request, if it has one
	Status   int       // of the response, or 0 for 200

	node    *Spooler
	ctx     context.Context // the request's
	account *budget.Account
	memory  *bytes.Buffer // nil once there is a file
	file    *os.File      // already unlinked
	onDisk  int64         // counted in node.diskUsed
}

// NewSpooler returns one that keeps up to diskLimit bytes in dir, which is on disk.
func NewSpooler(pool *budget.Pool, dir string, disk *Disk, diskLimit int64) *Spooler {
	return &Spooler{pool: pool, dir: dir, disk: disk, diskLimit: diskLimit}
}

// Open begins the body for the request of ctx. The caller must close it.
func (s *Spooler) Open(ctx context.Context, class budget.Class) *Spool {
	return &Spool{node: s, ctx: ctx, account: s.pool.OpenAs(class), memory: new(bytes.Buffer)}
}

// Hold makes sure that the spool has n bytes of memory, if it may. Responses together get a sixteenth
// of the pool, and none of its last quarter. Small ones get a little more, so that they need no disk.
func (s *Spool) Hold(n int) bool {
	pool, more := s.node.pool, int64(n)-s.account.Held()
	if more <= 0 {
		return true
	}
	share := pool.Size() / 16
	if n <= 2*smallResponse {
		share += pool.Size() / 64
	} else if pool.Used() >= pool.Size()/4*3 {
		return false
	}
	if s.node.memoryUsed.Add(more) > share || s.account.Reserve(more) != nil {
		s.node.memoryUsed.Add(-more)
		return false
	}
	return true
}

// Write fails once the client has left, which stops the encoding of a large response.
func (s *Spool) Write(b []byte) (int, error) {
	if err := s.ctx.Err(); err != nil && (s.file != nil || s.memory.Len() > smallResponse) {
		return 0, err
	}
	if s.file == nil {
		if s.fits(len(b)) {
			s.reuseMemory()
			return s.memory.Write(b)
		}
		if err := s.spill(); err != nil {
			return 0, err
		}
	}
	s.onDisk += int64(len(b))
	if s.node.diskUsed.Add(int64(len(b))) > s.node.diskLimit {
		limit := humanize.IBytes(uint64(s.node.diskLimit))
		if s.onDisk > s.node.diskLimit {
			return 0, failure.New(failure.Execution, "the response is over %s: select fewer series or steps, or raise --spool-limit", limit)
		}
		return 0, failure.New(failure.Busy, "responses that are being sent fill %s of disk: try again, or raise --spool-limit", limit)
	}
	for rest := b; len(rest) > 0; {
		piece := pieces.Get().(*[pieceBytes]byte) // since a call that hangs outlives b
		at, n := s.onDisk-int64(len(rest)), copy(piece[:], rest)
		err := s.node.disk.await(s.ctx, s.Deadline, func() error {
			defer pieces.Put(piece)
			_, err := s.file.WriteAt(piece[:n], at) // The file's offset stays at its start, for Send.
			return err
		})
		if err != nil {
			return 0, err
		}
		rest = rest[n:]
	}
	return len(b), nil
}

// reuseMemory takes a buffer from an earlier response, at the first write and no sooner: thousands of
// requests may be waiting for their results.
func (s *Spool) reuseMemory() {
	if s.memory.Cap() == 0 {
		if b, ok := s.node.buffers.Get().(*bytes.Buffer); ok && s.Hold(b.Cap()) {
			s.memory = b
		}
	}
}

// fits reports whether n more bytes may stay in memory. It allows for a buffer to have twice the room that it uses.
func (s *Spool) fits(n int) bool {
	return s.memory.Len()+n <= spoolMemory && s.Hold(2*(s.memory.Len()+n))
}

func (s *Spool) spill() error {
	var f *os.File // The collector closes one that comes too late.
	err := s.node.disk.await(s.ctx, s.Deadline, func() (err error) {
		if f, err = os.CreateTemp(s.node.dir, "response"); err != nil {
			return err
		}
		return os.Remove(f.Name())
	})
	if err != nil {
		return fmt.Errorf("spool the response: %w", err)
	}
	s.file = f
	_, err = s.Write(s.memory.Bytes())
	s.FreeMemory()
	return err
}

// FreeMemory drops what is in memory, of a body that will not be sent.
func (s *Spool) FreeMemory() {
	if s.memory != nil {
		s.node.memoryUsed.Add(-s.account.Held())
		s.account.Close()
		if s.memory.Reset(); 0 < s.memory.Cap() && s.memory.Cap() <= reusedMemory {
			s.node.buffers.Put(s.memory)
		}
		s.memory = nil
	}
}

// Send writes the body to the client. A client that has left is nobody's error.
func (s *Spool) Send(w http.ResponseWriter) {
	size := s.onDisk
	if s.file == nil {
		size = int64(s.memory.Len())
	}
	w.Header().Set("Content-Length", strconv.FormatInt(size, 10))
	if s.Status != 0 {
		w.WriteHeader(s.Status)
	}
	for sent := int64(0); sent < size; sent += sendBytes {
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(SendTimeout))
		var err error
		if s.file == nil {
			_, err = w.Write(s.memory.Next(sendBytes))
		} else {
			_, err = io.CopyN(w, s.file, min(size-sent, sendBytes))
		}
		if err != nil {
			return
		}
	}
}

// Close gives back its memory and disk.
func (s *Spool) Close() {
	s.FreeMemory()
	if s.file != nil {
		go s.file.Close() // which waits for a write that hangs
		s.node.diskUsed.Add(-s.onDisk)
	}
}
