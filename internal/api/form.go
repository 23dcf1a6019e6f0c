package api

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"mime"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/fanoutdb/fanout/internal/base/failure"
)

// maxForm bounds the body of a request that has no samples, in bytes.
const maxForm = 1 << 20

// A semicolon in a parameter is text. Go's parser refuses one that is not escaped.
const semicolon, escapedSemicolon = ";", "%3B"

func (c *call) mediaType() string {
	media, _, _ := mime.ParseMediaType(c.Header.Get("Content-Type"))
	return media
}

// parseForm fills c.Form from the URL, and from the body if that is a form.
func (c *call) parseForm() error {
	if c.mediaType() == "application/x-www-form-urlencoded" && slices.Contains([]string{http.MethodPost, http.MethodPut, http.MethodPatch}, c.Method) {
		body, err := io.ReadAll(c.Body)
		if err != nil {
			return blameBody(err)
		}
		if n := bytes.Count(body, []byte(semicolon)); n > 0 {
			if err := c.account.Reserve(int64(len(body) + n*len(escapedSemicolon))); err != nil {
				return err
			}
		}
		if c.PostForm, err = url.ParseQuery(strings.ReplaceAll(string(body), semicolon, escapedSemicolon)); err != nil {
			return blameBody(err)
		}
	}
	err := c.ParseForm()
	if err == nil {
		err = c.ParseMultipartForm(maxForm)
	}
	if err != nil && !errors.Is(err, http.ErrNotMultipart) {
		return blameBody(err)
	}
	return checkFilters(c.Form, c.Header)
}

// blameBody words an error from reading or parsing a request's parameters.
func blameBody(err error) error {
	if _, tooLong := errors.AsType[*http.MaxBytesError](err); tooLong {
		return failure.New(failure.BadData, "the request's body is too large, over %d KiB: split it into several requests", maxForm>>10)
	}
	if failure.KindOf(err) == failure.Busy {
		return err
	}
	return failure.New(failure.BadData, "error parsing form values: %w", err)
}

// labelPolicyHeader is how a gateway tells Grafana's Mimir which series a client may see.
const labelPolicyHeader = "X-Prom-Label-Policy"

// checkFilters refuses what other servers take as an order to narrow a read, or to label a write: VictoriaMetrics's
// extra_label and extra_filters, and their like. A proxy uses them to keep teams apart, so ignoring one would leak or mix series.
func checkFilters(params url.Values, header http.Header) error {
	const why = "is not supported, and ignoring it would show or mix series that it should keep apart: " +
		"put the labels into the query (prom-label-proxy does that), or into the sender's external_labels"
	for name, values := range params {
		lower := strings.ToLower(name)
		if (strings.HasPrefix(lower, "extra_") || strings.HasPrefix(lower, "storematch")) && slices.Max(values) != "" {
			return failure.New(failure.BadData, "the parameter %.100q %s", name, why)
		}
	}
	if len(header.Values(labelPolicyHeader)) > 0 {
		return failure.New(failure.BadData, "the header %s %s", labelPolicyHeader, why)
	}
	return nil
}

// takingOnly is for endpoints that change something. It refuses any other parameter in the URL, which
// its author would believe to have had an effect.
func takingOnly(h http.HandlerFunc, names ...string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		for _, name := range slices.Sorted(maps.Keys(r.URL.Query())) {
			if !slices.Contains(names, name) {
				writeFailure(w, failure.New(failure.BadData, "%s has no parameter %.100q, so nothing was done", abridge(r.URL.Path), name))
				return
			}
		}
		h(w, r)
	}
}

// withoutBody is takingOnly for the body.
func withoutBody(h http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		start, _ := io.ReadAll(io.LimitReader(r.Body, 16)) // Some clients cannot send less than {}.
		if text := strings.TrimSpace(string(start)); text != "" && text != "{}" {
			writeFailure(w, failure.New(failure.BadData, "%s takes no body, so nothing was done", abridge(r.URL.Path)))
			return
		}
		h(w, r)
	}
}
