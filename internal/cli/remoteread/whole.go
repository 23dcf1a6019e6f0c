package remoteread

import (
	"context"
	"errors"
	"net/http"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/fanoutdb/fanout/internal/cli/client"
)

// A stream of chunks has no last frame, and a proxy may end it cleanly when the server dies. So a request has a second
// query, its trailer, for a sample that the server is known to have. Queries are answered in order, so a stream that
// has the trailer's frame has all of the first query's.

var errCut = errors.New("the reply is cut short between two series, as when a server fails behind a proxy")

// Read returns the series that match, from start until before end. They may have samples
// outside that time, and one series may come in several pieces.
func (s *Server) Read(ctx context.Context, selector Selector, start, end int64) (all []storage.Series, _ error) {
	defer func() { s.noteAdded(selector, all) }()
	query, trailer := queryOf(selector, start, end), s.trailer.Load()
	first, err := s.ask(ctx, query, trailer)
	if err != nil || first.whole {
		return first.series, err
	}
	// There was no trailer yet, or its sample is gone, or the stream was cut.
	if trailer, err = s.firstAnswered(ctx, trailerFrom(first.series), trailer); err != nil {
		return nil, err
	}
	s.trailer.Store(trailer)
	second, err := s.ask(ctx, query, trailer)
	switch {
	case err != nil:
		return nil, err
	case second.whole, trailer == nil && endAlike(first.series, second.series): // Without a trailer, two replies must agree.
		return second.series, nil
	}
	return nil, errCut
}

// trailerFrom returns a query for one sample of some series, or nil.
func trailerFrom(all []storage.Series) *prompb.Query {
	for _, series := range all {
		if it := series.Iterator(nil); it.Next() != chunkenc.ValNone {
			var selector Selector
			series.Labels().Range(func(l labels.Label) {
				selector = append(selector, labels.MustNewMatcher(labels.MatchEqual, l.Name, l.Value))
			})
			return queryOf(selector, it.AtT(), it.AtT()+1)
		}
	}
	return nil
}

// firstAnswered returns the first of some trailers that the server answers, or nil, as when it takes only one query at a time.
func (s *Server) firstAnswered(ctx context.Context, trailers ...*prompb.Query) (*prompb.Query, error) {
	for _, trailer := range trailers {
		if trailer == nil {
			continue
		}
		probe, err := s.ask(ctx, queryOf(nothing, trailer.StartTimestampMs, trailer.EndTimestampMs+1), trailer)
		if status, ok := errors.AsType[*client.StatusError](err); ok && (status.Code == http.StatusBadRequest || status.Code == http.StatusNotImplemented) {
			continue
		}
		if err != nil || probe.whole {
			return trailer, err
		}
	}
	return nil, nil
}

func endAlike(a, b []storage.Series) bool {
	return len(a) == len(b) && (len(a) == 0 || labels.Equal(a[len(a)-1].Labels(), b[len(b)-1].Labels()))
}
