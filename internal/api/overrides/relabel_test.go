package overrides

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABareKeyOfARuleIsEmptyAsInPrometheus(t *testing.T) {
	o, err := Parse([]byte(`
overrides:
  idle:
  a:
    metric_relabel_configs:
      - {source_labels: [team], action: drop}
      - &bare
        source_labels: [team, site]
        target_label: owner
        regex:
        separator: ~
        replacement:
      - {<<: *bare, target_label: other}
`))
	require.NoError(t, err)
	rules := o.Tenants["a"].Relabel
	require.Equal(t, "(.*)", rules[0].Regex.String())
	for _, rule := range rules[1:] {
		require.Equal(t, []string{"", "", ""}, []string{rule.Regex.String(), rule.Separator, rule.Replacement})
	}
	_, err = Parse([]byte("overrides: {a: {metric_relabel_configs: [{source_labels: [team], action: }]}}"))
	require.ErrorContains(t, err, "action")
}
