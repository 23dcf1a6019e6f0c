package cost

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"

	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
	"github.com/fanoutdb/fanout/internal/lab/oracle"
	"github.com/fanoutdb/fanout/internal/lab/progress"
	"github.com/fanoutdb/fanout/internal/lab/usage"
	"github.com/fanoutdb/fanout/internal/lab/writer"
	"github.com/fanoutdb/fanout/internal/launch"
)

// VictoriaMetrics starts the single-node server on loopback, in a temporary
// folder, and writes a fleet's long families to it.
func VictoriaMetrics(ctx context.Context, fleet *dataset.Fleet, out io.Writer) (s Subject, err error) {
	program, err := exec.LookPath("victoria-metrics")
	if err != nil {
		return s, fmt.Errorf("install Debian's victoria-metrics package, or leave out --peers: %w", err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return s, err
	}
	listener.Close()
	dir, err := os.MkdirTemp("", "fanout-lab-")
	if err != nil {
		return s, err
	}
	data := filepath.Join(dir, "data")
	process, err := launch.Start(filepath.Join(dir, "log"), program, "-httpListenAddr", listener.Addr().String(), "-storageDataPath", data,
		"-search.maxQueryDuration=10m", "-search.maxSamplesPerQuery=0")
	if err != nil {
		return s, errors.Join(err, os.RemoveAll(dir))
	}
	c := client.New("http://" + listener.Addr().String())
	s = Subject{
		Name: "VictoriaMetrics", Fleet: fleet, Holds: ledger.Settled(ledger.At(fleet.Spec().End)), Meter: &usage.Meter{}, Ask: Over(c),
		Close: func() { process.Stop(0); os.RemoveAll(dir) },
	}
	s.Meter.Add("server", usage.OfPID(process.PID()))
	samples, err := fill(ctx, s, c, process, out)
	if err != nil {
		err = fmt.Errorf("filling VictoriaMetrics: %w\n%s", err, process.Tail(5))
		s.Close()
		return s, err
	}
	bytes, err := usage.DiskBytes(data)
	s.Storage = fmt.Sprintf("%.2f bytes a sample over the long families, index included", float64(bytes)/float64(samples))
	return s, err
}

// fill writes the history, and waits until the server has merged it and is at rest.
func fill(ctx context.Context, s Subject, c *client.Client, process *launch.Process, out io.Writer) (samples int64, err error) {
	spec := s.Fleet.Spec()
	w := writer.New(writer.Config{
		Fleet: s.Fleet, Client: c, From: ledger.Settled(ledger.Empty(s.Fleet)), Until: spec.End, LongOnly: true, FloatsOnly: true, Logger: slog.New(slog.DiscardHandler),
	})
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		bar := progress.New(out, "filling VictoriaMetrics", spec.History)
		defer bar.Close()
		for shown := s.Fleet.Start(dataset.Requests); ; {
			select {
			case <-process.Done():
				cancel()
			case <-ctx.Done():
				return
			case <-time.After(time.Second):
				through := w.Status().Acknowledged.Complete()
				bar.Add(through - shown)
				shown = through
			}
		}
	}()
	if err := w.Run(ctx); err != nil {
		return 0, err
	}
	for _, path := range []string{"/internal/force_flush", "/internal/force_merge"} {
		if _, err := c.Get(ctx, path); err != nil {
			return 0, err
		}
		for s.idleCores(ctx) > 0.1 && ctx.Err() == nil {
			continue
		}
	}
	return w.Status().Samples, ctx.Err()
}

// Prometheus holds a fleet's long families in this process, in XOR chunks of
// the server's default length, for Prometheus's engine. There is no index, disk
// or HTTP, so a whole server costs more.
func Prometheus(fleet *dataset.Fleet, out io.Writer) (Subject, error) {
	const chunkSamples = 120
	end := fleet.Spec().End
	var stored []storage.Series
	var samples, bytes int // of http_requests_total
	var ts []int64
	var vs []float64
	bar := progress.New(out, "filling XOR chunks", int64(fleet.Slots()))
	defer bar.Close()
	slot := 0
	for s := range fleet.Select(math.MinInt64, end) {
		if !s.Family.Long() || s.Native() {
			continue
		}
		ts, vs = s.Append(ts[:0], vs[:0], math.MinInt64, end)
		var metas []chunks.Meta
		for from := 0; from < len(ts); from += chunkSamples {
			to := min(from+chunkSamples, len(ts))
			meta, err := xorChunk(ts[from:to], vs[from:to])
			if err != nil {
				return Subject{}, err
			}
			if metas = append(metas, meta); s.Family == dataset.Requests {
				samples, bytes = samples+to-from, bytes+len(meta.Chunk.Bytes())
			}
		}
		stored = append(stored, &storage.SeriesEntry{Lset: s.Labels(), SampleIteratorFn: func(old chunkenc.Iterator) chunkenc.Iterator {
			return iterate(old, metas)
		}})
		bar.Add(int64(s.Target.Slot - slot))
		slot = s.Target.Slot
	}
	s := Subject{
		Name: "Prometheus", Fleet: fleet, Holds: ledger.Settled(ledger.At(end)), Exact: true, Slow: true, Meter: &usage.Meter{}, Close: func() {},
		Storage: fmt.Sprintf("%.2f bytes a sample of http_requests_total, chunks only", float64(bytes)/float64(samples)),
		Ask: func(ctx context.Context, q client.Query) (func() (*client.Answer, error), error) {
			answer, err := oracle.Evaluate(ctx, matching(stored), q)
			return func() (*client.Answer, error) { return answer, nil }, err
		},
	}
	s.Meter.Add("engine", usage.OfSelf())
	return s, nil
}

func xorChunk(ts []int64, vs []float64) (chunks.Meta, error) {
	chunk := chunkenc.NewXORChunk()
	appender, err := chunk.Appender()
	if err != nil {
		return chunks.Meta{}, err
	}
	for i, t := range ts {
		appender.Append(0, t, vs[i])
	}
	chunk.Compact()
	return chunks.Meta{Chunk: chunk, MinTime: ts[0], MaxTime: ts[len(ts)-1]}, nil
}

func matching(stored []storage.Series) oracle.Source {
	return func(_, _ int64, matchers []*labels.Matcher) (found []storage.Series) {
		for _, s := range stored {
			if labels.Selector(matchers).Matches(s.Labels()) {
				found = append(found, s)
			}
		}
		return found
	}
}

// A chunkIterator reads one chunk after another, as a block's querier does.
type chunkIterator struct {
	chunkenc.Iterator
	rest []chunks.Meta
}

func iterate(old chunkenc.Iterator, metas []chunks.Meta) chunkenc.Iterator {
	it, ok := old.(*chunkIterator)
	if !ok {
		it = &chunkIterator{}
	}
	it.Iterator, it.rest = chunkenc.NewNopIterator(), metas
	return it
}

func (it *chunkIterator) open() bool {
	if len(it.rest) == 0 {
		return false
	}
	it.Iterator, it.rest = it.rest[0].Chunk.Iterator(it.Iterator), it.rest[1:]
	return true
}

func (it *chunkIterator) Next() chunkenc.ValueType {
	kind := it.Iterator.Next()
	for kind == chunkenc.ValNone && it.open() {
		kind = it.Iterator.Next()
	}
	return kind
}

// The alias keeps go vet from taking Seek for a botched io.Seeker.
type millis = int64

func (it *chunkIterator) Seek(t millis) chunkenc.ValueType {
	for len(it.rest) > 0 && it.rest[0].MinTime <= t {
		it.open()
	}
	kind := it.Iterator.Seek(t)
	for kind == chunkenc.ValNone && it.open() {
		kind = it.Iterator.Seek(t)
	}
	return kind
}
