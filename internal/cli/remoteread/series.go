package remoteread

import (
	"context"
	"net/url"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
)

// Metrics returns the names of all the server's metrics, sorted.
func (s *Server) Metrics(ctx context.Context) (names []string, err error) {
	_, err = s.api.Get(ctx, "label/__name__/values", nil, &names)
	slices.Sort(names)
	return names, err
}

// Series lists at most so many of the series that a selector has, at any time.
func (s *Server) Series(ctx context.Context, selector Selector, limit int) (series []labels.Labels, err error) {
	_, err = s.api.Get(ctx, "series", url.Values{"match[]": {selector.String()}, "limit": {strconv.Itoa(limit)}}, &series)
	return series, err
}
