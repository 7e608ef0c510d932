package identity

import "github.com/reprise-grid/reprise/internal/platform/disk"

// heededFile names the lineage in which the node has seen the archive's notices of amendments repeated.
const heededFile = "heeded"

// Unheeded reports whether a recovery or a restore began the node's lineage, and NoteHeeded has not been called in it.
func (r *Record) Unheeded() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if origin := r.origin(); origin == nil || origin.Founded && len(origin.Cuts)+len(origin.Ended) == 0 {
		return false
	}
	lineage, err := disk.ReadChecked(r.Disk, heededFile)
	return err != nil || string(lineage) != word(r.known.Name)
}

// HadArchive reports whether some node has seen any archive to be the cluster's, whatever is configured now.
func (r *Record) HadArchive() bool {
	known := r.introduction.Load()
	return known.Archive != "" || isRestoreWord(known.Name.Lineage)
}

// NoteHeeded spares the node's later starts the wait for the archive.
func (r *Record) NoteHeeded() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return disk.WriteChecked(r.Disk, heededFile, []byte(word(r.known.Name)))
}
