package pairstest

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/known"
)

// A scene is one series of a pair. a scrapes at 0, 15, 30 s and so on, and b 7 s later. Each has a pulse in every second, but while it is away.
// A copy is written as in "0-60 x75 o90": samples every 15 s from 0 to 60, a marker at 75, and a sample of 0 at 90.
type scene struct {
	name         string
	series       string // its name and labels, if they matter
	a, b, plain  string // plain has no sender
	aAway, bAway string // as in "63-900"
	want         string // a view is written likewise, with the sender before each range
}

const sceneLength = 1500

func span(text string) (first, last int64) {
	from, to, _ := strings.Cut(strings.TrimLeft(text, "xo"), "-")
	first, _ = strconv.ParseInt(from, 10, 64)
	last, _ = strconv.ParseInt(cmp.Or(to, from), 10, 64)
	return first, last
}

func seriesLabels(series, sender string) labels.Labels {
	b := labels.NewBuilder(labels.FromStrings("cluster", "c")).Set("__replica__", sender)
	for _, pair := range strings.Fields("__name__=" + series) {
		name, value, _ := strings.Cut(pair, "=")
		b.Set(name, value)
	}
	return b.Labels()
}

func writeCopy(c *Cluster, series, sender, text string) {
	for _, word := range strings.Fields(text) {
		for t, last := span(word); t <= last; t += 15 {
			s := Sample{T: t * Second, V: map[string]float64{"a": 1, "b": 2, "": 3}[sender]}
			switch word[0] {
			case 'x':
				s = Marker(s.T)
			case 'o':
				s.V = 0
			}
			c.Write(Sent{Sample: s, Labels: seriesLabels(series, sender)})
		}
	}
}

func format(view History) string {
	goesOn := func(i int) bool {
		return 1 <= i && i < len(view) && view[i].V == view[i-1].V && view[i].T-view[i-1].T == 15*Second
	}
	var words []string
	for i, s := range view {
		at := float64(s.T) / float64(Second)
		switch {
		case s.Ends():
			words = append(words, fmt.Sprint("x", at))
		case !goesOn(i):
			words = append(words, fmt.Sprint([]string{"o", "a", "b", "p"}[int(s.V)], at))
		case !goesOn(i + 1):
			words[len(words)-1] += fmt.Sprint("-", at)
		}
	}
	return strings.Join(words, " ")
}

func (s scene) cluster() *Cluster {
	c := &Cluster{}
	for sender, away := range map[string]string{"a": s.aAway, "b": cmp.Or(s.bAway, "0")} {
		from, to := span(away)
		for t := int64(0); t <= sceneLength; t++ {
			if away == "" || t < from || t > to {
				c.Write(Sent{Sample: Sample{T: t * Second}, Labels: seriesLabels("pulse", sender)})
			}
		}
	}
	for sender, text := range map[string]string{"a": s.a, "b": s.b, "": s.plain} {
		writeCopy(c, cmp.Or(s.series, "x"), sender, text)
	}
	return c
}

func read(t *testing.T, c *Cluster, series string) string {
	return format(realViews(t, c)[Name("", seriesLabels(series, ""))])
}

func (s scene) read(t *testing.T) string { return read(t, s.cluster(), cmp.Or(s.series, "x")) }

func TestScenes(t *testing.T) {
	t.Parallel()
	const dies = "63-1500"
	for _, s := range []scene{
		{name: "a healthy pair", a: "0-120", b: "7-127", want: "a0-120"},
		{name: "the standby sees a birth first", a: "60-120", b: "52-127", want: "a60-120"},
		{name: "a brief series of the standby", b: "52-67 x82", want: ""},
		{name: "a lasting one shows whole", b: "52-82 x97", want: "b52-82 x97"},
		{name: "also after a failed scrape", b: "52-82 x97 112 x127", want: "b52-82 x97 b112 x127"},
		{name: "and at a minute's interval", b: "52 112 173 233", want: "b52 b112 b173 b233"},
		{name: "a very slow one shows from its second sample", b: "52 652 1252", want: "b652 b1252"},
		{name: "but not beside the leader's", a: "53 651 1253", b: "52 652 1252", want: "a53 a651 a1253"},
		{name: "a takeover", aAway: dies, a: "0-60", b: "7-127", want: "a0-60 b82-127"},
		{name: "nothing is handed back", aAway: "63-134", a: "0-60 135-210", b: "7-217", want: "a0-60 b82-217"},
		{name: "nor to a leader that left in its first seconds", aAway: "6-50", a: "0", b: "22 x37", want: "a0 x16 b22 x37"},
		{name: "the old state ends with the new leader's scrape", aAway: dies, a: "0-60", b: "7-52 x67", want: "a0-60 x82"},
		{name: "and the new one begins then", aAway: dies, b: "67-127", want: "b82-127"},
		{name: "a brief series after a takeover", aAway: dies, b: "97 x112", want: "b97 x112"},
		{name: "a dead leader's new alert ends", aAway: dies, a: "60", want: "a60 x73"},
		{name: "with its backlog there was no end", a: "60-120", want: "a60-120"},
		{name: "a dead standby's own series ends", bAway: "101-1500", b: "7-97", want: "b7-97 x116"},
		{name: "an old leader's own series goes on", aAway: "63-134", a: "0-60 135-210", want: "a0-60 x73 a135-210"},
		{name: "a state that ends in a rolling restart", bAway: "40-100", aAway: "106-1500", a: "0-105", b: "7-37", want: "a0-105 x127"},
		{name: "and one that goes on", bAway: "40-100", aAway: "106-1500", a: "0-105", b: "7-37 112-142", want: "a0-105 b127-142"},
		{name: "a slow series keeps its marker", a: "0 300 x600", b: "100 400 x700", want: "a0 a300 x600"},
		{name: "also if only the standby has it", b: "52 652 x1252", want: "b652 x1252"},
		{name: "a stuck queue is filled", a: "0-60 180-210", b: "7-217", want: "a0-60 b82-172 a195-210"},
		{name: "a lost marker", a: "0-60", b: "7-52 x67", want: "a0-60 x102"},
		{name: "one failed scrape shows", a: "0-60 x75 90-120", b: "7-127", want: "a0-60 x75 a90-120"},
		{name: "three are filled", a: "0-60 x75 120-150", b: "7-157", want: "a0-60 x75 b82-112 a135-150"},
		{name: "and so is their up", series: "up", a: "0-60 o75-105 120-150", b: "7-157", want: "a0-60 b82-112 a135-150"},
		{name: "a standby's pending alert", series: "ALERTS alertstate=pending", b: "52-127", want: "b52-127"},
		{name: "a standby's firing alert", series: "ALERTS alertstate=firing", b: "52-127", want: "b52-127"},
		{name: "a result that a restarted standby repeats", series: "phase:pods", bAway: "83-105", a: "0-75 x90", b: "7-82 112-382 x397", want: "a0-75 x90"},
		{name: "unless it goes on for good", series: "phase:pods", bAway: "83-105", a: "0-75 x90", b: "7-82 112-502", want: "a0-75 x90 b292-502"},
		{name: "a result of a target that the leader has lost", series: "instance:load", a: "0-75 x90", b: "7-202", want: "a0-75 x90 b97-202"},
		{name: "an old series goes on", plain: "0-60", a: "75-120", b: "67-127", want: "p0-60 a75-120"},
		{name: "or ends", plain: "0-60", a: "x75", b: "x82", want: "p0-60 x75"},
		{name: "also if only the standby had it", plain: "7-52", b: "x67", want: "p7-52 x67"},
		{name: "or goes on in the standby", plain: "7-52", b: "67-127", want: "p7-52 b67-127"},
		{name: "a backfill goes first", plain: "48-78", a: "0-120", b: "7-127", want: "a0-45 p48-78 a90-120"},
		{name: "two filled holes leave what is between", plain: "45 150", a: "0-30 60-135 165-195", want: "a0-30 p45 a60-135 p150 a165-195"},
		{name: "and its end", plain: "45 150", a: "0-30 x60 165-195", want: "a0-30 p45 x60 p150 a165-195"},
		{name: "but a failed scrape breaks no backfill", plain: "48-78", a: "0-45 x60 90-120", want: "a0-45 p48-78 a90-120"},
		{name: "also if the standby has it", plain: "45 150", a: "0-30 x45 165-195", b: "7-142", want: "a0-30 p45 b67-142 p150 a165-195"},
	} {
		t.Run(s.name, func(t *testing.T) { require.Equal(t, s.want, s.read(t)) })
	}
}

// The leader is Prometheus 2, and dies. The standby is Prometheus 3.
func TestAWholeNumberShowsInTheLeadersSpelling(t *testing.T) {
	for _, label := range []string{"le", "quantile"} {
		bare, dotted := "x "+label+"=1", "x "+label+"=1.0"
		c := scene{aAway: "63-1500"}.cluster()
		writeCopy(c, bare, "a", "0-60")
		writeCopy(c, dotted, "b", "7-127")
		require.Equal(t, "a0-60 x82", read(t, c, bare))
		require.Equal(t, "b82-127", read(t, c, dotted))
	}
}

// The standby restarts on an empty disk, so its alert is pending again.
func TestAnAlertShowsInTheLeadersState(t *testing.T) {
	const pending, firing = "ALERTS alertstate=pending", "ALERTS alertstate=firing"
	c := scene{series: firing, bAway: "53-90", a: "0-300", b: "7-52 217-307"}.cluster()
	writeCopy(c, pending, "b", "97-202 x217")
	require.Equal(t, "a0-300", read(t, c, firing))
	require.Empty(t, read(t, c, pending))
}

// At an interval of a minute, the standby's stand-in has a sample while the leader has had only one sample.
func TestAStandInEndsNoNewSeriesOfTheLeader(t *testing.T) {
	for own, others := range map[string]string{"ALERTS alertstate=firing": "ALERTS alertstate=pending", "x quantile=1": "x quantile=1.0"} {
		c := scene{series: own, a: "300 360 420"}.cluster()
		writeCopy(c, others, "b", "305 365")
		require.Equal(t, "a300 a360 a420", read(t, c, own))
	}
}

// The other spelling of le is in the same shard, and that of a quantile has a stand-in. A slow leader dies at any time.
func TestAQuantileChangesItsSpellingWhenABucketDoes(t *testing.T) {
	for _, interval := range []int64{60, 120} {
		for death := 5 * interval; death < 6*interval; death += 10 {
			for lag := int64(7); lag < interval; lag += 20 {
				c := &Cluster{}
				for at := int64(0); at < 12*interval; at += interval {
					for _, name := range []string{"le", "quantile"} {
						if at < death {
							writeCopy(c, "x "+name+"=1", "a", fmt.Sprint(at))
						}
						writeCopy(c, "x "+name+"=1.0", "b", fmt.Sprint(at+lag))
					}
					if at+interval/2 < death {
						writeCopy(c, "up", "a", fmt.Sprint(at+interval/2))
					}
				}
				for _, spelling := range []string{"1", "1.0"} {
					require.Equal(t, read(t, c, "x le="+spelling), read(t, c, "x quantile="+spelling), "interval %d, death %d, lag %d", interval, death, lag)
				}
			}
		}
	}
}

// The leader's clock is a minute slow.
func TestACounterSurvivesClocksThatDiffer(t *testing.T) {
	c := &Cluster{}
	for now := Minute; now < 4*Minute; now += 15 * Second {
		if now < 3*Minute {
			c.Write(Sent{Sample: Sample{T: now - Minute, V: float64(now)}, Labels: seriesLabels("x", "a")})
		}
		c.Write(Sent{Sample: Sample{T: now + 7*Second, V: float64(now + 7*Second)}, Labels: seriesLabels("x", "b")})
	}
	var values []float64
	for _, s := range realViews(t, c)[Name("", seriesLabels("x", ""))] {
		values = append(values, s.V)
	}
	require.Greater(t, len(values), 8)
	require.IsNonDecreasing(t, values)
}

// The senders scrape each minute, and record a counter every 15 s. It may also be reset during the takeover.
func TestARecordedCounterFallsOnlyIfItIsReset(t *testing.T) {
	for reset, want := range map[int64]int{forever: 0, 400: 1, 640: 1} {
		for lag := int64(1); lag < 60; lag += 4 {
			c := scene{aAway: "603-1500"}.cluster()
			for at := int64(120); at < 900; at += 15 {
				for sender, scraped := range map[string]int64{"a": at - at%60, "b": at - (at-lag)%60} {
					if scraped >= reset {
						scraped -= reset
					}
					if sender == "b" || at < 603 {
						c.Write(Sent{Sample: Sample{T: at * Second, V: float64(scraped)}, Labels: seriesLabels("job:n", sender)})
					}
				}
			}
			view, falls := realViews(t, c)[Name("", seriesLabels("job:n", ""))], 0
			for i := range view[1:] {
				if view[i+1].V < view[i].V {
					falls++
				}
				require.LessOrEqual(t, view[i+1].T-view[i].T, 75*Second)
			}
			require.Equal(t, want, falls, "reset at %d, with a lag of %d s", reset, lag)
		}
	}
}

// The group has nothing quicker. Its lead passes until the senders' pauses are known, and for good when the leader stops.
func TestASlowPairReadsAsOneSender(t *testing.T) {
	for _, interval := range []int64{480, 600, 1800, 3600} {
		for _, targets := range [][]int64{{0}, {0, 3}, {0, 50, 200}} {
			c := &Cluster{}
			for n := range int64(40) {
				for i, phase := range targets {
					if writeCopy(c, fmt.Sprint("x i=", i), "b", fmt.Sprint(n*interval+phase+170)); n < 30 {
						writeCopy(c, fmt.Sprint("x i=", i), "a", fmt.Sprint(n*interval+phase))
					}
				}
			}
			view := realViews(t, c)[Name("", seriesLabels("x i=0", ""))]
			require.Len(t, view.Within(4*interval*Second, 29*interval*Second-1), 25, "every %d s", interval)
			require.Len(t, view.Within(32*interval*Second, forever), 8, "every %d s", interval)
		}
	}
}

// Only b reaches the target.
func TestASlowUpShowsTheScrapesThatSucceed(t *testing.T) {
	for _, interval := range []int64{300, 600, 840} {
		for lag := int64(20); lag < interval; lag += 130 {
			c := &Cluster{}
			writeCopy(c, "pulse", "a", "0-6000")
			writeCopy(c, "pulse", "b", "7-6007")
			for at := int64(60); at < 5000; at += interval {
				writeCopy(c, "up", "a", fmt.Sprint("o", at))
				writeCopy(c, "up", "b", fmt.Sprint(at+lag))
			}
			view := realViews(t, c)[Name("", seriesLabels("up", ""))].Within((60+lag+interval)*Second, forever)
			require.Regexp(t, `^(b\d+ ?)+$`, format(view), "every %d s, with a lag of %d s", interval, lag)
		}
	}
}

// Each of these has the bytes of another scene, which needs the other answer. docs/ha-pairs.md names those.

func TestKnownALastingVersionCountsOnce(t *testing.T) {
	c := scene{series: "top:load pod=1", a: "0-300"}.cluster()
	writeCopy(c, "top:load pod=2", "b", "7-307")
	got := read(t, c, "top:load pod=2")
	known.Bug(t, "HY4", func(t known.T) { require.Empty(t, got) })
}

// The standby skips no evaluation in its restart.
func TestKnownAQuickRestartOfTheStandbyDoublesNoResultOfARule(t *testing.T) {
	got := scene{series: "phase:pods", bAway: "84-94", a: "0-75 x90", b: "7-382 x397"}.read(t)
	known.Bug(t, "HZ5", func(t known.T) { require.Equal(t, "a0-75 x90", got) })
}

func TestKnownASeriesThatOnlyTheStandbySawOnceShows(t *testing.T) {
	got := scene{b: "52 x67"}.read(t)
	known.Bug(t, "IX4", func(t known.T) { require.Equal(t, "b52 x67", got) })
}

func TestKnownASeriesThatLivesOnlyWithinATakeoverShows(t *testing.T) {
	got := scene{aAway: "63-1500", b: "67 x82"}.read(t)
	known.Bug(t, "PA1", func(t known.T) { require.Equal(t, "b67 x82", got) })
}

func TestKnownALastingSeriesThatBeginsInATakeoverShowsWhole(t *testing.T) {
	got := scene{aAway: "63-1500", b: "67-127"}.read(t)
	known.Bug(t, "HY6", func(t known.T) { require.Equal(t, "b67-127", got) })
}

// The leader's last request has a new state. The next would have had the old one's marker.
func TestKnownASenderThatDiesWithinAScrapeCountsOnce(t *testing.T) {
	got := scene{aAway: "106-1500", a: "0-90", b: "7-97 x112"}.read(t)
	known.Bug(t, "K4", func(t known.T) { require.Equal(t, "a0-90 x105", got) })
}

// The leader sees a state change four scrapes after its twin does.
func TestKnownAStateThatTheSendersSeeChangeFarApartCountsOnce(t *testing.T) {
	c := &Cluster{}
	for sender, change := range map[string]int64{"a": 80 * Second, "b": 61 * Second} {
		for at := change % (5 * Second); at < 200*Second; at += 5 * Second {
			c.Write(Sent{Sample: Sample{T: at, V: 1}, Labels: seriesLabels(fmt.Sprint("state new=", at >= change), sender)})
		}
		c.Write(Sent{Sample: Marker(change), Labels: seriesLabels("state new=false", sender)})
	}
	views := realViews(t, c)
	before, after := views[Name("", seriesLabels("state new=false", ""))], views[Name("", seriesLabels("state new=true", ""))]
	var doubled []int64
	for at := int64(0); at < 200*Second; at += Second {
		if before.Shows(at) && after.Shows(at) {
			doubled = append(doubled, at)
		}
	}
	known.Bug(t, "NF6", func(t known.T) { require.Empty(t, doubled) })
}

// slowScene gives a healthy pair one series, and returns how that reads.
func slowScene(t *testing.T, a, b string) string {
	c := &Cluster{}
	writeCopy(c, "pulse", "a", "0-15000")
	writeCopy(c, "pulse", "b", "7-15007")
	writeCopy(c, "x", "a", a)
	writeCopy(c, "x", "b", b)
	return read(t, c, "x")
}

// Only b has the series, such as a slow rule's result in a second site.
func TestASlowSeriesOfOneSenderShowsAtAnyInterval(t *testing.T) {
	require.Equal(t, "b1852 b3652 b5452", slowScene(t, "", "52 1852 3652 5452"))
	require.Equal(t, "b7252 b14452", slowScene(t, "", "52 7252 14452"))
	require.Equal(t, "a900 b3652 b5452", slowScene(t, "900", "52 1852 3652 5452"), "the leader has lost it")

	c := &Cluster{}
	writeCopy(c, "pulse", "a", "0-6000")
	writeCopy(c, "x", "b", "52 1852 3652")
	require.Equal(t, "b3652", read(t, c, "x"), "its sender has nothing else, and so is dead until its pauses are known")
}

func TestASlowSeriesOfAHealthyPairReadsAsTheLeaders(t *testing.T) {
	for lag := 100; lag < 3600; lag += 500 {
		want := fmt.Sprintf("a%d a%d a%d", lag, 3600+lag, 7200+lag)
		require.Equal(t, want, slowScene(t, strings.ReplaceAll(want, "a", ""), "52 3652 7252 10852"))
	}
}

// For more than three minutes after b's first sample, all that is stored is the same as in the test above.
func TestKnownASlowSeriesOfOneSenderShowsFromItsFirstSample(t *testing.T) {
	for _, sent := range []string{"52 352 652 952", "52 1852 3652 5452"} {
		got := slowScene(t, "", sent)
		known.Bug(t, "RE24", func(t known.T) { require.Equal(t, sent, strings.ReplaceAll(got, "b", "")) })
	}
}

// A quantile is hashed, so the query node would have to guess the other spelling's shard.
func TestKnownAnySpellingOfAQuantileShowsOnce(t *testing.T) {
	c := scene{series: "x quantile=0.5", a: "0-120"}.cluster()
	writeCopy(c, "x quantile=0.50", "b", "7-127")
	got := read(t, c, "x quantile=0.50")
	known.Bug(t, "XT1b", func(t known.T) { require.Empty(t, got) })
}

// The leader's copy has just fallen, as a gauge's does. The standby reads the counter 30 s later.
func TestKnownATakeoverSoonAfterAResetFakesNoOther(t *testing.T) {
	c := scene{aAway: "603-1500"}.cluster()
	for at := int64(300); at < 900; at += 15 {
		if c.Write(Sent{Sample: Sample{T: at * Second, V: float64((at - 30) % 500)}, Labels: seriesLabels("x", "b")}); at < 603 {
			c.Write(Sent{Sample: Sample{T: at * Second, V: float64(at % 500)}, Labels: seriesLabels("x", "a")})
		}
	}
	view := realViews(t, c)[Name("", seriesLabels("x", ""))].Within(600*Second, forever)
	known.Bug(t, "XT4b", func(t known.T) { require.LessOrEqual(t, view[0].V, view[1].V) })
}

// gapAtAFall returns how long after the leader's last sample, at 600 s, a gauge shows the standby's 0.
func gapAtAFall(t *testing.T, interval int64, before func(at int64) float64) int64 {
	c := scene{aAway: "603-1500"}.cluster()
	for at := int64(300); at < 900; at += interval {
		standby := 0.0
		if at < 600 {
			standby = before(at + 2)
		}
		if c.Write(Sent{Sample: Sample{T: (at + 2) * Second, V: standby}, Labels: seriesLabels("x", "b")}); at <= 600 {
			c.Write(Sent{Sample: Sample{T: at * Second, V: before(at)}, Labels: seriesLabels("x", "a")})
		}
	}
	return realViews(t, c)[Name("", seriesLabels("x", ""))].Within(600*Second+1, forever)[0].T/Second - 600
}

func TestARisingGaugeThatDropsAtATakeoverShowsAtOnce(t *testing.T) {
	for _, interval := range []int64{2, 5, 10, 15} {
		require.LessOrEqual(t, gapAtAFall(t, interval, func(at int64) float64 { return float64(at) }), 30+2*interval)
	}
}

func TestKnownASpikeInTheLeadersLastScrapeEndsAtTheTakeover(t *testing.T) {
	gap := gapAtAFall(t, 15, func(at int64) float64 { return float64(at / 600) })
	known.Bug(t, "YC1", func(t known.T) { require.LessOrEqual(t, gap, int64(60)) })
}

func TestKnownAnHourlyUpShowsOnlyTheScrapesThatSucceed(t *testing.T) {
	c := &Cluster{}
	writeCopy(c, "pulse", "a", "0-9000")
	writeCopy(c, "pulse", "b", "7-9007")
	writeCopy(c, "up", "a", "o1852 o5452")
	writeCopy(c, "up", "b", "52 3652 7252")
	got := read(t, c, "up")
	known.Bug(t, "XT8b", func(t known.T) { require.NotContains(t, got, "o5452") })
}
