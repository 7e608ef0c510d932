// Package load offers a workload to a cluster, as researchers and device
// providers would, and notes what it offered and how long the answers took.
// It judges nothing: package check does that from the Outcome.
//
// Jobs and client messages fall due by the run's clock, whatever the cluster does. Devices draw their results
// lazily, so when an agent pushes back, those fall behind instead of piling up. Every wait counts from the due time.
package load
