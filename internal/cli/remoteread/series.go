package remoteread

import (
	"context"
	"net/url"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
)

// IsEmpty reports whether the server has no series at all.
func (s *Server) IsEmpty(ctx context.Context) (bool, error) {
	var names []string
	_, err := s.api.Get(ctx, "labels", url.Values{"limit": {"1"}}, &names)
	return len(names) == 0, err
}

// Series lists at most so many of the series that a selector has, at any time.
func (s *Server) Series(ctx context.Context, selector Selector, limit int) (series []labels.Labels, err error) {
	_, err = s.api.Get(ctx, "series", url.Values{"match[]": {selector.String()}, "limit": {strconv.Itoa(limit)}}, &series)
	return series, err
}
