// Package client calls a query node's HTTP API for the command line.
//
// Every failure comes back as one line that a person can act on, with the
// server's own words where there are any. Only the reply that a query node gives
// counts as success, and not whatever a proxy or a login page puts in its place.
package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strings"
)

// A Client talks to one query node.
type Client struct {
	URL    *url.URL // its user and password, if any, go as basic auth
	HTTP   *http.Client
	Header http.Header // added to every request
	// Errors name the flags that gave URL and HTTP, which are --url and --http.config.file unless these say otherwise.
	URLFlag, ConfigFlag string
}

// A StatusError is a response other than 2xx.
type StatusError struct {
	Code    int
	Message string
	Header  http.Header
}

func (e *StatusError) Error() string { return fmt.Sprintf("%s (HTTP %d)", e.Message, e.Code) }

// Get decodes the data of /api/v1/path, and returns its warnings and infos.
func (c *Client) Get(ctx context.Context, path string, params url.Values, data any) (notes []string, err error) {
	return c.call(ctx, http.MethodGet, path, params, nil, data)
}

// Patch changes /api/v1/path, and decodes its new data.
func (c *Client) Patch(ctx context.Context, path string, params url.Values, data any) error {
	_, err := c.call(ctx, http.MethodPatch, path, params, nil, data)
	return err
}

// Post acts on /api/v1/path, and decodes the data of the reply.
func (c *Client) Post(ctx context.Context, path string, data any) error {
	return c.Send(ctx, path, nil, data)
}

// Send is Post with a body of compressed protobuf.
func (c *Client) Send(ctx context.Context, path string, body []byte, data any) error {
	_, err := c.call(ctx, http.MethodPost, path, nil, body, data)
	return err
}

// Fetch is Post for a reply of plain bytes.
func (c *Client) Fetch(ctx context.Context, path string, params url.Values) ([]byte, error) {
	resp, b, err := c.do(ctx, http.MethodPost, path, params, nil)
	if err == nil && resp.Header.Get("Content-Type") != "application/octet-stream" {
		return nil, c.Misdirected(fmt.Errorf("its reply is of type %q", resp.Header.Get("Content-Type")))
	}
	return b, err
}

func (c *Client) call(ctx context.Context, method, path string, params url.Values, body []byte, data any) (notes []string, err error) {
	_, b, err := c.do(ctx, method, path, params, body)
	if err != nil {
		return nil, err
	}
	reply := struct {
		Status          string
		Data            any
		Warnings, Infos []string
	}{Data: data}
	if err := json.Unmarshal(b, &reply); err != nil {
		return nil, c.Misdirected(err)
	}
	if reply.Status != "success" {
		return nil, c.Misdirected(fmt.Errorf("its reply has the status %q", reply.Status))
	}
	return append(reply.Warnings, reply.Infos...), nil
}

// ErrNotAQueryNode is a reply that cannot have come from one. Asking again does not help.
var ErrNotAQueryNode = errors.New("does not answer as a query node does")

// Misdirected returns ErrNotAQueryNode, with its cause.
func (c *Client) Misdirected(why error) error {
	return fmt.Errorf("%s %w (%w): check %s", c.shownURL(), ErrNotAQueryNode, why, cmp.Or(c.URLFlag, "--url"))
}

// Delete deletes /api/v1/path.
func (c *Client) Delete(ctx context.Context, path string) error {
	return c.act(ctx, http.MethodDelete, path, nil)
}

// Backfill sends a compressed remote write 1.0 request.
func (c *Client) Backfill(ctx context.Context, body []byte) error {
	return c.act(ctx, http.MethodPost, "backfill", body)
}

// act makes a request whose success is a 204.
func (c *Client) act(ctx context.Context, method, path string, body []byte) error {
	resp, _, err := c.do(ctx, method, path, nil, body)
	if err == nil && resp.StatusCode != http.StatusNoContent {
		return c.Misdirected(fmt.Errorf("it says %s, and not 204", resp.Status))
	}
	return err
}

// shownURL leaves out the password, and the query, where some servers take one.
func (c *Client) shownURL() string {
	shown, _, _ := strings.Cut(c.URL.Redacted(), "?")
	return shown
}

// Endpoint returns the URL of /api/v1/path.
func (c *Client) Endpoint(path string, params url.Values) *url.URL {
	u := c.URL.JoinPath("api/v1", path)
	u.RawQuery = params.Encode()
	return u
}

func (c *Client) do(ctx context.Context, method, path string, params url.Values, body []byte) (*http.Response, []byte, error) {
	resp, err := c.Open(ctx, method, c.Endpoint(path, params), body)
	if err != nil {
		return nil, nil, err
	}
	defer resp.Body.Close()
	b, err := io.ReadAll(resp.Body)
	return resp, b, err
}

// Open makes a request, whose body is compressed protobuf if it has one. It returns a 2xx, which the caller must close.
func (c *Client) Open(ctx context.Context, method string, u *url.URL, body []byte) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, method, u.String(), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	maps.Copy(req.Header, c.Header.Clone())
	req.Host = c.Header.Get("Host")
	if body != nil {
		req.Header.Set("Content-Type", "application/x-protobuf")
		req.Header.Set("Content-Encoding", "snappy")
	}
	sender := *c.HTTP
	if method != http.MethodGet { // Most redirects turn a request into a GET, which changes nothing and succeeds.
		sender.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	}
	resp, err := sender.Do(req)
	if err != nil {
		return nil, fmt.Errorf("no answer from %s (%w): check %s", c.shownURL(), errors.Unwrap(err), cmp.Or(c.URLFlag, "--url"))
	}
	if resp.StatusCode/100 == 2 {
		return resp, nil
	}
	defer resp.Body.Close()
	if resp.StatusCode/100 == 3 {
		return nil, c.Misdirected(fmt.Errorf("it redirects to %q", resp.Header.Get("Location")))
	}
	b, err := io.ReadAll(io.LimitReader(resp.Body, 1<<20))
	if err != nil {
		return nil, err
	}
	var reply struct{ Error string }
	if json.Unmarshal(b, &reply) != nil || reply.Error == "" {
		reply.Error = strings.TrimSpace(string(b[:min(len(b), 2000)]))
	}
	if resp.StatusCode == http.StatusUnauthorized && !strings.Contains(reply.Error, "--tenant") {
		reply.Error += ": give credentials with " + cmp.Or(c.ConfigFlag, "--http.config.file")
	}
	return nil, &StatusError{Code: resp.StatusCode, Message: reply.Error, Header: resp.Header}
}
