// Package links checks the links between the repository's Markdown files.
package links

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

var repository = os.DirFS("../..")

var (
	fencedCode  = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	inlineCode  = regexp.MustCompile("`[^`\n]*`")
	linkTarget  = regexp.MustCompile(`\]\(([^()\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
)

// A page has the targets of a Markdown file's links, and the anchors that GitHub gives its headings.
type page struct{ links, anchors []string }

func read(t *testing.T, files fs.FS, name string) (p page) {
	source, err := fs.ReadFile(files, name)
	require.NoError(t, err)
	text := fencedCode.ReplaceAllString(string(source), "")
	for _, link := range linkTarget.FindAllStringSubmatch(inlineCode.ReplaceAllString(text, ""), -1) {
		p.links = append(p.links, link[1])
	}
	for _, title := range heading.FindAllStringSubmatch(linkTarget.ReplaceAllString(text, ""), -1) {
		first := strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(title[1]), ""), " ", "-")
		anchor := first
		for repeat := 1; slices.Contains(p.anchors, anchor); repeat++ {
			anchor = fmt.Sprint(first, "-", repeat)
		}
		p.anchors = append(p.anchors, anchor)
	}
	return p
}

func brokenLinks(t *testing.T, files fs.FS) (broken []string) {
	pages := map[string]page{}
	require.NoError(t, fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (entry.Name() == ".git" || entry.Name() == "node_modules"):
			return fs.SkipDir
		case path.Ext(name) == ".md":
			pages[name] = read(t, files, name)
		}
		return nil
	}))
	require.Contains(t, pages, "README.md")
	for name, p := range pages {
		for _, link := range p.links {
			target, err := url.Parse(link)
			require.NoError(t, err, name)
			if target.IsAbs() {
				continue
			}
			file := name
			if target.Path != "" {
				file = path.Join(path.Dir(name), target.Path)
			}
			_, err = fs.Stat(files, file)
			if err != nil || target.Fragment != "" && !slices.Contains(pages[file].anchors, target.Fragment) {
				broken = append(broken, name+": "+link)
			}
		}
	}
	slices.Sort(broken)
	return broken
}

func TestEveryRelativeLinkResolves(t *testing.T) {
	for _, link := range brokenLinks(t, repository) {
		t.Error(link, "leads nowhere")
	}
}

func TestMissingFilesAndAnchorsAreFound(t *testing.T) {
	files := fstest.MapFS{
		"README.md": {Data: []byte("[a](docs/a.md#a-nodes-up-1) [b](docs/b.md) [c](docs/a.md#comment) [d](https://example.com) `m[5m](code)`")},
		"docs/a.md": {Data: []byte("# A node's `up`\n## A node's `up`\n```\n# comment\n```\n[a](../README.md) [b](#a-nodes-up) [c](#gone)")},
	}
	require.Equal(t, []string{"README.md: docs/a.md#comment", "README.md: docs/b.md", "docs/a.md: #gone"}, brokenLinks(t, files))
}

func TestTheJournalsIndexListsEveryEntry(t *testing.T) {
	entries, err := fs.Glob(repository, "journal/*.md")
	require.NoError(t, err)
	listed := []string{"../README.md"}
	for _, topic := range read(t, repository, "journal/README.md").links {
		if path.Dir(topic) == "topics" {
			listed = append(listed, read(t, repository, "journal/"+topic).links...)
		}
	}
	for _, entry := range entries {
		if !slices.Contains(listed, "../"+path.Base(entry)) {
			t.Error("no page in journal/topics has a link to", path.Base(entry))
		}
	}
}
