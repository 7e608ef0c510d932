// Package files keeps jobs' files beside the journal, which has only their hashes.
//
// A file is cut into pieces, each stored once under a name that only its content gives. A claim lists a job's files with their
// pieces, and is all that lets that job read them. One researcher's files lie on the replicas of one data lane: their holders.
//
// What must be durable before what: a node saves a claim only after all its pieces, and a job's log names a file that it saved
// only once a majority of the holders have the claim. A lane's segment is archived only after the claims of its time. A node
// drops a claim only once it has read the files back from the archive, or has left the lane and every holder has them.
//
// Claims are only ever added, so holders need no order among them: each offers the others what it has. journal/files.md has the reasons.
package files
