package harness

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
)

// A Client talks to one node's HTTP API.
type Client struct {
	t      testing.TB
	URL    string
	HTTP   *http.Client
	header http.Header
	params []string
}

// NewClient returns a client of the node at a base URL.
func NewClient(t testing.TB, base string) Client {
	return Client{t: t, URL: base, HTTP: &http.Client{Timeout: Patience}, header: http.Header{}}
}

// With returns a client that adds a header to every request.
func (c Client) With(name, value string) Client {
	c.header = c.header.Clone()
	c.header.Set(name, value)
	return c
}

// WithParam returns a client that adds a parameter to every Get and Post.
func (c Client) WithParam(name, value string) Client {
	c.params = append(slices.Clip(c.params), name, value)
	return c
}

// Strong returns a client whose reads see every write that has been acknowledged.
func (c Client) Strong() Client { return c.With("X-Read-Consistency", "strong") }

// Uncached returns a client whose reads pass by every cache.
func (c Client) Uncached() Client { return c.With("Cache-Control", "no-store") }

// A Response is a whole reply. If there was none, Code is 0 and Body says why.
type Response struct {
	t      testing.TB
	Code   int
	Header http.Header
	Body   string
}

// Do sends a request. It never fails the test, so any goroutine may call it.
func (c Client) Do(method, path string, body []byte) Response {
	req, err := http.NewRequest(method, c.URL+path, bytes.NewReader(body))
	if err != nil {
		return Response{t: c.t, Body: err.Error()}
	}
	req.Header = c.header.Clone()
	resp, err := c.HTTP.Do(req)
	if err != nil {
		return Response{t: c.t, Body: err.Error()}
	}
	defer resp.Body.Close()
	b, err := io.ReadAll(resp.Body)
	if err != nil {
		return Response{t: c.t, Body: err.Error()}
	}
	return Response{t: c.t, Code: resp.StatusCode, Header: resp.Header, Body: string(b)}
}

// Get fetches a path, with parameters given as name, value, name, value.
func (c Client) Get(path string, params ...string) Response {
	return c.Do(http.MethodGet, path+"?"+form(slices.Concat(params, c.params)), nil)
}

// Post is Get with the parameters in the body.
func (c Client) Post(path string, params ...string) Response {
	return c.With("Content-Type", "application/x-www-form-urlencoded").Do(http.MethodPost, path, []byte(form(slices.Concat(params, c.params))))
}

func form(params []string) string {
	values := url.Values{}
	for i := 0; i < len(params); i += 2 {
		values.Add(params[i], params[i+1])
	}
	return values.Encode()
}

// Seconds formats a time for the API.
func Seconds(t time.Time) string { return strconv.FormatFloat(float64(t.UnixMilli())/1000, 'f', 3, 64) }

// Query runs an instant query, with stats.
func (c Client) Query(text string, at time.Time) Response {
	return c.Post("/api/v1/query", "query", text, "time", Seconds(at), "stats", "all")
}

// QueryRange runs a range query, with stats.
func (c Client) QueryRange(text string, start, end time.Time, step time.Duration) Response {
	return c.Post("/api/v1/query_range", "query", text, "start", Seconds(start), "end", Seconds(end), "step", fmt.Sprint(step.Seconds()), "stats", "all")
}

// Series makes a series of n samples, the first at start, from a name and pairs of labels.
func Series(start time.Time, interval time.Duration, n int, value func(i int) float64, name string, pairs ...string) prompb.TimeSeries {
	s := prompb.TimeSeries{Labels: prompb.FromLabels(labels.FromStrings(append([]string{"__name__", name}, pairs...)...), nil)}
	for i := range n {
		s.Samples = append(s.Samples, prompb.Sample{Timestamp: start.Add(time.Duration(i) * interval).UnixMilli(), Value: value(i)})
	}
	return s
}

// Sample makes a series of one sample.
func Sample(at time.Time, value float64, name string, pairs ...string) prompb.TimeSeries {
	return Series(at, 0, 1, func(int) float64 { return value }, name, pairs...)
}

// Write sends series by remote write 1.0.
func (c Client) Write(series ...prompb.TimeSeries) Response { return c.send("/api/v1/write", series) }

// Backfill sends series of any age.
func (c Client) Backfill(series ...prompb.TimeSeries) Response {
	return c.send("/api/v1/backfill", series)
}

func (c Client) send(path string, series []prompb.TimeSeries) Response {
	b, err := (&prompb.WriteRequest{Timeseries: series}).Marshal()
	if err != nil {
		return Response{t: c.t, Body: err.Error()}
	}
	return c.With("Content-Type", "application/x-protobuf").With("Content-Encoding", "snappy").Do(http.MethodPost, path, snappy.Encode(nil, b))
}

// Err is nil for a 2xx.
func (r Response) Err() error {
	if r.Code/100 == 2 {
		return nil
	}
	return fmt.Errorf("status %d: %s", r.Code, strings.TrimSpace(r.Body))
}

// OK fails the test unless the response is a 2xx.
func (r Response) OK() Response {
	r.t.Helper()
	require.NoError(r.t, r.Err())
	return r
}

// Data decodes the data of a successful response.
func (r Response) Data(into any) {
	r.t.Helper()
	require.NoError(r.t, json.Unmarshal([]byte(r.OK().Body), &struct{ Data any }{into}), r.Body)
}

// Result is the JSON of a successful query's data.result.
func (r Response) Result() string {
	r.t.Helper()
	var data struct{ Result json.RawMessage }
	r.Data(&data)
	return string(data.Result)
}

// Vector is the result of a successful instant query.
func (r Response) Vector() (v model.Vector) {
	r.t.Helper()
	require.NoError(r.t, json.Unmarshal([]byte(r.Result()), &v))
	return v
}

// Matrix is the result of a successful range query.
func (r Response) Matrix() (m model.Matrix) {
	r.t.Helper()
	require.NoError(r.t, json.Unmarshal([]byte(r.Result()), &m))
	return m
}

// Stats is data.stats.fanout.
type Stats struct{ Shards, Fragments, Hedges, Series, NetworkBytes, CachedSteps int }

// Stats says what a successful query cost.
func (r Response) Stats() Stats {
	r.t.Helper()
	var data struct{ Stats struct{ Fanout Stats } }
	r.Data(&data)
	return data.Stats.Fanout
}
