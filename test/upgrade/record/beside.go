package main

import (
	"net/url"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"

	"github.com/fanoutdb/fanout/test/upgrade/fixture"
)

const groups = "/prometheus/config/v1/rules"

// storeBesideSamples leaves what a cluster keeps beside its samples: metadata, an exemplar, a rule group and a deletion.
func (r *recorder) storeBesideSamples(generation string) {
	now, name := time.Now().UnixMilli(), "traced_"+generation
	request := prompb.WriteRequest{
		Metadata: []prompb.MetricMetadata{{MetricFamilyName: name, Type: prompb.MetricMetadata_GAUGE, Help: "Has an exemplar."}},
		Timeseries: []prompb.TimeSeries{{
			Labels:    []prompb.Label{{Name: "__name__", Value: name}},
			Samples:   []prompb.Sample{{Timestamp: now, Value: 1}},
			Exemplars: []prompb.Exemplar{{Labels: []prompb.Label{{Name: "trace_id", Value: generation}}, Timestamp: now, Value: 1}},
		}},
	}
	r.write(snappy.Encode(nil, must(request.Marshal())))
	check(must(r.client.Send(ctx, groups+"/"+generation, nil, []byte(`{name: loaded, rules: [{record: "`+name+`:sum", expr: "sum(`+name+`)"}]}`))).Err())
	check(must(r.client.Post(ctx, "/api/v1/admin/tsdb/delete_series", url.Values{"match[]": {`{instance="` + generation + `-7"}`}})).Err())
}

// replies returns what the cluster says of those, by path. A backup has only the rule groups.
func (r *recorder) replies(of string) map[string]string {
	replies := map[string]string{groups: ""}
	if of != fixture.Backup {
		replies["/api/v1/metadata"] = ""
		replies["/api/v1/query_exemplars?"+url.Values{"query": {`{__name__=~"traced_.+"}`}}.Encode()] = ""
	}
	for path := range replies {
		replies[path] = must(fixture.Get(ctx, r.client, path))
	}
	return replies
}
