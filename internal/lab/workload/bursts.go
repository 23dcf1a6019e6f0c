package workload

import (
	"fmt"
	"strings"
	"time"
)

// A Burst is more requests of one class, on top of the mix, for a while.
type Burst struct {
	Class  Class         // Surge, Greedy, Wide or Leaving
	Rate   float64       // a second
	At     time.Duration // after the warm-up
	Length time.Duration
}

// Patience is how long a client of the class Leaving waits for its answer.
const Patience = 2 * time.Second

// burst spaces its requests evenly, so that a low rate is exact too.
func (d *drawer) burst(b Burst) {
	for i := 0; float64(i) < b.Rate*b.Length.Seconds(); i++ {
		due := d.WarmUp + b.At + time.Duration(float64(i)/b.Rate*float64(time.Second))
		switch b.Class {
		case Surge:
			d.add(due, d.visitor(), d.novel(Surge, d.namespace(), Panels))
		case Greedy:
			q := slot{panel: pick(d, Panels[:requestPanels]), weekStep: FlagshipStep}.question(Greedy, "", Week)
			q.Text = strings.ReplaceAll(q.Text, "[5m]", d.novelWindow())
			d.add(due, Asker{"greedy", "greedy"}, q)
		default:
			// It ends with the seeded history, since a run need not write the short families.
			text := "sum by (shipment_id) (rate(shipment_events_total" + d.novelWindow() + "))"
			d.add(due, d.visitor(), &Question{Class: b.Class, Text: text, Span: 10 * time.Minute, Step: 5 * time.Minute, End: d.fleet.Spec().End})
		}
	}
}

func (d *drawer) novelWindow() string {
	return fmt.Sprintf("[%dms]", (FlagshipWindow + d.uniform(10*time.Minute)).Milliseconds())
}
