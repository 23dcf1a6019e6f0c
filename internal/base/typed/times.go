package typed

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/prometheus/common/model"
)

// Duration reads a duration that is at least least, in Prometheus's form or in Go's.
func Duration(text string, least time.Duration) (time.Duration, error) {
	trimmed := strings.TrimSpace(text)
	d, err := time.ParseDuration(trimmed)
	if m, promErr := model.ParseDuration(trimmed); promErr == nil {
		d, err = time.Duration(m), nil
	}
	if err == nil && d >= least {
		return d, nil
	}
	cause := ""
	if err != nil {
		cause = ": each number needs one of the units ms, s, m, h, d, w and y, and those from d up take no fraction"
	}
	return 0, fmt.Errorf("%q is not a duration of %s or more, such as 90s, 2h or 30d%s", text, model.Duration(least), cause)
}

// unixSeconds covers 1973 to 2286. A shorter number is more likely a year or a date, and a longer one milliseconds.
var unixSeconds = regexp.MustCompile(`^[0-9]{9,10}(\.[0-9]+)?$`)

// Time reads a time in RFC 3339 or in Unix seconds, as the API does, or a date, which starts at midnight in UTC.
func Time(text string) (time.Time, error) {
	trimmed := strings.TrimSpace(text)
	if seconds := new(model.Time); unixSeconds.MatchString(trimmed) && seconds.UnmarshalJSON([]byte(trimmed)) == nil {
		return seconds.Time().UTC(), nil
	}
	trimmed = strings.Replace(strings.ToUpper(trimmed), " ", "T", 1) // RFC 3339 allows both, and Go does not.
	if t, err := time.Parse(time.DateOnly, trimmed); err == nil {
		return t, nil
	}
	for _, clock := range []string{"2006-01-02T15:04:05", "2006-01-02T15:04"} {
		for _, zone := range []string{"Z07:00", "Z0700", " Z07:00", " Z0700", " UTC"} {
			if t, err := time.Parse(clock+zone, trimmed); err == nil {
				return t, nil
			}
		}
		if _, err := time.Parse(clock, trimmed); err == nil {
			return time.Time{}, fmt.Errorf("%q has no time zone: add Z for UTC, or an offset such as +01:00", text)
		}
	}
	return time.Time{}, fmt.Errorf("%q is not a time such as 2026-01-31T12:00:00Z, 2026-01-31 (UTC) or 1769860800 (Unix seconds)", text)
}
