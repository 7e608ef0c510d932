package script

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/reprise-grid/reprise/internal/script/notebook"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// A script among the user's own files may read one that the record lacks. That may be a secret, so it is only named.
// reads.py sees what the script's own processes read. What another program reads is seen here, if the script spells out its name or gives it that.

// maxWatched bounds the files that are watched here, and the folders that reads.py is to watch.
const maxWatched = 1000

// watching is what a start watches for reads.
type watching struct {
	*readWatcher
	// beyond has the paths outside its folders with which the script's words begin.
	beyond []string
	// began is when the start did. unnamed is set once its script has started a program.
	began   time.Time
	once    sync.Once
	unnamed *folderWatcher
}

var (
	quotedText = regexp.MustCompile(`"[^"\n]+"|'[^'\n]+'`)
	shellLine  = regexp.MustCompile(`(?m)^!.+`) // as in a notebook
)

// readsSetting has the times, in nanoseconds, from which a file may be the script's own: that of this start, and for a resume, the job's.
func (h *host) readsSetting() any {
	if h.inputs == nil {
		return nil
	}
	setting := map[string]int64{"start": time.Now().UnixNano()}
	if len(h.record.Environments) > 0 {
		setting["job"] = h.record.Job.SubmittedAt.AsTime().UnixNano()
	}
	return setting
}

// reads takes the names of one file that was read, or with the path of one that a program is given. The answer says whether more are wanted.
// Without names, it has the folders to watch.
func (h *host) reads(asked *request) (response, error) {
	var names []string
	err := json.Unmarshal(asked.Body, &names)
	wanted := err == nil && h.inputs != nil
	switch {
	case !wanted:
	case len(names) == 0:
		return response{Answer: encode(h.foldersToWatch())}, nil
	case slices.ContainsFunc(names, h.inputs.has):
	case asked.Name != "":
		h.watching.add(h.outside(asked.Name), names[0])
	default:
		wanted = h.notices.unrecorded(names[0])
	}
	return response{Answer: encode(wanted)}, err
}

func (h *host) foldersToWatch() (paths [][]byte) {
	folders := h.watching.beyond
	if h.workspace != nil {
		folders = slices.Concat(folders, h.workspace.WithUnrecorded())
	}
	for _, folder := range folders[:min(len(folders), maxWatched)] {
		paths = append(paths, []byte(folder))
	}
	return paths
}

// has reports whether the record has a file of that name.
func (in *inputs) has(name string) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.hashes[name] != ""
}

// watchSpelledOut names such files as they are read, until the script has ended.
func (h *host) watchSpelledOut(m *record.Manifest, at site) (end func()) {
	if h.inputs == nil {
		return func() {}
	}
	h.watching = &watching{began: time.Now(), readWatcher: newReadWatcher(func(name string) { h.notices.unrecorded(name) })}
	for _, word := range wordsOf(m, at.folder) {
		for _, folder := range []string{at.working, at.folder} {
			name := filepath.Clean(strings.TrimPrefix(word, folder+"/"))
			if !filepath.IsLocal(name) {
				h.watching.reach(folder, name)
				continue
			} else if filepath.Ext(name) == ".py" || h.inputs.has(name) || len(h.record.Environments) > 0 {
				continue
			}
			path := filepath.Join(folder, name)
			if found, err := os.Stat(path); err == nil && found.Mode().IsRegular() && !h.inputs.isAlias(path) {
				h.watching.add(path, name)
			}
		}
	}
	return func() {
		h.watching.end()
		h.watching.once.Do(func() {})
		if read := h.watching.unnamed.end(); len(read) > 0 {
			h.tellOfUnnamed(read, at)
		}
	}
}

// watchPrograms sees what is read in the script's folders from now on. It cannot see by whom.
func (h *host) watchPrograms() {
	if h.watching == nil || h.workspace == nil {
		return
	}
	h.watching.once.Do(func() {
		folders := h.workspace.WithUnrecorded()
		for i, folder := range folders {
			folders[i] = h.outside(folder)
		}
		h.watching.unnamed = watchFolders(folders[:min(len(folders), maxWatched)])
	})
}

// tellOfUnnamed warns of unrecorded files that a program may have read. The user may have read them herself, so only she learns their names.
func (h *host) tellOfUnnamed(read []string, at site) {
	named := map[string]bool{}
	homes := []string{h.outside(resolvedPath(at.working)), h.outside(resolvedPath(at.folder))}
	for _, name := range h.notices.named() {
		for _, home := range homes {
			named[resolvedPath(filepath.Join(home, name))] = true
		}
	}
	var names []string
	for _, path := range read {
		home := slices.IndexFunc(homes, func(home string) bool { return isWithin(path, home) })
		if home < 0 || named[path] || filepath.Ext(path) == ".py" || h.inputs.isAlias(path) || !isUnchangedSince(path, h.watching.began) {
			continue
		}
		if name := path[len(homes[home]):]; !strings.Contains(name, "/.") && !h.inputs.has(name[1:]) {
			names = append(names, name[1:])
		}
	}
	if len(names) > 0 && h.notices.unnamed() {
		h.options.note("Those files are %q. Their names stay out of the record.", names[:min(len(names), record.MaxNoticed)])
	}
}

func resolvedPath(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		return target
	}
	return path
}

func isUnchangedSince(path string, then time.Time) bool {
	var it unix.Stat_t
	return unix.Lstat(path, &it) == nil && it.Mode&unix.S_IFMT == unix.S_IFREG && it.Ctim.Nano() < then.UnixNano()
}

// reach notes the folder that a word names, or else the one in which it would lie, as "../data/run{n}.h5" would.
func (w *watching) reach(folder, word string) {
	if !filepath.IsAbs(word) {
		word = filepath.Join(folder, word)
	}
	if !isFolder(word) {
		word = filepath.Dir(word)
	}
	if word != "/" && isFolder(word) && !slices.Contains(w.beyond, word) {
		w.beyond = append(w.beyond, word)
	}
}

// isAlias reports whether a path leads to one of the record's files.
func (in *inputs) isAlias(path string) bool {
	target, _ := filepath.EvalSymlinks(path) // Stat has followed it.
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.names[target] != "" || in.watched[target] != nil
}

// wordsOf returns a script's arguments and the quoted texts of its sources, whole and in the pieces that a shell would see.
func wordsOf(m *record.Manifest, folder string) (words []string) {
	texts := slices.Clone(m.Args)
	for _, file := range m.Files {
		if !file.Input {
			code := codeIn(folder, file.Name)
			texts = append(texts, shellLine.FindAllString(code, -1)...)
			for _, quoted := range quotedText.FindAllString(code, -1) {
				texts = append(texts, quoted[1:len(quoted)-1])
			}
		}
	}
	for _, text := range texts {
		words = append(append(words, text), strings.FieldsFunc(text, func(r rune) bool { return strings.ContainsRune(" =<|;&'\"", r) })...)
	}
	slices.Sort(words)
	return slices.Compact(words)
}

// codeIn returns that of a script, a module or a notebook. Python will tell if it cannot be read.
func codeIn(folder, name string) string {
	source, _ := os.ReadFile(filepath.Join(folder, name))
	code, _ := notebook.CodeOf(name, source)
	return code
}
