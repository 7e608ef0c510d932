package script

import (
	"fmt"
	"slices"
	"sync"

	"github.com/reprise-grid/reprise/internal/script/record"
)

// notices logs what the job's status is to tell.
type notices struct {
	link *link
	say  func(text string)

	mu sync.Mutex
	record.Notices
}

// unrecorded names a file that the script has read, once. It reports whether there is room for more.
func (n *notices) unrecorded(name string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.Unrecorded) < record.MaxNoticed && !slices.Contains(n.Unrecorded, name) {
		n.Unrecorded = append(n.Unrecorded, name)
		n.say(record.UnrecordedWarning(name))
		n.link.post(logged(record.NoticesName, n.Notices))
	}
	return len(n.Unrecorded) < record.MaxNoticed
}

// named returns the files that unrecorded has named.
func (n *notices) named() []string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.Unrecorded)
}

// unnamed says that a program may have read others, unless that is known. It reports whether it did.
func (n *notices) unnamed() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.HasUnnamed || len(n.Unrecorded) >= record.MaxNoticed {
		return false
	}
	n.HasUnnamed = true
	n.say(record.UnnamedWarning)
	n.link.post(logged(record.NoticesName, n.Notices))
	return true
}

// repeats names a file in another folder to which a resume adds again. A rerun has no notices.
func (n *notices) repeats(path string) {
	if n == nil {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if path = fmt.Sprintf("%.300s", path); len(n.Repeated) < record.MaxNoticed && !slices.Contains(n.Repeated, path) {
		n.Repeated = append(n.Repeated, path)
		n.link.post(logged(record.NoticesName, n.Notices))
	}
}

// awaits says why the script cannot start yet, or with "", that it waits no longer. A helper has no notices.
func (n *notices) awaits(why string) {
	if n == nil {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if (n.Awaited == "") != (why == "") {
		n.Awaited = why
		n.link.post(logged(record.NoticesName, n.Notices))
	}
}

// unkept is for a script that has ended.
func (n *notices) unkept(all []record.Unkept) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, each := range all {
		n.say(each.String())
	}
	n.Unkept = all[:min(len(all), record.MaxNoticed)]
	if n.UnkeptOmitted = len(all) - len(n.Unkept); len(all) > 0 {
		n.link.post(logged(record.NoticesName, n.Notices))
	}
}
