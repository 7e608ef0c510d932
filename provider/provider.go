// Package provider puts a provider's own devices on a Reprise cluster.
//
// An operator issues credentials with `reprise cluster add-agent PROVIDER`. The provider writes a Run function for
// each device, and calls [Serve]. The kit then follows the schedule, calls Run at most once for each command and only
// inside its window, refuses commands that cannot fit, and journals results and outages.
package provider

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/node"
	"github.com/reprise-grid/reprise/internal/node/config"
)

// Config says which agent to be.
type Config struct {
	// Cluster is the path of the cluster's reprise.toml, which names the folder of credentials.
	Cluster string
	// Node is the agent's name, such as agent-3. Its certificate names the provider.
	Node string
	// Standby leaves the devices to any other process that serves as this agent, and takes over when that dies or hands over.
	// Until then neither Run nor Check is called. It is refused if that process has a device which this one lacks.
	// Without Standby, such a process is asked to hand over.
	Standby bool
	// StopsWithin is how long the equipment may go on after Run's context ends, or this process dies. A successor waits for the longer
	// of its own and its predecessor's. With 0 in either it also waits for the window's end, so after a crash the device is idle for the rest of an open window.
	StopsWithin time.Duration
	// Release names the provider's build in `reprise cluster`.
	Release string
	// Log defaults to JSON lines on standard error.
	Log *slog.Logger
}

// Device is one piece of equipment.
type Device struct {
	// Name is known to the cluster as PROVIDER/Name.
	Name   string
	Domain reprisev1.Domain
	// Size counts its qubits or oscillators.
	Size int
	// Run carries out one command, and returns its outcome as a value for encoding/json, in which floats stay floats.
	// An error or a panic fails only that command.
	// The context ends with the window: stop then, since the device's next command waits for Run to return.
	// If that takes over five seconds, the device is down until it does. The context also ends after eleven seconds without
	// news from the cluster. An outcome that Run still returns then is delivered.
	Run func(context.Context, *Command) (any, error)
	// Check, if set, is called about once a second, even during Run, and after Run fails. An error, or no answer
	// in 30 seconds, takes the device down and revokes its windows, until a later call succeeds. A call that has
	// not answered by then may still be under way during later ones.
	Check func(context.Context) (Status, error)
	// Streams says that Run reports shots as it takes them. A streamed command then runs if one shot fits its window.
	// It is off, as a Run that reports only at its end would lose every shot at the window's end: set it if yours reports as it goes.
	// Gain not measured (journal/long-commands.md).
	Streams bool
	// Together is how many circuits RunTogether takes as one job. It is for equipment on which each job has a cost, and 0 means none.
	Together int
	// RunTogether stands in for Run if several circuits are next, with the same Shots and Stream, and should fit the window. It may only
	// read them. It runs the first so many, and gives each of those a result. That says that the rest have not run, so they come again.
	// With no result at all, the first half come again, down to one for Run. An error or a panic fails them all, since any may have run.
	RunTogether func(context.Context, []*Command) ([]Result, error)
}

// Status is what a working device says of itself. The kit keeps the latest, and nobody may change it afterwards.
type Status struct {
	// Target is what researchers compile for. Its durations also let the kit refuse a command that is too long.
	Target *reprisev1.DeviceTarget
	// Settings, if not nil, are journaled as JSON beside the results that follow. Put the calibration here.
	Settings any
}

// Serve runs the agent until the context ends, or until it fails. If it is drained, or another process takes its place, it becomes a standby.
// When the context ends, running commands have three seconds to finish, and the windows are handed over.
func Serve(ctx context.Context, c Config, devices ...Device) error {
	id, err := model.ParseNode(c.Node)
	if err != nil || id.Role() != model.Agent {
		return fmt.Errorf("%q is not an agent's name, such as agent-3; `reprise cluster add-agent` gives one", c.Node)
	}
	if c.StopsWithin < 0 {
		return fmt.Errorf("the time within which the equipment stops cannot be %v", c.StopsWithin)
	} else if err := checkDevices(devices); err != nil {
		return err
	}
	cluster, err := config.Load(c.Cluster)
	if err != nil {
		return err
	}
	if c.Log == nil {
		c.Log = node.NewLog(os.Stderr, id)
	}
	if c.StopsWithin == 0 {
		c.Log.Info("after a crash, each device stays idle until its open window ends; to shorten that, say with stops_within how soon the equipment stops")
	}
	return node.Run(ctx, node.Options{
		Cluster: cluster, ID: id, Release: c.Release, Log: c.Log, Standby: c.Standby,
		StopsWithin: cmp.Or(c.StopsWithin, stopPatience), MayNotStop: c.StopsWithin == 0,
		Devices: func(provider string) []*reprisev1.Device { return describe(provider, devices) },
		Driver:  func(provider string) (agent.Driver, error) { return newDriver(ctx, provider, devices, c.Log) },
	})
}
