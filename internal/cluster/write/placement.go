package write

// MethodLocate asks a shard's leader a LocateQuestion, from cluster version 4 on.
const MethodLocate = "locate"

// TurnsBack reports whether a record was neither stored nor refused, so that its sender must place its series anew.
func (r Reason) TurnsBack() bool { return r == Elsewhere || r == Crowded || r == Full }
