package record

import (
	"crypto/sha256"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// LeftKey stands in place of a hash for the file that holds a job's Left, which no log can name.
var LeftKey = sha256.Sum256([]byte("reprise: what a script left"))

// Left lists what lay in the folder of a script whose job was ended under it, and whose log therefore took no more.
// Its runner stores the list first and then the files, in order, so the job may have only the first so many.
type Left struct {
	Files []File `json:"files,omitempty"`
	Notices
}

// NoteUnkept adds files to those that are not kept.
func (n *Notices) NoteUnkept(more ...Unkept) {
	named := more[:min(len(more), max(MaxNoticed-len(n.Unkept), 0))]
	n.Unkept, n.UnkeptOmitted = append(n.Unkept, named...), n.UnkeptOmitted+len(more)-len(named)
}

// AddTo makes the files a summary's outputs, in place of any with their names. The list may be nil.
func (l *Left) AddTo(script *reprisev1.Script) {
	if l == nil {
		return
	}
	s := Summary{script: script, outputs: map[string]*reprisev1.ScriptFile{}}
	for _, file := range script.Outputs {
		s.outputs[file.Name] = file
	}
	for _, file := range l.Files {
		s.outputs[cut(file.Name)] = file.listed()
	}
	s.Script()
}
