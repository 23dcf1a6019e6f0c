package seed

import (
	"math"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

const groupLabel = "cluster"

// senders returns those whose samples are seeded.
func (s Seeder) senders() []ledger.Sender {
	if s.Pairs {
		return ledger.Pair
	}
	return []ledger.Sender{{}}
}

func sourceOf(cluster string, sender ledger.Sender) pairs.Source {
	return pairs.SourceOf("", []labels.Label{{Name: groupLabel, Value: cluster}}, []labels.Label{{Name: ledger.ReplicaLabel, Value: sender.Replica}})
}

// copyOf returns the labels that a sender's series has on the stores.
func (s Seeder) copyOf(one dataset.Series, sender ledger.Sender) labels.Labels {
	stored := s.stored(one)
	if sender.Replica == "" {
		return stored
	}
	return labels.NewBuilder(stored).Set(pairs.StoredLabel, sourceOf(stored.Get(groupLabel), sender).Value()).Labels()
}

// groups returns the ledgers of pairs that have been healthy throughout the history, and their turns. Both are nil without Pairs.
func (s Seeder) groups() (map[pairs.Group]*pairs.Ledger, *samples.Turns) {
	if !s.Pairs {
		return nil, nil
	}
	ledgers, turns := map[pairs.Group]*pairs.Ledger{}, &samples.Turns{Groups: map[pairs.Group]pairs.Turns{}, ReplicaLabels: []string{ledger.ReplicaLabel}}
	for target := range s.Fleet.Targets(math.MinInt64, s.end()) {
		for one := range target.Series(dataset.Requests) {
			cluster := one.Labels().Get(groupLabel)
			if leader := sourceOf(cluster, ledger.Pair[0]); ledgers[leader.Group] == nil {
				l := pairs.Healthy(s.Fleet.Start(dataset.Requests), s.Through.Of(one), leader.Sender, sourceOf(cluster, ledger.Pair[1]).Sender)
				ledgers[leader.Group], turns.Groups[leader.Group] = l, l.Turns()
			}
			break
		}
	}
	return ledgers, turns
}
