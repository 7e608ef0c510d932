// Package trace is the history of an audit: all that its clients and devices sent
// and got back, the faults that were injected, and what the cluster showed afterwards.
// It holds observations only. Package judge draws the conclusions.
package trace

import (
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// Check names what a finding is about: one of the five promises, or a claim beside them.
type Check string

// The checks. Timing alone depends on the speed of the machine.
const (
	Saved       Check = "saved"
	Replay      Check = "replay"
	Delivery    Check = "delivery"
	Containment Check = "containment"
	Telemetry   Check = "telemetry"
	Calendar    Check = "calendar"
	Answers     Check = "answers"
	Recovery    Check = "recovery"
	Limits      Check = "limits"
	Access      Check = "access"
	Timing      Check = "timing"
)

// Checks lists them in the order of a report.
var Checks = []Check{Saved, Replay, Delivery, Containment, Telemetry, Calendar, Answers, Recovery, Limits, Access, Timing}

// ForGood is the detail of an outage in which a provider gives up all its windows.
const ForGood = "injected by the audit, for good"

// Trace is one run. Its times count from Began, on one monotonic clock; 0 means never.
type Trace struct {
	Scenario string
	Seed     uint64
	Began    time.Time
	// Complete says that the run got to its end, and read everything back.
	Complete bool

	Jobs      []*Job
	Inputs    []*Input
	Replies   []Reply
	Sightings []Sighting
	Probes    []Probe
	Commands  []Command
	Views     []*View
	Faults    []*Fault
	// Outages holds the devices of each failure that a provider reported.
	Outages [][]string
	Trials  []Trial
	// Warned holds when each provider was told that replies may be lost, or was killed.
	Warned map[string][]time.Duration

	// Log is the records of the grid and of the audit's jobs from FirstEpoch through LastEpoch, read at the end.
	FirstEpoch, LastEpoch uint64
	Log                   []Entry
	// Listed holds the ids that the cluster lists for each request id at the end.
	Listed  map[string][]uint64
	Replays []Rerun
	WhatIfs []WhatIf
	// PeakMemory is the most resident bytes seen for each node.
	PeakMemory map[string]uint64
}

// Job is an acknowledged submission of the audit's program.
type Job struct {
	ID        uint64
	RequestID string
	Parts     int
	// Service is the job that it calls, if any.
	Service uint64
	// Salt is the start of its parts' chains, which is written in its program.
	Salt uint64
	// Movable and Spread say how it books.
	Movable, Spread bool
	// Finished and Cancelled say that this was asked for.
	Finished, Cancelled bool
}

// Input is a client's message or a device's result.
type Input struct {
	// Tag is unique, grows within a stream, and determines the payload.
	Tag int64
	// Part is the one that a message names, or that holds a result's window.
	Job  uint64
	Part uint32
	// Sender is a session or a provider. Reservation is 0 for a message.
	Sender      string
	Reservation uint64
	// Sent is the first attempt. Excused marks one whose sender was killed before an acknowledgement.
	Sent, Acknowledged time.Duration
	Excused            bool `json:",omitempty"`
	// Epochs holds the epoch of each copy in the journal itself.
	Epochs []uint64
}

// State is a part's tally just after it took a message. A run that was undone
// may have taken the same messages in the same order, but hardly at the same time.
type State struct {
	Count, Chain uint64
	// Micros is the logical time, since 1970.
	Micros int64
}

// Reply is what a program answered to an input.
type Reply struct {
	Tag int64
	At  time.Duration
	State
}

// Sighting is one answer about a job's state. An unspecified state means "not found".
type Sighting struct {
	Job uint64
	// Asked is 0 for a pushed report, which may lag.
	Asked, Answered time.Duration
	State           reprisev1.JobState
	Result          string `json:",omitempty"`
}

// Probe is one request to one node, with no retry.
type Probe struct {
	Endpoint        int
	Write           bool
	Asked, Answered time.Duration
	// Error is the code of a failure, or empty.
	Error string `json:",omitempty"`
}

// Command is one that a device was told to start.
type Command struct {
	Job                 uint64
	Part                uint32
	Reservation, Number uint64
	// At is the logical time by its agent, in nanoseconds.
	At int64
	// State is the latest that the part had when it gave the command, if any.
	State
}

// Fault is one injected failure. It lasts from Start to End, and the cluster is healthy again at Settled.
type Fault struct {
	Name, Node          string
	Start, End, Settled time.Duration
	// Single marks the failure of one node, which must not stall others.
	Single bool
	// Program marks a hostile job, which may stall others still less.
	Program  bool
	Silences []Silence
}

// Silence is a time in which a node has no right to acknowledge, nor with Reads, to answer.
type Silence struct {
	Endpoint int
	From, To time.Duration
	Reads    bool
}

// Trial is an experiment with one right outcome.
type Trial struct {
	Check           Check
	What, Want, Got string
}

// Rerun is the verdict of one replay: of a job, or with Job 0, of the grid.
type Rerun struct {
	Job, From, Epochs uint64
	Workers           int
	Hash              string
	// Problem is the divergence or the error.
	Problem string `json:",omitempty"`
}

// WhatIf is the verdict of one containment test.
type WhatIf struct {
	Fault          uint64
	Test, Compared int
	Breaches       []uint64
	Problem        string `json:",omitempty"`
}
