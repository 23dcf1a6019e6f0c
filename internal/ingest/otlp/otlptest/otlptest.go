// Package otlptest writes OTLP requests for tests.
package otlptest

import (
	"fmt"
	"time"
)

// JSON returns a request in which one resource has some metrics.
func JSON(metrics string) []byte {
	const resource = `{"attributes": [{"key": "service.name", "value": {"stringValue": "shop"}}, {"key": "os", "value": {"stringValue": "plan9"}}]}`
	return fmt.Appendf(nil, `{"resourceMetrics": [{"resource": %s, "scopeMetrics": [{"metrics": [%s]}]}]}`, resource, metrics)
}

// Point returns a data point with the value 1, and one attribute.
func Point(at time.Time, key, value string) string {
	return fmt.Sprintf(`{"timeUnixNano": "%d", "asDouble": 1, "attributes": [{"key": %q, "value": {"stringValue": %q}}]}`, at.UnixNano(), key, value)
}
