// Package dropped keeps the samples of log entries that a replica has had to drop, and that may have been acknowledged.
//
// Each file is the body of a remote write 1.0 request, with full labels, so an operator can post it to /api/v1/backfill as it is.
// A tenant's files are in a folder of its name. The store never reads them, and deletes them only at a purge.
package dropped

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"github.com/fanoutdb/fanout/internal/base/fsync"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// batchBytes is about how much a Writer holds, and so the most in one file before compression. Any query node takes such a request.
const batchBytes = 1 << 20

// A Writer makes files in one folder. Nothing is durable until Flush has returned.
type Writer struct {
	dir, name string

	series map[string]*prompb.TimeSeries // by key
	bytes  int
	files  int
	// Samples counts those that have been added.
	Samples int
}

// NewWriter returns a Writer whose files' names begin with name. It makes dir only if there is a sample.
func NewWriter(dir, name string) *Writer {
	return &Writer{dir: dir, name: name, series: map[string]*prompb.TimeSeries{}}
}

// Add takes a sample of the series that is stored under a key. It leaves out what no client has sent.
func (w *Writer) Add(key []byte, r *write.Record) error {
	source := samples.KeyValue(key, pairs.StoredLabel)
	if samples.KeyValue(key, model.MetricNameLabel) == samples.RuleState || source != "" && pairs.ParseSource(source).StandIn {
		return nil
	}
	s := w.series[string(key)]
	if s == nil {
		s = &prompb.TimeSeries{}
		w.series[string(key)] = s
		w.bytes += 2 * len(key)
	}
	if r.Histogram == nil {
		s.Samples = append(s.Samples, prompb.Sample{Timestamp: r.T, Value: r.F})
	} else {
		var h prompb.Histogram
		if err := h.Unmarshal(r.Histogram); err != nil {
			return err
		}
		h.Timestamp = r.T
		s.Histograms = append(s.Histograms, h)
	}
	w.Samples++
	if w.bytes += 20 + len(r.Histogram); w.bytes < batchBytes {
		return nil
	}
	return w.Flush()
}

// Flush writes a file for each tenant.
func (w *Writer) Flush() error {
	requests := map[string]*prompb.WriteRequest{}
	for _, key := range slices.Sorted(maps.Keys(w.series)) {
		s, stored := w.series[key], samples.KeyLabels([]byte(key))
		owner := stored.Get(tenant.StoredLabel)
		if requests[owner] == nil {
			requests[owner] = &prompb.WriteRequest{}
		}
		s.Labels = prompb.FromLabels(asSent(stored), nil)
		requests[owner].Timeseries = append(requests[owner].Timeseries, *s)
	}
	clear(w.series)
	w.bytes = 0
	for owner, request := range requests {
		w.files++
		if err := save(filepath.Join(w.dir, owner, fmt.Sprintf("%s-%d.snappy", w.name, w.files)), request); err != nil {
			return err
		}
	}
	return nil
}

// asSent takes away the labels that only storage has, and gives an HA sender's series its replica labels back.
func asSent(stored labels.Labels) labels.Labels {
	b := labels.NewBuilder(stored).Del(tenant.StoredLabel, pairs.StoredLabel)
	if source := stored.Get(pairs.StoredLabel); source != "" {
		pairs.ParseSource(source).Sender.Labels().Range(func(l labels.Label) { b.Set(l.Name, l.Value) })
	}
	return b.Labels()
}

// save leaves a whole file or none under that name.
func save(path string, request *prompb.WriteRequest) error {
	body, err := request.Marshal()
	if err != nil {
		return err
	}
	dir, next := filepath.Dir(path), path+".next"
	defer os.Remove(next)
	if err := cmp.Or(fsync.MkdirAll(dir, 0o755), os.WriteFile(next, snappy.Encode(nil, body), 0o644), fsync.Path(next)); err != nil {
		return err
	}
	return cmp.Or(os.Rename(next, path), fsync.Path(dir))
}

// Purge deletes the files of some tenants.
func Purge(dir string, of tenant.Scope) error {
	files, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, f := range files {
		var owner string
		if f.IsDir() {
			owner = f.Name()
		}
		if of.Sees(owner) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, f.Name())))
		}
	}
	return errors.Join(err, fsync.Path(dir))
}
