package links

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

func TestEveryAlertLinksToItsRunbook(t *testing.T) {
	text, err := os.ReadFile("../../deploy/alerts.yaml")
	require.NoError(t, err)
	page, err := os.ReadFile("../../docs/monitoring.md")
	require.NoError(t, err)
	var file struct {
		Groups []struct {
			Rules []struct {
				Alert       string
				Annotations map[string]string
			}
		}
	}
	require.NoError(t, yaml.Unmarshal(text, &file))
	for _, group := range file.Groups {
		require.NotEmpty(t, group.Rules)
		for _, rule := range group.Rules {
			anchor := strings.ToLower(rule.Alert)
			require.Equal(t, "https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#"+anchor, rule.Annotations["runbook_url"])
			want := `<a id="` + anchor + `"></a>` + "`" + rule.Alert + "`"
			require.True(t, strings.Contains(string(page), want), "the table in docs/monitoring.md lacks %s", want)
		}
	}
}
