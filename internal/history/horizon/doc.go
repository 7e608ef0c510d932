// Package horizon bounds a cluster's history.
//
// The journal decides what expires: the grid holds the horizon, which only moves forward, and refuses a hold behind it.
// A Collector then brings the archive in line, in this order:
//
//  1. It waits until a restore would have those decisions, the catalog and the horizon's checkpoint.
//  2. It copies the earlier inputs of the jobs that stay into extracts, and reads them back.
//  3. It creates the next record, which names all of that. Of two collectors, only one can.
//  4. It deletes what the archive's latest record does not need.
//
// One rule makes deleting safe: what one record does not need, no later record can. So a collector may stop at
// any step, run beside another, or wake up a year late, and needs no lock.
//
// Past answers for the epochs before the horizon, from the extracts.
package horizon
