package pairs

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// A series' family is all that its senders may have in its place. The merge, look-ups, limits and deletion all go by this file.
//
//   - Its copies, and the same labels without a sender.
//   - Its rivals: the copies whose le is another spelling of the same number. le is not hashed, so they are in its shard.
//   - Its Counterpart, which is in another shard, and so has stand-ins in this one.

func number(value string) (n float64, ok bool) {
	if value == "" || strings.ContainsAny(value, "xX_") {
		return 0, false
	}
	n, err := strconv.ParseFloat(value, 64)
	return n, err == nil && !math.IsNaN(n)
}

// Bound returns what all spellings of a value of le have in common: the one of Prometheus 3.
func Bound(le string) string {
	if n, ok := number(le); ok {
		return labels.FormatOpenMetricsFloat(n)
	}
	return le
}

// UsualSpellings returns a value of le, and the others that common client libraries write for its number.
func UsualSpellings(le string) []string {
	n, ok := number(le)
	if !ok {
		return []string{le}
	}
	plain := strconv.FormatFloat(n, 'f', -1, 64)
	all := []string{le, Bound(le), strconv.FormatFloat(n, 'g', -1, 64), plain}
	if n == math.Trunc(n) && !math.IsInf(n, 0) {
		all = append(all, plain+".0")
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// spellings keeps the matchers of the last few thousand bounds, since each read of a bucket needs one on each shard.
var spellings struct {
	sync.Mutex
	byBound map[float64]*labels.Matcher
}

// Rivals returns matchers of le that take all other spellings of a value, and a few other numbers. It returns nil for what is no number.
func Rivals(le string) []*labels.Matcher {
	const mostKept = 4096
	n, ok := number(le)
	if !ok {
		return nil
	}
	n = math.Abs(n)
	spellings.Lock()
	defer spellings.Unlock()
	if spellings.byBound[n] == nil {
		if spellings.byBound == nil || len(spellings.byBound) == mostKept {
			spellings.byBound = map[float64]*labels.Matcher{}
		}
		// Up to 15 digits, only zeros can be added without changing the number.
		whole, fraction, _ := strings.Cut(strconv.FormatFloat(n, 'f', -1, 64), ".")
		expr := `[+-]?0*` + regexp.QuoteMeta(strings.TrimPrefix(whole, "0")) + `(\.` + fraction + `0*)?|.*[eE].*|.{16,}`
		if math.IsInf(n, 0) {
			expr = `(?i)[+-]?inf(inity)?`
		}
		spellings.byBound[n] = labels.MustNewMatcher(labels.MatchRegexp, model.BucketLabel, expr)
	}
	return []*labels.Matcher{spellings.byBound[n], {Type: labels.MatchNotEqual, Name: model.BucketLabel, Value: le}, {Type: labels.MatchNotEqual, Name: model.BucketLabel}}
}

// OtherSpelling returns "1.0" for "1" and the reverse, and so for each whole number that Prometheus 3 writes
// with ".0" in le and quantile. Prometheus 2 leaves such a value as the exporter wrote it.
func OtherSpelling(value string) (other string, ok bool) {
	bare, dotted := strings.CutSuffix(value, ".0")
	n, err := strconv.ParseFloat(bare, 64)
	if err != nil || n != math.Trunc(n) || math.IsInf(n, 0) || strings.ContainsAny(bare, "e.") || bare != strconv.FormatFloat(n, 'g', -1, 64) {
		return "", false
	}
	if dotted {
		return bare, true
	}
	return bare + ".0", true
}

// Counterpart returns a label by which another sender may have the same series with another value: an alert's other state, or
// the OtherSpelling of a quantile. It takes a function that returns the values of the series' labels. Such labels are hashed,
// so each of the series' samples is also noted in a stand-in with that value.
func Counterpart(label func(name string) string) (name, other string, ok bool) {
	if label(model.MetricNameLabel) == "ALERTS" {
		switch label(alertStateLabel) {
		case "pending":
			return alertStateLabel, "firing", true
		case "firing":
			return alertStateLabel, "pending", true
		}
	}
	if quantile := label(model.QuantileLabel); quantile != "" {
		other, ok = OtherSpelling(quantile)
	}
	return model.QuantileLabel, other, ok
}

const alertStateLabel = "alertstate"

// MayDiffer reports whether Counterpart can return a label's name. A series without such a label has no counterpart.
func MayDiffer(name string) bool { return name == alertStateLabel || name == model.QuantileLabel }

// Varying lists the labels in which the members of a family can differ.
var Varying = [...]string{model.BucketLabel, model.QuantileLabel, alertStateLabel}
