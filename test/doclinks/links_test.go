package doclinks

import (
	"cmp"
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

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

// A page is what one Markdown file links to, and what can be linked to in it.
type page struct {
	links, anchors []string
}

var notInAnchors = regexp.MustCompile(`[^\pL\pN_ -]`)

// addHeading gives a heading the anchor that GitHub would, numbering repeats.
func (p *page) addHeading(title string) {
	base := strings.ReplaceAll(notInAnchors.ReplaceAllString(strings.ToLower(title), ""), " ", "-")
	anchor := base
	for n := 1; slices.Contains(p.anchors, anchor); n++ {
		anchor = fmt.Sprintf("%s-%d", base, n)
	}
	p.anchors = append(p.anchors, anchor)
}

func plainText(node ast.Node, source []byte) string {
	if leaf, ok := node.(*ast.Text); ok {
		return string(leaf.Value(source))
	}
	var all strings.Builder
	for child := node.FirstChild(); child != nil; child = child.NextSibling() {
		all.WriteString(plainText(child, source))
	}
	return all.String()
}

func readPage(files fs.FS, name string) (page, error) {
	source, err := fs.ReadFile(files, name)
	if err != nil {
		return page{}, err
	}
	var p page
	document := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	err = ast.Walk(document, func(node ast.Node, entering bool) (ast.WalkStatus, error) {
		if !entering {
			return ast.WalkContinue, nil
		}
		switch node := node.(type) {
		case *ast.Link:
			p.links = append(p.links, string(node.Destination))
		case *ast.Image:
			p.links = append(p.links, string(node.Destination))
		case *ast.Heading:
			p.addHeading(plainText(node, source))
		}
		return ast.WalkContinue, nil
	})
	return p, err
}

// readPages reads every Markdown file outside the folders that tools install into.
func readPages(files fs.FS) (map[string]page, error) {
	pages := map[string]page{}
	err := fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case entry.IsDir() && name != "." && (strings.HasPrefix(entry.Name(), ".") || slices.Contains([]string{"node_modules", "dist", "venv"}, entry.Name())):
			return fs.SkipDir
		case path.Ext(name) == ".md":
			pages[name], err = readPage(files, name)
		}
		return err
	})
	return pages, err
}

func resolves(files fs.FS, pages map[string]page, from, link string) bool {
	address, err := url.Parse(link)
	if err != nil {
		return false
	}
	if address.IsAbs() {
		return true
	}
	target := from
	if address.Path != "" {
		target = path.Join(path.Dir(from), address.Path)
	}
	if address.Fragment != "" {
		return slices.Contains(pages[target].anchors, address.Fragment)
	}
	_, err = fs.Stat(files, target)
	return err == nil
}

// brokenLinks returns the links that lead nowhere, and how many it looked at.
func brokenLinks(t *testing.T, files fs.FS) (broken []string, checked int) {
	t.Helper()
	pages, err := readPages(files)
	if err != nil {
		t.Fatal(err)
	}
	for name, p := range pages {
		for _, link := range p.links {
			checked++
			if !resolves(files, pages, name, link) {
				broken = append(broken, name+": "+link)
			}
		}
	}
	slices.Sort(broken)
	return broken, checked
}

// REPRISE_PAGES names another folder to check, such as an unpacked release.
func TestEveryLinkResolves(t *testing.T) {
	broken, checked := brokenLinks(t, os.DirFS(cmp.Or(os.Getenv("REPRISE_PAGES"), "../..")))
	if checked == 0 {
		t.Fatal("found no link to check")
	}
	for _, link := range broken {
		t.Errorf("broken link in %s", link)
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	files := fstest.MapFS{
		"README.md": {Data: []byte("# Top\n[a](docs) [b](docs/a.md#what-verify-checks) [c](docs/a.md#limits-1) [d](#top)\n" +
			"[e](https://example.org/x#y) `[code](nowhere)` ![f](gone.png) [g](docs/a.md#comment)\n")},
		"docs/a.md": {Data: []byte("## What `verify` checks?\n## Limits\n## Limits\n```sh\n# comment\n```\n" +
			"| a |\n|---|\n| [h](../README.md) [i](README.md) [j](#top) [k](../../outside.md) |\n")},
	}
	want := []string{
		"README.md: docs/a.md#comment", "README.md: gone.png",
		"docs/a.md: #top", "docs/a.md: ../../outside.md", "docs/a.md: README.md",
	}
	if got, _ := brokenLinks(t, files); !slices.Equal(got, want) {
		t.Errorf("broken links are %q, want %q", got, want)
	}
}
