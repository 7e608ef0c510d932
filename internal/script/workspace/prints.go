package workspace

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"
)

// First is what a job's record says of the files that it first found. By it a machine without the job's cache tells those from
// the job's own work, in a folder that may have been moved or copied after a crash.
type First struct {
	// Prints are those of Workspace.Prints. A job has none if an earlier release began it, or it began without a baseline.
	Prints []byte
	// Site is where the job found them, or could not list them. It is empty if only runners have run the job.
	Site
	// IsRecordOnly says that it was submitted for a runner, and so found only its recorded files.
	IsRecordOnly bool
	// Read names some that its script has read, and that the record lacks.
	Read []string
}

// printBytes are those of one file's print: the start of a hash of its name, and of one of its state.
const printBytes = 8

func short(text string) uint32 {
	sum := sha256.Sum256([]byte(text))
	return binary.BigEndian.Uint32(sum[:])
}

// namesOf returns a path from each of the site's folders that has it.
func (w *Workspace) namesOf(path string) (names []string) {
	for _, home := range w.homes {
		if path != home && isWithin(path, home) {
			names = append(names, nameIn(home, path))
		}
	}
	return names
}

// stateOf is the same for a renamed file, unless that is empty. Nothing can be guessed from it of what may be a secret.
func (w *Workspace) stateOf(b *baseline, name string) uint32 {
	switch it, kept := b.Files[name], b.Kept[name]; {
	case !it.isFile() || w.start.MayBeSecret(name):
		return 0
	case it.Size == 0:
		return short(filepath.Base(name))
	case kept.Hash == "" && b.Hashed[name] != "":
		return short(b.Hashed[name])
	case kept.Hash == "":
		return stateOfLarge(it)
	default:
		return short(kept.Hash)
	}
}

func stateOfLarge(it version) uint32 {
	return short(fmt.Sprint(it.Size, it.Modified/int64(time.Second)))
}

// Prints describes the baselines for First, unless one is missing or in doubt.
func (w *Workspace) Prints() (prints []byte) {
	var all []uint64
	for _, r := range w.roots {
		if !r.isVouchedFor() {
			return nil
		}
		for name := range r.Files {
			for _, each := range w.namesOf(filepath.Join(r.Root, name)) {
				all = append(all, uint64(short(each))<<32|uint64(w.stateOf(r.baseline, name)))
			}
		}
	}
	slices.Sort(all)
	for _, each := range slices.Compact(all) {
		prints = binary.BigEndian.AppendUint64(prints, each)
	}
	return prints
}

// IsAllRecorded reports whether Prints and Digest tell of no file that the record lacks.
func (w *Workspace) IsAllRecorded() bool {
	for _, r := range w.roots {
		for name, it := range r.Files {
			if !it.Mode.IsDir() && !slices.ContainsFunc(w.namesOf(filepath.Join(r.Root, name)), w.start.IsRecorded) {
				return false
			}
		}
	}
	return true
}

// states has those of the first files, by the hashes of their names.
type states map[uint32][]uint32

func (f First) states() states {
	all := states{}
	for each := range slices.Chunk(f.Prints[:len(f.Prints)/printBytes*printBytes], printBytes) {
		name := binary.BigEndian.Uint32(each)
		all[name] = append(all[name], binary.BigEndian.Uint32(each[printBytes/2:]))
	}
	return all
}

// compare says whether the job first found a name of a baseline, and whether as it is there.
func (w *Workspace) compare(first states, b *baseline, name string) (wasThere, isSame bool) {
	path, it := filepath.Join(b.Root, name), b.Files[name]
	for _, each := range w.namesOf(path) {
		if w.start.IsRecorded(each) { // Those are checked whole.
			return true, true
		}
		for _, state := range first[short(each)] {
			wasThere, isSame = true, isSame || !it.isFile() || state == w.stateOf(b, name) || state == stateOfLarge(it)
		}
	}
	if wasThere && !isSame && b.Kept[name].Hash == "" && b.Hashed[name] == "" && it.Size <= hashedBytes { // It may have lain in memory then.
		state := short(b.hashNow(name, it))
		isSame = slices.ContainsFunc(w.namesOf(path), func(each string) bool { return slices.Contains(first[short(each)], state) })
	}
	return wasThere, isSame
}

// mayHaveMoved returns those of the site's folders that may be the job's first ones under another name.
func (w *Workspace) mayHaveMoved() []string {
	switch first := w.start.First; {
	case first.Folder == "":
		return nil
	case resolved(first.Folder) == resolved(first.Working):
		return []string{resolved(w.start.Folder)}
	}
	return w.homes
}

// Incomparable is the error for a folder that is new to the job, and cannot be its first one, but that cannot be listed or kept.
type Incomparable struct{ error }

// keepToFirst leaves in a new baseline only what the job first found. The script then begins without the rest, as it would in its first folder.
func (w *Workspace) keepToFirst(r *root, isKept bool) error {
	first, moved := w.start.First.states(), w.mayHaveMoved()
	mayBeFirst := slices.ContainsFunc(moved, func(home string) bool { return w.rootOf(home) == r })
	if !isKept {
		err := fmt.Errorf("%s cannot be compared with what the job first found, as it has over 100,000 files or the cache cannot take it; %s", r.Root, otherWays)
		if !mayBeFirst {
			return Incomparable{err}
		}
		return err
	} else if len(first) == 0 && (!w.start.First.IsRecordOnly || w.start.First.Folder != "") {
		w.distrust(r, w.homes)
		return nil
	}
	lacking, strangers := maps.Clone(first), map[string]uint32{}
	for _, name := range slices.Backward(r.Files.names()) {
		path := filepath.Join(r.Root, name)
		for _, each := range w.namesOf(path) {
			delete(lacking, short(each))
		}
		wasThere, isSame := w.compare(first, r.baseline, name)
		switch {
		case isSame:
		case wasThere:
			r.doubt(name, r.Files[name].Size)
		default:
			strangers[name] = w.stateOf(r.baseline, name)
			delete(r.Files, name)
			delete(r.Kept, name)
		}
	}
	supplied, err := w.supplyRemoved(r)
	if err != nil {
		return err
	}
	for _, name := range supplied {
		for _, each := range w.namesOf(filepath.Join(r.Root, name)) {
			delete(lacking, short(each))
		}
	}
	if len(strangers)+len(r.Doubted) == 0 {
		return nil
	} else if renamed := lacking.among(strangers); renamed != nil && mayBeFirst {
		return fmt.Errorf("the job found %s under another name, and may have renamed it; put that back, or %s", filepath.Join(r.Root, someOf(renamed)), otherWays)
	}
	for _, name := range w.start.First.Read { // The job may have removed it since.
		for _, home := range moved {
			path := filepath.Join(home, name)
			if filepath.IsLocal(name) && lacking[short(name)] != nil && w.rootOf(path) == r && !w.hasAnywhere(name) && exists(filepath.Dir(path)) && w.start.CanMount() {
				r.doubt(nameIn(r.Root, path), 0)
			}
		}
	}
	if w.keepFolders(r); mayBeFirst { // What lies there now gives way to the job's files, like what a crash leaves in its first folder.
		touch(w.store.signOf(r.Root), time.Now().UnixNano(), true)
	}
	return nil
}

// doubtLarge is for a folder with its first digest, which has only the sizes of the files that were not kept.
func (w *Workspace) doubtLarge(r *root) {
	first := w.start.First.states()
	for name, it := range r.Files {
		if it.isFile() && r.Kept[name].Hash == "" {
			if wasThere, isSame := w.compare(first, r.baseline, name); wasThere && !isSame {
				r.doubt(name, it.Size)
			}
		}
	}
}

func (w *Workspace) hasAnywhere(name string) bool {
	return slices.ContainsFunc(w.homes, func(home string) bool { return exists(filepath.Join(home, name)) })
}

// keepFolders gives a baseline back those in which its files and the site lie.
func (w *Workspace) keepFolders(r *root) {
	needed := r.Files.names()
	for _, home := range w.homes {
		if home != r.Root && w.rootOf(home) == r {
			needed = append(needed, filepath.Join(nameIn(r.Root, home), "any"))
		}
	}
	for _, name := range needed {
		for name = filepath.Dir(name); name != "." && !r.Files[name].exists(); name = filepath.Dir(name) {
			r.Files[name] = r.now[name]
		}
	}
}

// among returns the names that have one of these states.
func (s states) among(files map[string]uint32) (names []string) {
	has := map[uint32]bool{}
	for _, some := range s {
		for _, state := range some {
			has[state] = state != 0
		}
	}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if has[files[name]] {
			names = append(names, name)
		}
	}
	return names
}

// doubt gives a name a version that no file has, so that a copy gets a stand-in.
func (r *root) doubt(name string, size int64) {
	delete(r.Kept, name)
	delete(r.Hashed, name)
	r.Files[name], r.Doubted[name] = version{Look: Look{Mode: 0o600, Size: size, Modified: 1}}, r.now[name]
}

// review takes each doubted file that the user has put back since, and does without each that she has removed.
func (w *Workspace) review(r *root) error {
	first, isChanged := w.start.First.states(), false
	for name, then := range maps.Clone(r.Doubted) {
		it := r.now[name]
		if it == then {
			continue
		}
		isChanged = true
		delete(r.Files, name)
		if delete(r.Doubted, name); !it.exists() {
			continue
		} else if err := r.add(listing{name: it}); err != nil {
			return err
		} else if _, isSame := w.compare(first, r.baseline, name); !isSame {
			r.doubt(name, it.Size)
		}
	}
	if !isChanged {
		return nil
	}
	return r.save()
}
