// Package disk is the file system as nodes use it, so that tests can make it
// fail, stall and forget unsynced writes.
package disk

import "io"

// FS is a node's data folder. Names use slashes and are relative to it.
// Its methods, and those of its files, are safe for concurrent use.
type FS interface {
	// Create makes an empty file, and any folders above it, replacing what was there.
	Create(name string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(name string) (File, error)
	// List returns the sorted names of the files in a folder; none if it is missing.
	List(dir string) ([]string, error)
	Remove(name string) error
	// RemoveAll removes a folder, if it exists, and all beneath it.
	RemoveAll(dir string) error
	Rename(from, to string) error
	// Link gives a file a second name. Neither may be written afterwards.
	Link(from, to string) error
	// SyncDir makes the creations, renames and removals in a folder durable, and the folder itself.
	SyncDir(dir string) error
	// Free returns the bytes that can still be written.
	Free() (int64, error)
}

// File is an open file.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	// Sync makes what was written durable.
	Sync() error
}
