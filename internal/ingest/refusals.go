package ingest

import (
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

const (
	// For these reasons a sample never reaches its shard's log.
	overTenantLimit, invalid = write.Reasons, write.Reasons + 1
	// namedPerReason keeps a reply short when a whole batch is refused.
	namedPerReason = 5
)

// reasonNames are the values of the metric's reason label.
var reasonNames = func() [invalid + 1]string {
	names := [...]string{write.Sealed: "sealed", write.TooNew: "too_new", write.Conflict: "conflict", write.Expired: "expired", write.Deleted: "deleted", write.Standby: "other_sender", write.HALimit: "series_limit", overTenantLimit: "series_limit", write.Merged: "invalid", invalid: "invalid"}
	for reason := range write.Reasons {
		if _, _, ok := reason.Limit(); ok {
			names[reason] = "series_limit"
		}
	}
	return names
}()

// refusals counts the samples of a request that were not stored, and names the first few.
type refusals struct {
	counts [invalid + 1]int
	named  []string
}

func (r *refusals) refuse(reason write.Reason, describe func() string) {
	if r.counts[reason]++; r.counts[reason] <= namedPerReason {
		r.named = append(r.named, describe())
	}
}

func (r *refusals) err() error {
	total := 0
	for _, n := range r.counts {
		total += n
	}
	if total == 0 {
		return nil
	}
	text := fmt.Sprintf("refused %d of the request's samples, and kept the others: %s", total, strings.Join(r.named, "\n"))
	if more := total - len(r.named); more > 0 {
		text += fmt.Sprintf("\nand %d more", more)
	}
	return refusedSamples(text)
}

// refusedSamples is the error of a request of which each sample has been stored, or has a reason not to be.
type refusedSamples string

func (r refusedSamples) Error() string { return string(r) }

// tally adds a finished part's refusals to its request's, and returns how many
// of its floats and histograms are stored.
func (p *part) tally() (floats, histograms int) {
	floats, histograms = p.records-p.histograms-p.standIns, p.histograms
	if len(p.receipt.Refusals) == 0 {
		return floats, histograms
	}
	r, rest := p.request, p.receipt.Refusals
	for n, s := range p.samples() {
		if len(rest) == 0 || rest[0].Record != n {
			continue
		}
		switch {
		case r.series[s.series].standIn:
		case s.histogram == span{}:
			floats--
		default:
			histograms--
		}
		r.leaveOut(s, rest[0].Reason, p)
		rest = rest[1:]
	}
	return floats, histograms
}

// leaveOut notes a sample that is not stored. Its part is empty if it was never sent to a shard.
func (r *request) leaveOut(s *sample, reason write.Reason, p *part) {
	if r.series[s.series].standIn { // Its sender knows nothing of it.
		return
	}
	if n := r.series[s.series].sender; n != 0 {
		r.senders[n-1].leftOut++
	}
	reason, yielded := r.yields(s, reason)
	r.exemplars.noteLeftOut(r.sentAs(&r.series[s.series]), reason)
	switch {
	case yielded:
	case reason == write.HolderLags:
		r.resend = errHolderLags
	case reason == write.Conflict && r.ruler:
		r.conflict = true
	case reason == write.Deleted && r.ruler: // An evaluation has been made again, and what it had stored stays deleted.
	default:
		r.noteRefused(s)
		r.refuse(reason, func() string { return r.describe(s, p.explain(reason, r.at(r.series[s.series].key))) })
	}
}

func (r *request) describe(s *sample, problem string) string {
	return fmt.Sprintf("sample %s at %s %s", decode.Quote(r.asSent(&r.series[s.series])), instant(s.t), problem)
}

var tooNew = fmt.Sprintf("is too far in the future, over %.0f minutes ahead of the clock: check the sender's clock", write.MaxAhead.Minutes())

func (p *part) explain(reason write.Reason, key []byte) string {
	switch reason {
	case write.Sealed:
		return fmt.Sprintf("is too old, at or before the seal at %s: send it to /api/v1/backfill, or raise --late-window", instant(p.receipt.Seal))
	case write.TooNew:
		return tooNew
	case write.Conflict:
		return "is in conflict with a stored sample, which has another value and stays: check for two senders with the same labels, or an HA pair with no replica label"
	case write.Deleted:
		return "is no newer than the last sample of a deleted series, so it may be a late copy of that: if it is meant, send it to /api/v1/backfill"
	case write.Merged:
		return "has the labels of another series once the tenant's relabelling is done, which would merge the two: drop the whole series, or keep a label that tells them apart"
	case write.Standby:
		return "is from an HA group, and its target has another sender's samples at that time, which stay: leave that time out, or pass --skip-refused to `fanout import`"
	case write.HALimit:
		return "is from a new sender of an HA group that has too many, or for which the stores lack the memory: give each sender a replica label that does not change, name the group by a label that only its senders share, or raise the stores' --memory-limit"
	case overTenantLimit:
		return "would add a series, but " + p.request.overLimit
	case write.Expired:
		return "is too old, outside retention: raise --retention, or that of its tenant or filter, to keep such samples"
	default:
		return p.explainLimit(reason, key)
	}
}

// explainLimit names who has too many series, the limit, and the way out.
func (p *part) explainLimit(reason write.Reason, key []byte) string {
	population, scope, _ := reason.Limit()
	culprit, limits := nameScope(scope, key), p.receipt.Limits
	bound, flag, how := fmt.Sprintf("--max-series=%d", limits.Shard), "--max-series", "with `fanout settings`"
	if population == samples.StoredSeries {
		source := bound + " and --retention allow"
		if p.receipt.Stored.ByMemory {
			source, flag, how = "its stores have memory for", "--memory-limit", "on the stores"
		}
		bound, limits = fmt.Sprintf("the %d that %s", p.receipt.Stored.Series, source), write.SeriesLimits{}
	}
	switch {
	case scope == write.JobScope && limits.Job > 0:
		bound, flag = fmt.Sprintf("--max-series-per-job=%d", limits.Job), "--max-series-per-job"
	case scope == write.MetricScope && limits.Metric > 0:
		bound, flag = fmt.Sprintf("--max-series-per-metric=%d", limits.Metric), "--max-series-per-metric"
	case scope == write.JobMetricScope && limits.Metric > 0:
		bound, flag = fmt.Sprintf("three quarters of --max-series-per-metric=%d", limits.Metric), "--max-series-per-metric"
	case scope == write.JobMetricScope:
		bound = "half of the room that others leave under " + bound
	case scope == write.ShardScope && samples.KeyValue(key, tenant.StoredLabel) != "":
		bound = "seven eighths of the room that other tenants leave under " + bound
	case scope != write.ShardScope:
		bound = "two thirds of the room that others leave under " + bound
	}
	return fmt.Sprintf("would add a series to shard %d, where the %s series of %s are at their limit, %s: drop a label that has many values, or raise %s %s",
		p.Shard, population, culprit, bound, flag, how)
}

// nameScope says whose series a limit counts, given one of them.
func nameScope(scope write.Scope, key []byte) string {
	job := fmt.Sprintf("job %.*q", decode.MaxNamedBytes, samples.KeyValue(key, model.JobLabel))
	if job == `job ""` {
		job = "senders with no job label"
	}
	metric := fmt.Sprintf("metric %.*q", decode.MaxNamedBytes, samples.KeyValue(key, model.MetricNameLabel))
	return [...]string{
		write.JobMetricScope: metric + " from " + job,
		write.JobScope:       job,
		write.MetricScope:    metric,
		write.ShardScope:     "all jobs together",
	}[scope]
}

func instant(t int64) string {
	return fmt.Sprintf("%d (%s)", t, time.UnixMilli(t).UTC().Format(time.RFC3339))
}
