package importer

import (
	"math"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/assert"
)

// scrapes reads times in seconds. An x marks a stale marker.
func scrapes(text string, stored bool) (samples []sample) {
	for word := range strings.FieldsSeq(text) {
		seconds, stale := strings.CutSuffix(word, "x")
		t, _ := strconv.ParseInt(seconds, 10, 64)
		s := sample{time: t * 1000, stored: stored}
		if stale {
			s.value = math.Float64frombits(value.StaleNaN)
		}
		samples = append(samples, s)
	}
	return samples
}

func TestAStandbyFillsOnlyHoles(t *testing.T) {
	for _, c := range []struct {
		name, first, standby, want string
		stored                     bool
	}{
		{name: "healthy", first: "10 25 40 55x", standby: "3 18 33 48x", want: "10 25 40 55x"},
		{name: "outage", first: "0 15 90 105", standby: "7 22 37 52 67 82 97", want: "0 15 37 52 67 90 105"},
		{name: "first dies", first: "0 15", standby: "7 22 37 52x", want: "0 15 37 52x"},
		{name: "first is new", first: "45 60", standby: "7 22 37 52", want: "7 22 45 60"},
		{name: "only first fails to scrape", first: "0 15x 75", standby: "7 22 37 52 67", want: "0 22 37 52 75"},
		{name: "only standby fails to scrape", first: "0 15 30 45", standby: "7 22x", want: "0 15 30 45"},
		{name: "target is down", first: "0 15x 120 135", standby: "7 22x 82 97 112 127", want: "0 15x 82 97 120 135"},
		{name: "copies of one sender", first: "0 4 90x", standby: "0 3 4 60 90x 91", want: "0 3 4 60 90x 91"},
		{name: "the same sender goes on, with jitter", first: "0 30", standby: "59 90 120", want: "0 30 59 90 120", stored: true},
	} {
		var got []string
		for _, s := range fill(scrapes(c.first, c.stored), scrapes(c.standby, false)) {
			got = append(got, strconv.FormatInt(s.time/1000, 10)+map[bool]string{true: "x"}[s.stale()])
		}
		assert.Equal(t, c.want, strings.Join(got, " "), c.name)
	}
}
