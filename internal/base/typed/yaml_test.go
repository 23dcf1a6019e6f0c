package typed

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyALaterDocumentWithContentCounts(t *testing.T) {
	for _, text := range []string{"", "a: 1", "---\na: 1\n...\n", "a: 1\n---\n# the end\n", "a: |\n  ---\n  b\n", "a: ["} {
		require.False(t, HasLaterDocuments([]byte(text)), text)
	}
	for _, text := range []string{"a: 1\n---\nb: 2", "a: 1\r\n---\r\n---\r\nb: 2", "---\n---\nb: 2", "a: 1\n---\nb: ["} {
		require.True(t, HasLaterDocuments([]byte(text)), text)
	}
}
