// Package load offers a workload to a cluster, as researchers and device
// providers would, and notes what it offered and how long the answers took.
// It judges nothing: package check does that from the Outcome.
//
// Devices and clients draw their inputs lazily from their own clocks. When the
// cluster pushes back, inputs fall behind their due times instead of piling up
// in memory, and the waits, which count from those times, show it.
package load
