package api

import (
	"net/http/httptest"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/query"
)

func TestStepAndRangeSeeFractionsOfAMillisecond(t *testing.T) {
	for parameters, want := range map[string]string{
		"query=rate(x[step()*4])&start=0&end=60&step=8.2":                                                 "32.799s",
		"query=rate(x[range()*10])&start=2020-01-01T00:00:00.0001Z&end=2020-01-01T00:01:00.0009Z&step=20": "10m0.008s",
	} {
		c := &call{Request: httptest.NewRequest("GET", "/?"+parameters, nil)}
		require.NoError(t, c.ParseForm())
		p, err := new(query.Node).Plan(rangeRequest(c))
		require.NoError(t, err)
		require.Equal(t, want, p.Root.Expr.(*parser.Call).Args[0].(*parser.MatrixSelector).Range.String())
	}
}
