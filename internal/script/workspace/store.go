package workspace

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// Store is what the user's cache has of one job:
//
//	jobs/JOB/site-*           the folders in which its script has lain and worked
//	jobs/JOB/contents/HASH    what its steps wrote
//	jobs/JOB/FOLDER/          a baseline
//	jobs/JOB/turn             the number of the start that owns its folders
//	folders/FOLDER/JOB*       when it ran in a folder, and which files it named there
//	kept/JOB/                 its own folder, if the user cannot write in hers; no sweep removes that
type Store struct {
	cache, key string
	job        uint64
}

// StoreOf tells jobs of different clusters apart by their times.
func StoreOf(cache string, job uint64, submitted time.Time) Store {
	return Store{cache, fmt.Sprint(job, "-", submitted.UnixNano()), job}
}

func (s Store) path(names ...string) string {
	return filepath.Join(append([]string{s.cache, "jobs", s.key}, names...)...)
}

func (s Store) ownFolder() string {
	return filepath.Join(s.cache, "kept", fmt.Sprint(OwnPrefix, s.key))
}

func (s Store) markOf(at Site) string {
	return s.path("site-" + shortHash(resolved(at.Folder)+"\x00"+resolved(at.Working)))
}

// Knows reports whether a start has kept baselines for just this site.
func (s Store) Knows(at Site) bool { return exists(s.markOf(at)) }

func (s Store) baselines() (all []*baseline) {
	entries, _ := os.ReadDir(s.path()) // It may have none.
	for _, entry := range entries {
		if b, err := loadBaseline(s.path(entry.Name())); err == nil && exists(b.pack()) {
			all = append(all, b)
		}
	}
	return all
}

// Forget frees the cache of a job that has ended. It returns the copies that stay, since they have what an interrupted resume wrote.
func (s Store) Forget() (copies []string) {
	for _, b := range s.baselines() {
		b.prune()
		copies = append(append(copies, b.Earlier...), b.Private)
	}
	copies = slices.DeleteFunc(copies, func(path string) bool { return !exists(path) })
	if slices.ContainsFunc(copies, func(path string) bool { return isWithin(path, resolved(s.path())) }) { // An earlier release put it there.
		return copies
	}
	entries, _ := os.ReadDir(s.path()) // It may have none.
	_ = RemoveAll(s.path())            // A later sweep tries again.
	for _, entry := range entries {
		s.forgetSigns(entry.Name())
	}
	return copies
}

const (
	// A sweep asks about sweptAtOnce jobs. After abandonedAfter without a start, a baseline goes whatever became of its job.
	sweptAtOnce    = 8
	abandonedAfter = 180 * 24 * time.Hour
)

// Sweep forgets a few other jobs that have ended while no command ran them here.
func (s Store) Sweep(hasEnded func(job uint64, submitted time.Time) bool) {
	entries, _ := os.ReadDir(filepath.Join(s.cache, "jobs")) // It may have none.
	entries = slices.DeleteFunc(entries, func(entry os.DirEntry) bool { return entry.Name() == s.key })
	rand.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	for _, entry := range entries[:min(len(entries), sweptAtOnce)] {
		var (
			job       uint64
			submitted int64
		)
		_, unnamed := fmt.Sscanf(entry.Name(), "%d-%d", &job, &submitted)
		found, err := entry.Info()
		if cmp.Or(unnamed, err) != nil {
			continue
		}
		other := StoreOf(s.cache, job, time.Unix(0, submitted))
		if !other.isRunning() && (time.Since(found.ModTime()) > abandonedAfter || hasEnded(job, time.Unix(0, submitted))) {
			other.Forget()
		}
	}
}

func resolved(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		return target
	}
	return path
}
