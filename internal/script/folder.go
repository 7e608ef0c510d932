package script

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/reprise-grid/reprise/internal/script/process"
	"github.com/reprise-grid/reprise/internal/script/record"
)

const bytecodeFolder = "__pycache__"

// bundleOf returns the files that a record has.
func bundleOf(r *record.Record) (*Bundle, error) {
	b := &Bundle{Manifest: *r.Manifest, Files: map[string][]byte{}}
	if n := len(r.Environments); n > 0 {
		b.Folder = r.Environments[0].Folder
	}
	for _, file := range b.Manifest.Files {
		content, saved := r.Files[file.SHA256]
		if !saved {
			return nil, fmt.Errorf("job %d stopped before %s was saved, so its script never began; cancel it, and run the script again", r.Job.GetId(), file.Name)
		}
		b.Files[file.SHA256] = content
	}
	return b, nil
}

// site is where a script runs: the folder that it lies in, and its working folder.
type site struct{ folder, working string }

// siteHere returns the user's own folders, if they have the bundle's files just where a copy would.
func (b *Bundle) siteHere(working string) (site, bool) {
	for _, folder := range []string{working, b.Folder} {
		if folder != "" && !slices.ContainsFunc(b.Manifest.Files, func(f record.File) bool {
			return !liesIn(folder, f) || f.Input && !liesIn(working, f)
		}) {
			return site{folder, working}, true
		}
	}
	return site{}, false
}

func liesIn(folder string, file record.File) bool {
	path := filepath.Join(folder, file.Name)
	if found, err := os.Stat(path); err != nil || !found.Mode().IsRegular() || found.Size() != int64(file.Size) {
		return false
	}
	content, err := os.ReadFile(path)
	return err == nil && record.Hash(content) == file.SHA256
}

func (b *Bundle) unpack(folder string) (site, error) {
	files := map[string][]byte{}
	for _, file := range b.Manifest.Files {
		files[file.Name] = b.Files[file.SHA256]
	}
	return site{folder, folder}, process.WriteFiles(folder, files)
}

// clear undoes unpack, but leaves whatever the script has written.
func (b *Bundle) clear(folder string) {
	for _, file := range b.Manifest.Files {
		if !filepath.IsLocal(file.Name) || !liesIn(folder, file) {
			continue
		}
		// Each removal fails if the folder still holds something.
		for name := file.Name; os.Remove(filepath.Join(folder, name)) == nil && name != "."; {
			name = path.Dir(name)
			_ = os.RemoveAll(filepath.Join(folder, name, bytecodeFolder))
		}
	}
}
