package plan

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWhatIsFused(t *testing.T) {
	for text, want := range map[string]string{
		`sum(x{j="a"})`:                                  `sum by (j) (x{j=~"a|b\\+"})`,
		`sum without (j, k) (x{j="a"}) > 1`:              `sum without (k) (x{j=~"a|b\\+"})`,
		`sum(x{j="a"} unless on (k) y{j="a"})`:           `sum by (j) (x{j=~"a|b\\+"} unless on (j, k) y{j=~"a|b\\+"})`,
		`max(deriv(x{j="a"}[1h]))`:                       `max by (j) (deriv(x{j=~"a|b\\+"}[1h])) # approximate=0`,
		`max(deriv(x{j="a"}[1h])) > 1`:                   `max by (j) (deriv(x{j=~"a|b\\+"}[1h]))`,
		`sum(label_join(x{j="a"}, "k", "", "j"))`:        `sum by (j) (label_join(x{j=~"a|b\\+"}, "k", "", "j"))`,
		`sum(label_join(x{j="a"}, "j", "", "k"))`:        "",
		`sum(x{j="a"} / on (k) y{j="a"})`:                "",
		`sum(x{j="a"} / ignoring (j) y{j="a"})`:          "",
		`sum(x{j="a"} / y{j="b"})`:                       "",
		`sum(x{j="a"} / scalar(y{j="a"}))`:               "",
		`sum(x{j="a"} or vector(0))`:                     "",
		`sum(x{j="a"} or hour())`:                        "",
		`sum(x{j="a"} @ 1)`:                              "",
		`sum(x{j="", le="a"})`:                           "",
		`topk(1, x{j="a"})`:                              "",
		`sum(x{j="a"} * on (k) group_left (j) y{j="a"})`: "",
	} {
		p, err := New(text, 0, 0, 0, Options{})
		require.NoError(t, err)
		aggregation, got := p.Root, ""
		if aggregation.Kind != Aggregate {
			aggregation = p.Root.Inputs[0]
		}
		for _, v := range p.Variants(aggregation) {
			fused, err := v.Fuse([]string{"a", "b+"})
			require.NoError(t, err)
			got = fused.Root.Key.Text
		}
		require.Equal(t, want, got, text)
	}
}
