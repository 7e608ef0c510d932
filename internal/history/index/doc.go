// Package index follows one replica of a lane, and finds things in its past.
//
// The lane is cut into segments by a rule that reads only the lane, so every
// replica cuts it alike and builds the same bytes. The open segment's index is
// in memory. A closed one's is a file, and a row of a table that is searched on
// disk, so memory does not grow with the lane.
//
// All of it is derived, and nothing is synced. Whatever fails its checksum is
// built again from the log, or taken from the archive if the log has let it go.
package index
