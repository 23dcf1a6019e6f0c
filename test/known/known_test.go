package known

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	root = "../.."
	id   = `[A-Z]{1,2}[1-9]\d*`
)

var expectsFailure = regexp.MustCompile(`/test/known"|(?m)^func TestKnown`)

// idsInTests returns the ids that are quoted in tests which use this package, by themselves or through a helper.
func idsInTests(t *testing.T) map[string]bool {
	ids, quoted := map[string]bool{}, regexp.MustCompile(`"(`+id+`)"`)
	for _, dir := range []string{"internal", "test"} {
		require.NoError(t, filepath.WalkDir(filepath.Join(root, dir), func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, "_test.go") {
				return err
			}
			source, err := os.ReadFile(path)
			if expectsFailure.Match(source) {
				for _, match := range quoted.FindAllStringSubmatch(string(source), -1) {
					ids[match[1]] = true
				}
			}
			return err
		}))
	}
	return ids
}

func TestEachKnownIssueHasATestAndAJournalFile(t *testing.T) {
	page, err := os.ReadFile(filepath.Join(root, "docs/known-issues.md"))
	require.NoError(t, err)
	listed := map[string]bool{}
	for _, cell := range regexp.MustCompile(`(?m)^\| (`+id+`(?:, `+id+`)*) \|`).FindAllStringSubmatch(string(page), -1) {
		for bug := range strings.SplitSeq(cell[1], ", ") {
			listed[bug] = true
			entries, _ := filepath.Glob(filepath.Join(root, "journal", "bug-"+bug+"-*.md"))
			require.Len(t, entries, 1, "the journal's files for %s", bug)
		}
	}
	require.Equal(t, idsInTests(t), listed)
}
