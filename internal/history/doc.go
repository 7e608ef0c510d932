// Package history reads the journal's past: by lane, by cell and by checkpoint.
//
// This package holds only the interfaces and what their users share, so that replay can depend on it. Below it:
//
//   - index follows one replica of a lane, and answers from its log or the archive.
//   - catalog remembers every job and fault.
//   - cluster is the Source that routes each call to a replica, and the service that it calls.
//   - keeper runs all of these on a journal node.
package history
