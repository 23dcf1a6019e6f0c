package pairs

import (
	"cmp"
	"slices"
	"strings"
)

// Ledgers that have the same pulses have the same turns. But one shard may lack some, as after a restore, and since the lead
// is never handed back, it could then have another leader for good. A promotion is a pulse that ends that: it gives the senders
// that are alive an order that does not depend on their past. It goes to every shard, as any other pulse does.

// promotionMark is in no sender's own name, where it would be escaped.
const promotionMark = "!"

// Promotion returns the sender whose pulses put s first, if that is alive, and the others in the order of their names.
func (s Sender) Promotion() Sender { return promotionMark + s }

// Promotes is the inverse of Promotion.
func (s Sender) Promotes() (_ Sender, ok bool) {
	name, ok := strings.CutPrefix(string(s), promotionMark)
	return Sender(name), ok
}

func promote(alive []*lane, first Sender) {
	rank := func(l *lane) Sender {
		if l.sender == first {
			return ""
		}
		return l.sender
	}
	slices.SortFunc(alive, func(a, b *lane) int { return cmp.Compare(rank(a), rank(b)) })
}
