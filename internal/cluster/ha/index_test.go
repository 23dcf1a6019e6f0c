package ha

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// claimOfSite is for one series of a family that all sites have.
func claimOfSite(family, site int, t int64) *Claim {
	series := uint64(family<<32 | site<<8)
	return &Claim{
		Family: samples.AppendKey(nil, labels.FromStrings("job", fmt.Sprint(family))),
		Labels: samples.AppendKey(nil, labels.FromStrings("site", fmt.Sprint(site))),
		Series: []uint64{series}, Times: []int64{t}, Healths: []Health{Health_ALIVE}, Witnesses: []uint64{series}, Packed: true,
	}
}

func TestAnIndexChangesNoRuling(t *testing.T) {
	defer func(usual int) { fewTargets = usual }(fewTargets)
	play := func(seed uint64, few int) (*Book, *Reply) {
		fewTargets = few
		random, b, all := rand.New(rand.NewPCG(seed, 0)), newBook(), &Reply{}
		for now := int64(epoch); now < epoch+10*minute; now += 250 {
			b.moveTo(now)
			sender, site := 1+random.Uint64N(3), random.IntN(6)
			c := claimOfSite(random.IntN(2), site, now)
			if random.IntN(3) == 0 { // The senders have targets of their own, so they may be strangers.
				c = claimOfSite(0, 10*int(sender)+site, now)
			}
			c.Series[0] += sender * uint64(site%2)
			switch n := random.IntN(400); {
			case n < 150 && site < int(seed%7):
				c.Up, c.Series = true, nil
			case n == 399 && seed%3 == 0:
				c.Labels, c.Varying = nil, [][]byte{[]byte("site")}
			}
			if random.IntN(200) == 0 {
				c.Labels = samples.AppendLabel(c.Labels, "zone", "a")
			}
			c.Samples = []byte("samples")
			reports := requestOf(sender, c).Reports
			if seed > 20 { // A label tells sites apart until a request has it on only some series.
				reports[0].Lone = random.IntN(4) == 0
				if random.IntN(3) == 0 {
					c.Labels = samples.AppendLabel(c.Labels, "zzz", fmt.Sprint(random.IntN(3)))
				}
				if random.IntN(1000) == 0 {
					reports[0].Partial = [][]byte{[]byte("zzz")}
				}
			}
			reply, _ := b.Apply(&Request{Reports: reports, Swept: b.Orders(math.MaxInt)})
			all.Rulings = append(all.Rulings, reply.Rulings...)
			bytes, busy := b.bytes, len(b.busy)
			b.recount()
			require.Equal(t, b.bytes, bytes, "seed %d", seed)
			require.Len(t, b.busy, busy, "seed %d", seed)
		}
		return b, all
	}
	for seed := range uint64(35) {
		indexed, got := play(seed, 0)
		plain, want := play(seed, math.MaxInt)
		require.True(t, proto.Equal(want, got) && proto.Equal(plain.state, indexed.state), "seed %d", seed)
	}
}

// It compares the quickest of many short runs, which other work on the machine does not lengthen.
func TestARulingTakesNoLongerAmongManySites(t *testing.T) {
	quickest := func(families, sites int) time.Duration {
		b, least := newBook(), time.Duration(math.MaxInt64)
		for round := range int64(8) {
			now := epoch + round*15*second
			b.moveTo(now)
			var claims []*Claim
			for i := range families * sites {
				claims = append(claims, claimOfSite(i/sites, i%sites, now))
			}
			for some := range slices.Chunk(claims, 50) {
				began := time.Now()
				b.Apply(requestOf(1, some...))
				if round > 0 {
					least = min(least, time.Since(began))
				}
			}
		}
		return least
	}
	few, many := quickest(1000, 1), quickest(1, 1000)
	t.Log(few/50, many/50)
	require.Less(t, many, 5*few)
}

// Each site's series come before its up, by one site or by all. It compares the quickest of the last runs.
func TestANewSiteTakesNoLongerAmongMany(t *testing.T) {
	quickest := func(sites, ahead int) time.Duration {
		b, least := newBook(), time.Duration(math.MaxInt64)
		b.moveTo(epoch)
		for site := range ahead {
			b.Apply(requestOf(1, claimOfSite(0, site, epoch)))
		}
		for site := range sites {
			series, up := claimOfSite(0, site+ahead, epoch), claimOfSite(0, site, epoch)
			up.Up, up.Series = true, nil
			began := time.Now()
			b.Apply(requestOf(1, series, up))
			if site >= sites-40 {
				least = min(least, time.Since(began))
			}
		}
		return least
	}
	few := quickest(50, 0)
	for _, ahead := range []int{0, 2000} {
		many := quickest(2000, ahead)
		t.Log(few, many)
		require.Less(t, many, 10*few)
	}
}
