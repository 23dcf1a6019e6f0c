package ha

import "slices"

// This file hands a target back. A holder that is still delivering gives way to its heir, who is preferred or more reliable.

const (
	// A sender's scrape is prompt if the holder is at most promptWithin ahead of it when it arrives.
	// That is half of the least delay at which it would lose a target, so a late sender does not come and go.
	promptWithin = (leastSlack + gap) / 2
	// giveWayFor, and one interval, is how long a holder's scrapes are dropped to let its heir in.
	// If the heir has died, the target is then back within the promised 30 s and two scrapes.
	giveWayFor = 28 * second
)

// heirOf returns the heir of a turn of the scrape's sender, or 0 if there is none that is still expected.
func (s scrape) heirOf(own *Turn) uint64 {
	heir := s.target.member(own.GetHeir())
	if heir == nil || own.Sender != s.member.Sender {
		return 0
	}
	if s.t > min(heir.Heard.Through, max(own.Last, own.Ended))+s.interval+giveWayFor {
		return 0
	}
	return own.Heir
}

// outlasts reports whether a sender's scrapes have all succeeded while the holder's have twice begun to fail, in short order.
// Such a holder would otherwise renew its turn each time before it could be taken over.
func (s scrape) outlasts(holder *Turn) bool {
	failures := s.target.member(holder.Sender).GetFailures()
	return s.health == Health_ALIVE && len(failures) == 2 && failures[0] > max(s.t-4*s.interval, s.member.Alive.PromptFrom+s.interval)
}

// contend makes the sender of a dropped scrape the holder's heir, if it is preferred or outlasts the holder, and has been prompt for three scrapes.
// So after a fault all targets return to one sender.
func (h *hearing) contend(s scrape, isUp bool) {
	holder, run, sender := lastOf(s.target.Live), s.member.run(s.health), s.member.Sender
	if s.health != Health_ALIVE {
		holder = lastOf(s.target.Failed)
	}
	if !holder.rivals(sender) || s.member.Guest || h.areStrangers(sender, holder.Sender) { // Those may lack some of the holder's series.
		return
	}
	if !h.outranks(sender, holder.Sender) && !s.outlasts(holder) && !s.target.member(holder.Sender).GetGuest() {
		return
	}
	if up, _ := s.target.lastUp(s.member); !h.asV2() && s.target.HasUp && s.t > up+s.patience() { // Its series may be another site's.
		return
	}
	within := int64(promptWithin)
	if !isUp { // A series may have a timestamp of its own, from some seconds before its scrape.
		within *= 2
	}
	if s.t == run.Through && holder.Last > s.t+within {
		run.PromptFrom = s.t
	}
	if s.t-run.PromptFrom >= max(s.interval*3/2, leastSlack) && s.t >= holder.From && h.outranks(sender, holder.Heir) {
		holder.Heir = sender
	}
}

// givesWay reports whether a holder's scrape is dropped, to make a gap before its heir's turn.
// That starts only once the turn ends soon after its last scrape, or the gap would be a scrape longer.
func (s scrape) givesWay(own *Turn) bool {
	if own.GetSender() != s.member.Sender || own.Heir == 0 {
		return false
	}
	return own.Through <= own.Last+mostSlack && s.t <= own.Last+s.interval+giveWayFor
}

// blocksReturn reports whether a sender's new run starts just after a holder has given way in vain.
// The gap before a turn that started here would drop the other senders' scrapes for longer than a takeover may last.
func (s scrape) blocksReturn(before *Turn, run *Run) bool {
	if before.GetHeir() == 0 {
		return false
	}
	back := before.Last + 2*s.interval + giveWayFor
	if s.t <= back || s.t > back+gap || run.From <= before.Through+gap || run.From > s.t {
		return false
	}
	return slices.ContainsFunc(s.target.Members, func(m *Member) bool {
		return m != s.member && m.Sender != before.Heir && m.Alive.Through >= before.Last
	})
}
