// Package history says how the journal's past is read: by lane, by cell and by checkpoint.
//
// It holds only the interfaces and what their users share, so that replay depends on no store.
// The packages in internal/history implement them, and call replay for what is not stored:
//
//   - index follows one replica of a lane, and answers from its log or the archive.
//   - catalog remembers every job and fault.
//   - cluster is the Source that routes each call to a replica, and the service that it calls.
//   - keeper runs all of these on a journal node.
package history
