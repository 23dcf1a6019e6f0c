package importer

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"

	"github.com/fanoutdb/fanout/internal/cli/blocks"
	"github.com/fanoutdb/fanout/internal/cli/remoteread"
)

// Prometheus's own blocks lack its external labels, which are easily forgotten. So they are imported only if the user
// has said which those are, or the cluster shows that none is missing. For that, a few of their series are compared with the cluster's.
const (
	// Every target has the metric witness, and no two servers have one of its values at one time.
	witness       = "scrape_duration_seconds"
	witnesses     = 16
	witnessWindow = time.Hour
	// mostNamesakes bounds the cluster's series that are listed for one of the source's.
	mostNamesakes = 1000
)

const labelAdvice = "give all of the server's external labels in --label, with its replica label if it has one. If none is missing, give --exact-labels"

var errAnotherSender = errors.New("the cluster has these blocks' series from another sender, and some sample lies between that sender's or is in conflict with a stored sample. " +
	"If the source is that sender's HA replica, give --overlap=fill. Otherwise " + labelAdvice)

var errUnknownServer = errors.New("these blocks record no external labels, and the cluster has none of their scrapes, so it cannot show whose they are: " + labelAdvice)

var isWitness = labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, witness)

// testimony is what the cluster has of the series that were compared.
type testimony struct {
	metrics      []string // all of the cluster's, sorted
	sharesMetric bool     // the blocks have one of those

	scraped bool // they have a witness, and so are a server's, which may have had external labels

	compared int
	known    int // it has them under the labels that the import would give them
	own      int // and with some of the same samples
	foreign  int // or with only other samples for the same time

	// These are external labels under which it has a series that is not its own: with the same samples, and with more labels than the import's.
	sameSamples, moreLabels *labels.Labels
	// sameTarget are those of a sender that scrapes one of the blocks' targets, and that nothing shows to be another server.
	sameTarget *labels.Labels
}

// verdict says why the import must not begin. stated says that the user has given labels.
func (t *testimony) verdict(stated bool) error {
	switch {
	case !t.sharesMetric && t.scraped && !stated:
		return errUnknownServer
	case !t.sharesMetric:
		return nil
	case t.sameSamples != nil:
		return fmt.Errorf("the cluster has this server's scrapes with the external labels %s, so with other labels they would count twice: %s", t.sameSamples, labelAdvice)
	case t.own > 0 && t.foreign == 0:
		return nil
	case t.moreLabels != nil:
		return fmt.Errorf("the cluster has these blocks' series with the external labels %s, which the history would not join: %s", t.moreLabels, labelAdvice)
	case t.sameTarget != nil && t.known == 0:
		return fmt.Errorf("the cluster has this server's targets with the external labels %s, and none with those of --label, so it cannot show that those are right. "+
			"If that is the same server, correct --label, or the history will not join its series. If it is another, give --exact-labels", t.sameTarget)
	case stated || t.compared > 0 && t.known == t.compared && t.foreign == 0:
		return nil
	case t.foreign > 0:
		return errAnotherSender
	}
	return fmt.Errorf("these blocks record no external labels, and the cluster has their metrics from a sender that cannot be shown to be the same: %s", labelAdvice)
}

// checkLiveLabels refuses Prometheus's own blocks if one of its external labels may have been forgotten.
func (s *stream) checkLiveLabels(ctx context.Context) error {
	if s.blocks[0].Thanos.Source != "" || s.ExactLabels {
		return nil
	}
	// An import that was cut short would otherwise take what it has sent for another server's series.
	key := digest(s.id(), s.blocks[0].Folder, s.blocks[0].ID)
	if get(s.state, &s.state.LabelsChecked, key) {
		return nil
	}
	var t testimony
	err := s.retry(ctx, func() (err error) {
		t.metrics, err = s.Stored.Metrics(ctx)
		return err
	})
	if err == nil {
		err = s.compareHistory(ctx, &t)
	}
	if err == nil && !t.sharesMetric && !s.stated() {
		s.Logger.Warn("the series get no external labels, and the cluster cannot show whether that is right: if this server has any, stop now and give --label", "folder", s.blocks[0].Folder)
	}
	set(s.state, &s.state.LabelsChecked, key, err == nil)
	return errors.Join(err, s.state.save())
}

// stated reports whether the user has given labels.
func (r *run) stated() bool { return len(r.Labels) > 0 || r.TenantLabel != "" }

// compareHistory goes by the last hour. If only the series' names speak for the import there, it looks at all the rest too,
// since another server may have the same targets, and the cluster may have only its earlier samples.
func (s *stream) compareHistory(ctx context.Context, t *testimony) error {
	whole := s.whole()
	last := span{max(whole.start, whole.end-witnessWindow.Milliseconds()), whole.end}
	if err := s.testify(ctx, last, t); err != nil {
		return err
	}
	if err := t.verdict(s.stated()); err != nil || !t.sharesMetric || t.own > 0 || s.stated() {
		return err
	}
	defer s.closeBefore(math.MaxInt64)
	for _, d := range (span{whole.start, last.start}).days() {
		var earlier testimony
		if err := s.testify(ctx, d, &earlier); err != nil {
			return err
		}
		if earlier.foreign > 0 {
			return errAnotherSender
		} else if earlier.own > 0 {
			return nil
		}
		s.closeBefore(d.end)
	}
	if t.scraped && s.Overlap != Fill && s.Overlap != Merge {
		return errUnknownServer
	}
	return nil
}

// testify compares the blocks' witnesses in a span with the cluster's series.
func (s *stream) testify(ctx context.Context, within span, t *testimony) error {
	for _, b := range s.overlapping(within) {
		if err := s.compareBlock(ctx, b, within, t); err != nil {
			return fmt.Errorf("compare %s with what the cluster already has: %w", b.Folder, err)
		}
	}
	if s.Overlap == Fill || s.Overlap == Merge { // The user expects another sender in the same series.
		t.foreign = 0
	}
	if s.Overlap == Merge && len(s.Labels) > 0 {
		t.sameSamples = nil
	}
	return nil
}

func (s *stream) querier(ctx context.Context, b *blocks.Block, within span) (storage.Querier, error) {
	o, err := s.opened(ctx, b)
	if err != nil {
		return nil, err
	}
	return tsdb.NewBlockQuerier(o, within.start, within.end-1)
}

func (s *stream) compareBlock(ctx context.Context, b *blocks.Block, within span, t *testimony) error {
	q, err := s.querier(ctx, b, within)
	if err != nil {
		return err
	}
	defer q.Close()
	names, _, err := q.LabelValues(ctx, model.MetricNameLabel, nil)
	if err != nil {
		return err
	}
	for _, name := range names {
		_, shared := slices.BinarySearch(t.metrics, name)
		t.sharesMetric = t.sharesMetric || shared
	}
	chosen, err := spread(q.Select(ctx, false, nil, isWitness))
	t.scraped = t.scraped || len(chosen) > 0
	if len(t.metrics) == 0 {
		return err
	}
	if err == nil && len(chosen) == 0 { // as in the blocks that promtool makes
		chosen, err = spread(q.Select(ctx, false, nil, labels.MustNewMatcher(labels.MatchNotEqual, model.MetricNameLabel, "")))
	}
	for i := 0; i < len(chosen) && err == nil; i++ {
		err = s.compareSeries(ctx, s.newPiece(chosen[i], s.external, origin{}), within, t)
	}
	return err
}

// spread picks the witnesses of a set by their hashes, so that they are not all of its first job.
func spread(set storage.SeriesSet) ([]storage.Series, error) {
	chosen := make([]storage.Series, 0, witnesses+1)
	var hashes []uint64
	for set.Next() {
		series := set.At()
		hash := series.Labels().Hash()
		if i, _ := slices.BinarySearch(hashes, hash); i < witnesses {
			n := min(len(chosen)+1, witnesses)
			chosen, hashes = slices.Insert(chosen, i, series)[:n], slices.Insert(hashes, i, hash)[:n]
		}
	}
	return chosen, set.Err()
}

func (r *run) compareSeries(ctx context.Context, own piece, within span, t *testimony) error {
	var selector remoteread.Selector
	own.Labels().Range(func(l labels.Label) {
		selector = append(selector, labels.MustNewMatcher(labels.MatchEqual, l.Name, own.name.Get(l.Name)))
	})
	namesakes, err := r.namesakes(ctx, selector)
	if err != nil {
		return err
	}
	same, other, err := r.sortBySender(ctx, own, part{span: within, selector: selector})
	if err != nil {
		return err
	}
	isOwn := func(name labels.Labels) bool { return labels.Equal(name, own.name) }
	t.compared++
	if slices.ContainsFunc(namesakes, isOwn) {
		t.known++
	}
	switch {
	case slices.ContainsFunc(same, isOwn):
		t.own++
		return nil
	case len(same) > 0 && own.name.Get(model.MetricNameLabel) == witness:
		t.sameSamples = externalOf(same[0], own)
	case slices.ContainsFunc(other, isOwn):
		t.foreign++
	}
	for _, name := range namesakes {
		if hasMore(name, own.name) {
			t.moreLabels = externalOf(name, own)
		}
		isAnother := own.origin == origin{} && // An HA twin has other samples too.
			slices.ContainsFunc(other, func(o labels.Labels) bool { return labels.Equal(o, name) })
		if !isAnother && len(same) == 0 && len(r.Labels) > 0 && own.name.Get(model.MetricNameLabel) == witness && !externalOf(name, own).IsEmpty() {
			t.sameTarget = externalOf(name, own)
		}
	}
	return nil
}

// namesakes lists some of the cluster's series.
func (r *run) namesakes(ctx context.Context, selector remoteread.Selector) (found []labels.Labels, _ error) {
	err := r.retry(ctx, func() (err error) {
		found, err = r.Stored.Series(ctx, selector, mostNamesakes)
		return err
	})
	return found, err
}

// hasMore reports whether a series has all the labels of another, and more.
func hasMore(name, other labels.Labels) bool {
	more := name.Len() > other.Len()
	other.Range(func(l labels.Label) { more = more && name.Get(l.Name) == l.Value })
	return more
}

// externalOf returns the labels that a series of the cluster has beyond those of the source's.
func externalOf(name labels.Labels, own piece) *labels.Labels {
	external := labels.NewBuilder(name)
	own.Labels().Range(func(l labels.Label) { external.Del(l.Name) })
	return new(external.Labels())
}

// sortBySender names the cluster's series in a part that share samples with own, and those that have another sender's for its time.
func (r *run) sortBySender(ctx context.Context, own piece, p part) (same, other []labels.Labels, _ error) {
	stored, err := r.read(ctx, r.Stored, p, labels.EmptyLabels())
	if err != nil {
		return nil, nil, err
	}
	for _, live := range stored {
		var w writer
		offered, ownErr := w.decode([]piece{own}, false)
		has, liveErr := w.decode([]piece{{Series: live}}, true)
		if err := errors.Join(ownErr, liveErr); err != nil {
			return nil, nil, err
		}
		offered, has = slices.DeleteFunc(offered, sample.stale), r.withoutEnds(live.Labels(), has)
		lacking, conflicting := compare(offered, has)
		switch _, alternate := takeTurns(offered, has); {
		case len(conflicting) == 0 && len(lacking) < len(offered):
			same = append(same, live.Labels())
		case len(conflicting) > 0 && !r.SkipRefused || alternate:
			other = append(other, live.Labels())
		}
	}
	return same, other, nil
}
