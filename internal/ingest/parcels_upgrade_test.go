package ingest

import (
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/test/known"
)

// This file deletes by a label of a target that began under cluster version 2.

const (
	secretUp, secretX, honoredX = nodeUp + " pod=secret", nodeX + " pod=secret", nodeX + " pod=honored"
	otherUp                     = "up job=other instance=2" // In one request with those, it shows that the pod is no external label.
)

// forgetsSecret deletes by the pod, and reports whether the book has lost that label.
func (f fleet) forgetsSecret() bool {
	f.commit(&ha.Request{Erased: f.book.Deleted([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "pod", "secret")}, &ha.Span{Through: f.now()})})
	f.stored()
	return !strings.Contains(f.book.State().String(), "secret")
}

// upgradedPair has a pair send some series for a minute under cluster version 2, and for some seconds more under version 3.
func upgradedPair(t *testing.T, more int64, series ...string) fleet {
	f := newFleetOfV2(t)
	f.lateWindow = 5 * minute
	for at := int64(0); at < 60+more; at += 15 {
		if at == 60 {
			f.version = version.V3
		}
		for _, one := range series {
			f.write("a", at, 1, one, otherUp)
			f.write("b", at+7, 2, one, otherUp)
		}
	}
	return f
}

func TestADeletionForgetsAnOlderTargetOnceTheUpgradeIsSealed(t *testing.T) {
	t.Run("all deleted", func(t *testing.T) { require.True(t, upgradedPair(t, 1000, secretUp, secretX).forgetsSecret()) })
	t.Run("one stays", func(t *testing.T) { require.False(t, upgradedPair(t, 1000, secretUp, honoredX).forgetsSecret()) })
}

// Version 2 did not record which labels all of a target's series had.
func TestKnownADeletionForgetsAnOlderTargetJustAfterTheUpgrade(t *testing.T) {
	forgotten := upgradedPair(t, 30, secretUp, secretX).forgetsSecret()
	known.Bug(t, "UW5", func(t known.T) { require.True(t, forgotten) })
}

// The series ends before the upgrade, and the standby is cut off for all its life.
func TestDeletingAnOlderTargetDoublesNoSeriesThatHasEnded(t *testing.T) {
	f := newFleetOfV2(t)
	for at := int64(0); at < 150; at += 5 {
		if at == 110 {
			f.version = version.V3
		}
		if f.write("a", at, 1, secretUp, otherUp); at < 30 {
			f.write("b", at+2, 2, secretUp, otherUp)
		} else if 50 <= at && at < 100 {
			f.write("a", at, 1, honoredX, otherUp)
		}
	}
	f.forgetsSecret()
	for at := int64(50); at < 100; at += 5 {
		f.writeNow("b", at+2, 2, secretUp, honoredX)
	}
	f.wait(2 * minute)
	f.requireAll(10, 1, honoredX)
}
