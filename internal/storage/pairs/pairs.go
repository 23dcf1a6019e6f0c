// Package pairs makes the senders of an HA group read as one.
//
// Each sender's samples of a series are stored as a series of their own, a copy. Each second in which a
// sender has any sample is a pulse. A Ledger derives from a group's pulses whose turn it is, and Merge
// derives from those turns and the copies what a query sees. Both are pure, so the order in which samples
// arrive cannot matter. docs/ha-pairs.md states the rule, and pairstest has it in plain form.
//
// Turns are stored, so what a Ledger derives can change only with the cluster's version. Merge runs when a query reads.
package pairs

// RuleVersion must rise with any change to what Merge picks, and plan.EvaluatorVersion with it. Stores keep tables of merged series, and use none of another version.
const RuleVersion = 5

// Times are in milliseconds.
const (
	second = 1000

	// Patience is the least wait for a sender, or for one of its series.
	Patience = 15 * second
	// Spacing is the least time from one sender's sample to another's in a merged series.
	Spacing = 10 * second

	lookback = 300 * second // as in PromQL
	memory   = 900 * second // the longest pause that counts
	delivery = 5 * second   // for how long Prometheus gathers a request
	turnBack = 50 * second  // how far back a change of the lead may be dated
	runBack  = 130 * second // and a run that has lasted

	// catchUp is for how long after one sender's sample another's may be left out, because a counter would fall.
	catchUp = 130 * second

	longestTakeover = 30 * second // beside two scrapes

	// Hindsight is how long before its own time a sample or a pulse can change a merged series.
	Hindsight = turnBack + runBack
	// Foresight is how long after its own time a sample can change a merged series, if the turns stay the same.
	// The exception is the next sample of a slow copy, however late that is: see Past.
	Foresight = 5 * lookback
)
