package workspace

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// sidecar matches what SQLite keeps beside a database. A stale one would be played into the database that replaces its own.
var sidecar = regexp.MustCompile(`-(journal|wal|shm)$`)

func mainOf(name string) string { return sidecar.ReplaceAllString(name, "") }

var umask = func() fs.FileMode {
	mask := unix.Umask(0o077)
	unix.Umask(mask)
	return fs.FileMode(mask)
}()

// merge compares each name three ways: as the job first found it, as the script has left it in its copy, and as the user's folder has it.
// It changes nothing.
type merge struct {
	*root
	claims
	final, theirs listing
	// names has all of those. changed has the ones whose content is the script's doing.
	names   []string
	changed map[string]bool

	// due has the names to give the script's version, or to clear. withheld has those whose user's version stays.
	due, withheld []string
	// spared has those that the script has removed, and another has changed.
	spared []string
	// strays were restored, but are more likely another's files that have gone or changed since.
	strays []string
}

func (w *Workspace) compareAll(r *root) (m *merge, err error) {
	m = &merge{root: r, changed: map[string]bool{}}
	var unlisted error
	m.final, err = r.copy().listWhole(func(name string) bool { return r.isMount(name) || filepath.Base(name) == BytecodeFolder })
	if m.theirs, unlisted = r.listAt(r.Root); cmp.Or(err, unlisted) != nil {
		return nil, cmp.Or(err, unlisted)
	}
	for _, name := range m.final.names() { // The script may have made what a listing passes over.
		if folder := filepath.Dir(name); !m.theirs[name].exists() && (folder == "." || m.theirs[folder].Mode.IsDir()) {
			m.theirs[name] = versionOf(m.inTheirs(name))
		}
	}
	m.theirs["."] = versionOf(r.Root)
	m.claims = w.store.claimsIn(r.Root, m.theirs)
	for name, then := range r.now {
		if !w.isMounted && then.isFile() && !m.others[name] && !then.hasSameData(r.Files[name].Look) && !then.hasSameData(m.theirs[name].Look) {
			return nil, fmt.Errorf("%s has changed there both before and during this resume, so a program of the job's may have changed it twice", name)
		}
	}
	m.names = slices.Concat(m.final.names(), m.theirs.names())
	slices.Sort(m.names)
	m.names = slices.DeleteFunc(slices.Compact(m.names), func(name string) bool {
		return name == "." || r.borrowed[name].exists() || m.final[name].Mode == fs.ModeIrregular || m.theirs[name].Mode == fs.ModeIrregular
	})
	for _, name := range m.names {
		m.changed[name] = m.isWritten(name)
	}
	m.followDatabases()
	if m.decide(); m.takeMovedBack() {
		m.decide()
	}
	return m, nil
}

func (m *merge) inCopy(name string) string { return filepath.Join(m.Private, name) }

func (m *merge) inTheirs(name string) string { return filepath.Join(m.Root, name) }

// isWritten reports whether the script has written a name in this start, or has made and removed it in any. A new mode does not count.
func (m *merge) isWritten(name string) bool {
	ours, given := m.final[name], m.given[name]
	_, isRestored := m.restored[name]
	switch {
	case !ours.exists():
		for ; name != "." && !m.final[name].exists(); name = filepath.Dir(name) {
			if m.ours[name] || m.Publishing[name] || m.given[name].exists() {
				return true
			}
		}
		return false
	case !given.exists() || ours.Mode.Type() != given.Mode.Type() || ours.Link != given.Link || !isRestored && m.wasMoved(name):
		return true
	case !ours.isFile():
		return false
	case !ours.hasSameData(given.Look) || ours.Inode != given.Inode:
		return true
	}
	// A write through a mapping may leave the times as they were.
	return (ours.Changed != given.Changed || m.ours[name]) && !isRestored && m.Kept[name].Hash != "" && !m.hasFirstBytes(m.Private, name, ours)
}

// wasMoved reports whether the job's Python has moved a name, or a folder around it that the user's folder lacks or has another for.
func (m *merge) wasMoved(name string) bool {
	for each := name; each != "."; each = filepath.Dir(each) {
		if m.moved[each] && (each == name || m.theirs[each].Inode != m.Files[each].Inode) {
			return true
		}
	}
	return false
}

func (b *baseline) hasFirstBytes(folder, name string, it version) bool {
	hash := b.Kept[name].Hash
	return it.isFile() && hash != "" && it.Size == b.Files[name].Size && holds(filepath.Join(folder, name), 0, it.Size, hash)
}

// isFirst reports whether a version in a folder has the content that the job first found.
func (m *merge) isFirst(folder, name string, it version) bool {
	switch first := m.Files[name]; {
	case !it.isFile() || !first.isFile():
		return it.exists() == first.exists() && it.Mode.Type() == first.Mode.Type() && it.Link == first.Link
	case m.Kept[name].Hash == "":
		return it.hasSameData(first.Look)
	}
	return m.hasFirstBytes(folder, name, it)
}

// followDatabases leaves the sidecars of a database that the script has only read, since a log may hold rows that the database lacks.
func (m *merge) followDatabases() {
	for _, name := range m.names {
		main := mainOf(name)
		if main == name || !m.final[main].isFile() && !m.theirs[main].isFile() {
			continue
		}
		hasRows := func(name string) bool { return m.changed[name] && m.final[name].Size > 0 }
		if m.changed[main] && !m.isFirst(m.Private, main, m.final[main]) || hasRows(main+"-wal") || hasRows(main+"-journal") {
			m.changed[name] = m.changed[name] || !m.final[name].exists()
		} else if m.theirs[main+"-wal"].Size > 0 || !m.isFirst(m.Root, main, m.theirs[main]) || isLocked(m.inTheirs(main)) {
			m.changed[name], m.changed[main] = false, false
		}
	}
}

// isLocked reports whether another process has a lock on a file, as on a database that it has open.
func isLocked(path string) bool {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK|unix.O_NOFOLLOW, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	return unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK
}

// takeMovedBack counts as changed each first file that the crash has left under a name which the script has since given up.
func (m *merge) takeMovedBack() (isAny bool) {
	leaving := map[uint64]version{}
	for _, name := range m.due {
		if it := m.theirs[name]; it.exists() && !m.isFirst(m.Root, name, it) {
			leaving[it.Inode] = it
		}
	}
	for name, first := range m.Files {
		it, isLeaving := leaving[first.Inode]
		if isLeaving && it.Look == first.Look && m.final[name].exists() && !m.changed[name] && m.theirs[name].Inode != first.Inode {
			m.changed[name], m.moved[name], isAny = true, true, true
		}
	}
	return isAny
}

func (m *merge) decide() {
	m.due, m.withheld, m.spared, m.strays = nil, nil, nil, nil
	wanted, contested := map[string]bool{}, map[string]bool{}
	for _, name := range m.names {
		if _, isRestored := m.restored[name]; isRestored && !m.changed[name] {
			wanted[name] = m.weighRestored(name)
		} else if m.changed[name] && !m.isSame(name) {
			wanted[name] = m.weighWritten(name)
		}
		if wanted[name] && m.isContested(name) {
			contested[mainOf(name)] = true
		}
	}
	for name, it := range m.theirs { // A folder cannot give way while it holds another's file.
		if it.exists() && !it.Mode.IsDir() && (!wanted[name] || contested[mainOf(name)]) {
			for folder := filepath.Dir(name); folder != "."; folder = filepath.Dir(folder) {
				contested[folder] = contested[folder] || m.final[folder].exists() && !m.final[folder].Mode.IsDir()
			}
		}
	}
	due := map[string]bool{}
	for _, name := range m.names {
		if !wanted[name] {
			continue
		}
		isContested, lacking := contested[mainOf(name)], []string{name}
		for folder := filepath.Dir(name); folder != "."; folder = filepath.Dir(folder) {
			if it := m.theirs[folder]; !it.exists() {
				lacking = append(lacking, folder)
			} else if !it.Mode.IsDir() && !due[folder] {
				isContested = true
			}
		}
		switch ours := m.final[name]; {
		case !isContested:
			for _, each := range lacking {
				due[each] = true
			}
		case !ours.exists():
			m.spared = append(m.spared, name)
		case !ours.Mode.IsDir():
			m.withheld = append(m.withheld, name)
		}
	}
	m.due = slices.Sorted(maps.Keys(due))
}

// weighWritten reports whether the user's folder is to get a name that the script has written. If that has its first content again,
// only what the job itself has left there gives way.
func (m *merge) weighWritten(name string) bool {
	ours, theirs := m.final[name], m.theirs[name]
	switch {
	case !ours.exists() || !m.isFirst(m.Private, name, ours):
		return true
	case theirs.exists() && m.mayBeOthers(name):
		return false
	case m.ours[name] || m.mentioned[name] || m.wasMoved(name):
		return true
	case theirs.exists() && !ours.Mode.IsDir():
		m.withheld = append(m.withheld, name)
	}
	return false
}

// weighRestored does likewise for what a skipped step has put back, and somebody else may have written.
func (m *merge) weighRestored(name string) bool {
	ours, theirs, ranProgram := m.final[name], m.theirs[name], m.restored[name]
	switch {
	case !ours.exists():
	case ranProgram && (!theirs.exists() || theirs.Size < ours.Size && m.begins(name) && !m.mayBeOthers(name)): // A power cut may shorten it.
		return true
	case !ours.isFile() || begins(m.inTheirs(name), m.inCopy(name)) || m.isFirst(m.Private, name, ours):
	case theirs.exists() && name == mainOf(name) && !m.begins(name) && (ranProgram || m.mayBeSuccessors(name, theirs)) && !hasLinesOf(m.inTheirs(name), m.inCopy(name)):
		m.withheld = append(m.withheld, name)
	default:
		m.strays = append(m.strays, name)
	}
	return false
}

// hasLinesOf reports whether a file has all of another's lines, in order. The steps then only saw parts of a log that has gone on.
func hasLinesOf(whole, part string) bool {
	var lines [2]*bufio.Scanner
	for i, path := range []string{whole, part} {
		file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
		if err != nil {
			return false
		}
		defer file.Close()
		lines[i] = bufio.NewScanner(file)
	}
	for lines[1].Scan() {
		for found := false; !found; found = bytes.Equal(lines[0].Bytes(), lines[1].Bytes()) {
			if !lines[0].Scan() {
				return false
			}
		}
	}
	return lines[1].Err() == nil
}

// isSame reports whether the user's folder has the script's content under a name.
func (m *merge) isSame(name string) bool {
	ours, theirs := m.final[name], m.theirs[name]
	if ours.isFile() && theirs.isFile() {
		return ours.Size == theirs.Size && m.begins(name)
	}
	return ours.exists() == theirs.exists() && ours.Mode.Type() == theirs.Mode.Type() && (ours.Link == theirs.Link || m.linkOf(name) == theirs.Link)
}

// linkOf has a link into the copy lead into the user's folder.
func (m *merge) linkOf(name string) string {
	link := m.final[name].Link
	if link != "" && isWithin(link, m.Private) {
		return m.Root + link[len(m.Private):]
	}
	return link
}

// isContested reports whether the script's version would take the place of somebody else's work.
func (m *merge) isContested(name string) bool {
	switch theirs := m.theirs[name]; {
	case !theirs.exists() || theirs.Mode.IsDir() || m.begins(name):
		return false
	case theirs.isFile() && isLocked(m.inTheirs(name)):
		return true
	case m.isFirst(m.Root, name, theirs):
		return false
	}
	return m.mayBeOthers(name) || m.Files[mainOf(name)+"-wal"].Size > 0 && !strings.HasSuffix(name, "-shm") // Another had that database open.
}

// mayBeOthers reports whether the user's version may be somebody else's than an earlier start's.
func (m *merge) mayBeOthers(name string) bool {
	it := m.theirs[name]
	switch {
	case m.isPublished(name):
		return false
	case it.Modified > m.until || m.others[name] || m.hadCompany(name) && !m.ours[name]:
		return true
	case it.Changed > m.until: // It was moved here, unless it was only linked or given a mode.
		return it.Modified < m.began || m.theirs[filepath.Dir(name)].Modified > m.until && it.Mode == m.final[name].Mode && linksOf(m.inTheirs(name)) == 1
	}
	for folder := filepath.Dir(name); folder != "." && it.Changed < m.began; folder = filepath.Dir(folder) { // It came with a folder.
		if it := m.theirs[folder]; it.Changed > m.until && it.Inode != m.Files[folder].Inode {
			return true
		}
	}
	return false
}

// isPublished reports whether the user's version is what an earlier resume has brought back, or had begun to.
func (m *merge) isPublished(name string) bool {
	it := m.theirs[name]
	if slices.ContainsFunc(m.Published[name], func(then Look) bool { return it.Link == then.Link && (it.Link != "" || it.hasSameData(then)) }) {
		return true
	}
	return m.Publishing[name] && slices.ContainsFunc(m.Earlier, func(earlier string) bool {
		path := filepath.Join(earlier, name)
		return versionOf(path).Inode != it.Inode && begins(path, m.inTheirs(name))
	})
}

// begins reports whether the script's file begins with all that the user's has.
func (m *merge) begins(name string) bool {
	return m.theirs[name].isFile() && begins(m.inCopy(name), m.inTheirs(name))
}

// outfit returns the script's version of a name, with the mode and the group of whoever has changed those.
func (m *merge) outfit(name string) version {
	it, theirs, given, first := m.final[name], m.theirs[name], m.given[name], m.Files[name]
	if it.Link = m.linkOf(name); !theirs.exists() || theirs.Mode.Type() != it.Mode.Type() || it.Link != "" {
		return it
	}
	isChanged := func(now, was version) bool {
		switch {
		case was.exists() && was.Mode.Type() == now.Mode.Type():
			return now.Mode != was.Mode
		case now.Mode.IsDir():
			return now.Mode.Perm() != 0o777&^umask
		}
		return now.Mode != 0o666&^umask
	}
	isLater, isScripts := theirs.Changed > m.until, isChanged(it, given)
	if it.Group == given.Group || isLater && !given.exists() {
		it.Group = theirs.Group
	}
	// A folder's time of change also moves with what it holds.
	isCrashs := (isScripts || m.modes[name]) && (!isLater || m.modes[name] && it.Mode.IsDir() && theirs.Changed == theirs.Modified)
	// A file's also moves when it gets another name.
	isCrashs = isCrashs || it.isFile() && m.givenModes[fmt.Sprintf("%o/%s", theirs.Mode.Perm(), name)] && linksOf(m.inTheirs(name)) > 1
	if isChanged(theirs, first) && !isCrashs || !isScripts && given.exists() && !m.modes[name] {
		it.Mode = theirs.Mode
	}
	return it
}
