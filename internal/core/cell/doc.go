// Package cell is the machine that runs one part of one job: its processes,
// timers, reservations and links. It is pure. All that it does is a function of
// the inputs that it is given, and is written down as records.
// docs/programs.md describes the behaviour that programs see.
//
// # Duties of the caller
//
// Package shard is the one caller. For every epoch in which the cell has an
// input, and for the first marker whose time is at or past Wake, it calls
//
//	c.Begin(epoch, time, rules)
//	c.Apply(decisions)      // if there are any
//	c.Run(fuel)             // until settled
//	c.Apply(input)          // each further input in turn,
//	c.Run(fuel)             // each until settled
//	c.Flush()
//	block := c.Records()
//	c.Close()
//
// Save is for the time between Close and the next Begin.
//
// # Steps
//
// A process runs from its wake to its next blocking call, and no other process
// runs meanwhile. Host calls only note what the step wants to do (effect.go);
// it is all done when the step ends, or none of it if the step fails.
package cell
