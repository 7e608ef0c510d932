// Package config reads and writes the one file that describes a cluster, and
// the folder of credentials that goes with it.
package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/usertext"
	"github.com/reprise-grid/reprise/internal/script/packages"
)

// FileName is the usual name of the file.
const FileName = "reprise.toml"

// Cluster is the content of the file. Every node reads the same one.
type Cluster struct {
	// ID is empty in a cluster that an earlier release founded.
	ID string `toml:"id,omitempty" comment:"Tells this cluster's folders and archive from any other's. Never edit it."`

	Credentials string `toml:"credentials" comment:"Folders, relative to this file. Each node keeps its data in data/NAME."`
	Data        string `toml:"data"`

	Lanes    int `toml:"lanes" comment:"The shape that the cluster is founded with. Never edit these or the founding journal nodes afterwards."`
	Replicas int `toml:"replicas"`
	// Semantics is the version that the cluster was founded with. 0 means 1.
	Semantics uint32 `toml:"semantics,omitempty"`

	Workers int `toml:"workers" comment:"How many workers it was founded with. Any node with a worker's certificate can join."`

	// FixedLanes keeps the cluster from adding lanes as its load grows.
	FixedLanes bool `toml:"fixed_lanes,omitempty"`

	Epoch           Duration `toml:"epoch,omitempty"`
	CheckpointEvery Duration `toml:"checkpoint_every,omitempty"`
	// TelemetryMiB bounds each node's cache of records; 0 means the default.
	TelemetryMiB int64 `toml:"telemetry_mib,omitempty"`
	// FilesMiB bounds each researcher's files on the journal nodes; 0 means the default.
	FilesMiB int64 `toml:"files_mib,omitempty"`
	// FilesMiBPerSecond bounds the files that a journal node writes while other jobs run; 0 means the default.
	FilesMiBPerSecond uint16 `toml:"files_mib_per_second,omitempty"`
	// NodeMemoryMiB is what each node may use; 0 means a share of its machine.
	NodeMemoryMiB int64 `toml:"node_memory_mib,omitempty"`
	// Archive is a folder or a URL. Without one, the journal stays on the nodes' disks.
	// It gives a backup, and bounds those disks, to which corvane adds over a terabyte a day. It is off, as only the operator knows a
	// place that outlives them: set it for any cluster that is to last (journal/archive.md).
	Archive string `toml:"archive,omitempty"`
	// KeepLocal is how long journal nodes keep what is archived; 0 means the default.
	KeepLocal Duration `toml:"keep_local,omitempty"`
	// ScrubEvery is how often a journal node reads its whole log, looking for damage; 0 means the default.
	ScrubEvery Duration `toml:"scrub_every,omitempty"`
	// ReplaceAfter is how long a journal node is silent before its replicas move; 0 means the default.
	ReplaceAfter Duration `toml:"replace_after,omitempty"`
	// PackageIndex has the packages that runners install for scripts. It is off, as only the operator knows whose code to trust:
	// set it once researchers need packages that no environment has (journal/packages.md).
	PackageIndex string `toml:"package_index,omitempty"`
	// Metrics is where each node serves metrics and health checks; empty means a free port on loopback.
	Metrics string `toml:"metrics,omitempty"`

	OperatorTokenHash string `toml:"operator_token_hash" comment:"The SHA-256 of the first operator's token."`

	// SignOn is nil unless people log in at an identity provider.
	SignOn *SignOn `toml:"sign_on,omitempty"`

	Zones map[string][]string `toml:"zones,omitempty" comment:"The zones that the cluster is founded with. Afterwards, change them with reprise cluster zone."`

	Journals []Journal `toml:"journal"`
	Agents   []Agent   `toml:"agent,omitempty"`

	// FirstRunners is how many get credentials from Create. The file does not list runners, since any with a certificate can join.
	FirstRunners int `toml:"-"`

	// dir is the folder of the file, and file its name if that is not the usual one.
	dir, file string
}

// Journal is one journal node.
type Journal struct {
	Name string `toml:"name"`
	// Mesh and API are the addresses at which others reach it.
	Mesh string `toml:"mesh"`
	API  string `toml:"api"`
	// Added marks a node that joined after the founding. Its entry only helps others to find the cluster.
	Added bool `toml:"added,omitempty"`
}

// Agent is one provider of simulated devices. Its certificate names the provider.
type Agent struct {
	Name     string             `toml:"name"`
	Quantum  int                `toml:"quantum"`
	Analog   int                `toml:"analog"`
	Qubits   int                `toml:"qubits,omitempty"`
	Settings map[string]float64 `toml:"settings,omitempty"`
	// Aer, if set, is a Python with Qiskit Aer. That then simulates the agent's one quantum device, and the agent has no others.
	Aer string `toml:"aer,omitempty"`
}

// Duration is written like "10ms". It is a struct, as the decoder would take a bare number for an integer type's nanoseconds.
type Duration struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	if d.Duration, err = time.ParseDuration(string(text)); err != nil {
		return fmt.Errorf(`%w; write it in quotes and with a unit, like "10ms" or "24h"`, err)
	}
	return nil
}

// Load reads and checks a file.
func Load(path string) (*Cluster, error) {
	text, err := usertext.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read the cluster's configuration: %w; `reprise up` or `reprise init` writes one", err)
	}
	c := &Cluster{dir: filepath.Dir(path), file: filepath.Base(path)}
	err = toml.NewDecoder(strings.NewReader(text)).DisallowUnknownFields().Decode(c)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		return nil, fmt.Errorf("%s has an unknown setting:\n%s", path, unknown.String())
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := bad.Position()
		return nil, fmt.Errorf("%s:%d:%d: %w", path, line, column, err)
	}
	if err == nil {
		err = c.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// Path returns where the file is.
func (c *Cluster) Path() string { return filepath.Join(c.dir, cmp.Or(c.file, FileName)) }

// Save writes the file into its folder.
func (c *Cluster) Save() error {
	if err := c.validate(); err != nil {
		return err
	}
	text, err := toml.Marshal(c)
	if err != nil {
		return err
	}
	return disk.WritePath(c.Path(), text, 0o644)
}

func (c *Cluster) validate() error {
	founders := len(slices.DeleteFunc(slices.Clone(c.Journals), func(j Journal) bool { return j.Added }))
	switch {
	case founders == 0:
		return errors.New("a cluster needs at least one journal node")
	case c.Lanes < 1 || c.Lanes > model.MaxLanes:
		return fmt.Errorf("lanes is %d; it must be from 1 to %d", c.Lanes, model.MaxLanes)
	case c.Replicas < 1 || c.Replicas > founders:
		return fmt.Errorf("replicas is %d; it must be from 1 to the number of founding journal nodes, %d", c.Replicas, founders)
	case c.Workers < 2:
		return fmt.Errorf("workers is %d; every cell runs on two, so at least 2 are needed", c.Workers)
	case c.Epoch.Duration != 0 && (c.Epoch.Duration < time.Millisecond || c.Epoch.Duration > 250*time.Millisecond):
		return errors.New("epoch must be from 1ms to 250ms")
	case c.NodeMemoryMiB != 0 && (c.NodeMemoryMiB < 1<<10 || c.NodeMemoryMiB > 1<<30):
		return fmt.Errorf("node_memory_mib is %d; it must be from 1024 to 1073741824, or left out", c.NodeMemoryMiB)
	case min(c.TelemetryMiB, c.FilesMiB) < 0 || min(c.CheckpointEvery.Duration, c.KeepLocal.Duration, c.ScrubEvery.Duration, c.ReplaceAfter.Duration) < 0:
		return errors.New("checkpoint_every, telemetry_mib, keep_local, replace_after and scrub_every cannot be negative")
	}
	seen := map[string]bool{}
	named := func(name string, role model.Role) error {
		if id, err := model.ParseNode(name); err != nil || id.Role() != role || seen[name] {
			return fmt.Errorf("%q must be a name like %s-1, used once", name, role)
		}
		seen[name] = true
		return nil
	}
	errs := []error{c.checkZones(), c.SignOn.check(), packages.CheckIndex(c.PackageIndex)}
	if _, _, err := net.SplitHostPort(c.Metrics); c.Metrics != "" && err != nil {
		errs = append(errs, fmt.Errorf(`metrics must be like ":7402" or "10.0.0.5:7402": %w`, err))
	}
	for _, j := range c.Journals {
		_, _, meshErr := net.SplitHostPort(j.Mesh)
		_, _, apiErr := net.SplitHostPort(j.API)
		errs = append(errs, named(j.Name, model.Journal), meshErr, apiErr)
	}
	for _, a := range c.Agents {
		errs = append(errs, named(a.Name, model.Agent))
		if a.Aer != "" && (a.Quantum != 1 || a.Analog != 0 || a.Qubits != 0 || len(a.Settings) > 0) {
			errs = append(errs, fmt.Errorf("%s has aer, so give it quantum = 1, and no analog, qubits or settings", a.Name))
		}
	}
	return errors.Join(errs...)
}

// Resolve turns a path in the file into one that the process can open.
func (c *Cluster) Resolve(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(c.dir, path)
}

// ArchiveLocation returns the archive's URL, or a path of its folder that the process can open.
func (c *Cluster) ArchiveLocation() string {
	if c.Archive == "" || strings.Contains(c.Archive, "://") {
		return c.Archive
	}
	return c.Resolve(c.Archive)
}

// DataDir returns a node's own folder.
func (c *Cluster) DataDir(id model.NodeID) string {
	return filepath.Join(c.Resolve(c.Data), id.String())
}

// ID returns the node that a validated name stands for.
func ID(name string) model.NodeID {
	id, _ := model.ParseNode(name)
	return id
}

// LaneSettings returns the settings of the cluster's lanes.
func (c *Cluster) LaneSettings() lane.Settings {
	settings := lane.Settings{Epoch: c.Epoch.Duration, CheckpointEvery: c.CheckpointEvery.Duration, Cores: runtime.GOMAXPROCS(0)}
	if !c.Journals[0].OnLoopback() {
		settings.CourierBytesPerS, settings.HeavyBytesPerS = heavyBytesPerS, heavyBytesPerS
	}
	return settings
}
