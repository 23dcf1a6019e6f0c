package dataset

// Kinds names the fleet in which each job has one kind of data and nothing else,
// so that a query can be timed on that kind alone.
const Kinds = "kinds"

const kindsHistory = 4 * 24 * hour

func kindsJobs() []Job {
	const replacedDaily = 100
	requests := Requests.names()
	buckets, sums := Durations.names()[:1], Durations.names()[1]
	return []Job{
		{Name: "floats", Targets: 1000, timing: onTime, metrics: []string{sums, CPU.names()[0], Memory.names()[0], PodInfo.names()[0]}},
		{Name: "native", Targets: 200, timing: onTime, metrics: RPCs.names()},
		{Name: "classic", Targets: 100, timing: onTime, metrics: buckets},
		{Name: "wide", Targets: 100, timing: onTime, metrics: append(Shipments.names()[:1:1], Apps.names()...)},
		{Name: "regular", Targets: 50, timing: onTime, metrics: []string{requests[0], PodInfo.names()[0], Up.names()[0]}},
		{Name: "jittered", Targets: 25, timing: jittered, metrics: requests},
		{Name: "churned", Targets: 25, timing: onTime, metrics: requests, replacedPer100Days: replacedDaily},
		{Name: "pushed", Targets: 25, timing: pushed, metrics: requests},
	}
}
