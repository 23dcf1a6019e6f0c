package plan

import "strings"

// A functionClass says which series a function must see together.
type functionClass uint8

const (
	unknown      functionClass = iota // left to Prometheus's engine, over raw samples
	noSeries                          // makes a value from scalars, or from nothing
	perSeries                         // each series by itself
	perSample                         // each series by itself, and reads a selector's own timestamps
	perHistogram                      // the buckets of one histogram, which differ only in le
	rewrites                          // as perHistogram, and overwrites the label that its second argument names
	sorts                             // all series, to order them
	absence                           // whether there is any series
	single                            // whether there is exactly one float
	enriches                          // all series, to select others by their labels
)

// classes must have every function that the parser has; a test sees to that.
var classes = classify(map[functionClass]string{
	noSeries: `time pi vector min_of max_of start end step range`,
	perSeries: `
		rate irate increase delta idelta deriv predict_linear changes resets integral double_exponential_smoothing
		avg_over_time sum_over_time count_over_time min_over_time max_over_time first_over_time last_over_time
		present_over_time quantile_over_time mad_over_time stddev_over_time stdvar_over_time
		ts_of_first_over_time ts_of_last_over_time ts_of_min_over_time ts_of_max_over_time
		abs ceil floor round sgn sqrt exp ln log2 log10 clamp clamp_min clamp_max
		deg rad sin cos tan sinh cosh tanh asin acos atan asinh acosh atanh
		minute hour day_of_week day_of_month day_of_year days_in_month month year
		histogram_count histogram_sum histogram_avg histogram_stddev histogram_stdvar`,
	perSample:    `timestamp start_timestamp`,
	perHistogram: `histogram_quantile histogram_fraction`,
	rewrites:     `label_replace label_join histogram_quantiles`,
	sorts:        `sort sort_desc sort_by_label sort_by_label_desc`,
	absence:      `absent absent_over_time`,
	single:       `scalar`,
	enriches:     `info`,
})

func classify(lists map[functionClass]string) map[string]functionClass {
	byName := map[string]functionClass{}
	for c, names := range lists {
		for name := range strings.FieldsSeq(names) {
			byName[name] = c
		}
	}
	return byName
}
