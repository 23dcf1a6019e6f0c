package e2e

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

func TestMimirsCardinalityAPI(t *testing.T) {
	t.Parallel()
	c, now := small(t).Strong(), time.Now().Add(-time.Second)
	c.Write(
		harness.Sample(now, 1, "a", "job", "api", "pod", "1"), harness.Sample(now, 1, "a", "job", "api", "pod", "2"),
		harness.Sample(now, 1, "b", "job", "api", "pod", "1"), harness.Sample(now.Add(-time.Hour), 1, "b", "pod", "3"),
	).OK()
	get := func(path string, params ...string) string {
		return c.Get("/prometheus/api/v1/cardinality/"+path, params...).OK().Body
	}
	require.JSONEq(t, `{"label_values_count_total": 6, "label_names_count": 3, "cardinality": [
		{"label_name": "pod", "label_values_count": 3}, {"label_name": "__name__", "label_values_count": 2}]}`, get("label_names", "limit", "2"))
	require.JSONEq(t, `{"series_count_total": 4, "labels": [
		{"label_name": "pod", "label_values_count": 3, "series_count": 4, "cardinality": [{"label_value": "1", "series_count": 2}]},
		{"label_name": "job", "label_values_count": 1, "series_count": 3, "cardinality": [{"label_value": "api", "series_count": 3}]}]}`,
		get("label_values", "label_names[]", "job", "label_names[]", "pod", "label_names[]", "no.such", "limit", "1"))
	require.JSONEq(t, `{"series_count_total": 3, "labels": [
		{"label_name": "__name__", "label_values_count": 1, "series_count": 1, "cardinality": [{"label_value": "b", "series_count": 1}]}]}`,
		get("label_values", "label_names[]", "__name__", "selector", "b", "count_method", "active"))
	require.JSONEq(t, `{"status": "success", "data": [{"__name__": "b", "job": "api", "pod": "1"}]}`, get("active_series", "selector", "b"))
	for _, path := range []string{"label_values", "active_series", "label_names?selector=a{", "label_names?limit=501", "label_names?count_method=all"} {
		require.Equal(t, http.StatusBadRequest, c.Do(http.MethodGet, "/api/v1/cardinality/"+path, nil).Code, path)
	}
}
