package ha

// The methods that a store serves. Their requests are a shard's id and then a message, and only that shard's leader answers.
const (
	MethodRule  = "rule"  // takes a Request, and gives a Reply
	MethodProbe = "probe" // takes a Probe, and gives a Reply
	MethodSweep = "sweep" // takes Orders, and gives an empty Reply once their markers are committed
)
