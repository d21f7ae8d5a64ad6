// Package manual checks the links in the Markdown files, and the references to the manual in other files.
package manual

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

var (
	codeBlockPattern = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern  = regexp.MustCompile("`[^`\n]*`")
	linkPattern      = regexp.MustCompile(`\]\(([^():\s]+)\)`) // A URL has a colon.
	headingPattern   = regexp.MustCompile(`(?m)^#+ (.*)$`)
	// GitHub drops these characters when it derives an anchor from a heading.
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
	pagePathPattern    = regexp.MustCompile(`\b(docs|journal)/[\w/-]+\.md(#[\w-]+)?`)

	// Patches are exempt, because each applies to an earlier commit.
	sourceExtensions = []string{".go", ".py", ".sh", ".js", ".html", ".yml", ".json", ".cfg", ".service", ".txt"}
	// Other directories in the root hold build output and third-party files.
	sourceDirectories = []string{".", "client", "cmd", "deploy", "docs", "experiments", "internal", "journal", "receipt", "scripts", "test", "web"}
)

func listAnchors(page []byte) (anchors []string) {
	for _, match := range headingPattern.FindAllSubmatch(codeBlockPattern.ReplaceAll(page, nil), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(string(match[1])), ""), " ", "-"))
	}
	return anchors
}

// listReferences returns the references in the file at filePath, as paths from the root with optional anchors.
func listReferences(filePath string, content []byte) (references []string) {
	if path.Ext(filePath) != ".md" {
		return pagePathPattern.FindAllString(string(content), -1)
	}
	prose := codeSpanPattern.ReplaceAll(codeBlockPattern.ReplaceAll(content, nil), nil)
	for _, match := range linkPattern.FindAllSubmatch(prose, -1) {
		if target := string(match[1]); strings.HasPrefix(target, "#") {
			references = append(references, filePath+target)
		} else {
			references = append(references, path.Join(path.Dir(filePath), target))
		}
	}
	return references
}

func isResolvable(root fs.FS, reference string) bool {
	targetPath, anchor, hasAnchor := strings.Cut(reference, "#")
	if !hasAnchor {
		_, err := fs.Stat(root, targetPath)
		return err == nil
	}
	page, err := fs.ReadFile(root, targetPath)
	return err == nil && slices.Contains(listAnchors(page), anchor)
}

func findBrokenReferences(root fs.FS) (broken []string, err error) {
	err = fs.WalkDir(root, ".", func(filePath string, entry fs.DirEntry, err error) error {
		switch extension := path.Ext(filePath); {
		case err != nil:
			return err
		case entry.IsDir() && (path.Dir(filePath) == "." && !slices.Contains(sourceDirectories, filePath) || filePath == "test/manual"):
			return fs.SkipDir
		case entry.IsDir() || extension != ".md" && !slices.Contains(sourceExtensions, extension):
			return nil
		}
		content, err := fs.ReadFile(root, filePath)
		for _, reference := range listReferences(filePath, content) {
			if !isResolvable(root, reference) {
				broken = append(broken, fmt.Sprintf("%s: %s", filePath, reference))
			}
		}
		return err
	})
	return broken, err
}

func TestEveryReferenceResolves(t *testing.T) {
	for _, reference := range testutil.RequireValue(findBrokenReferences(os.DirFS("../.."))) {
		t.Errorf("%s does not exist", reference)
	}
}

func TestBrokenReferencesAreFound(t *testing.T) {
	root := fstest.MapFS{
		"README.md":       {Data: []byte("[a](docs/guide/a.md#after-key-service-recover) [b](docs/b.md) [c](https://example.com) `[d](d)`")},
		"docs/guide/a.md": {Data: []byte("## After `key-service recover`\n```sh\n# comment\n```\n[a](#comment) [b](../../README.md)")},
		"main.go":         {Data: []byte("// See docs/guide/a.md and docs/a.md.")},
	}
	expected := []string{"README.md: docs/b.md", "docs/guide/a.md: docs/guide/a.md#comment", "main.go: docs/a.md"}
	if actual := testutil.RequireValue(findBrokenReferences(root)); !slices.Equal(actual, expected) {
		t.Errorf("broken references are %q, expected %q", actual, expected)
	}
}
