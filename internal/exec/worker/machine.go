package worker

import (
	"time"

	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// A worker that has copies on a machine that others use too tells of its use every sharingEvery.
const sharingEvery = 500 * time.Millisecond

// Cores are those that a worker may run on.
type Cores struct {
	// ID is the same for workers that have the same.
	ID    uint64
	Count int
	// Used is all the processor time that the worker has had.
	Used time.Duration
}

// machine is the part of the manager that knows whom it shares its cores with.
type machine struct {
	// read is Config.Machine.
	read func() Cores
	// cores were read at the uptime readAt. The worker had used so many millicores since the reading before.
	cores      Cores
	readAt     time.Duration
	millicores int
	// sharing is the control lane's last word.
	sharing *meshpb.Sharing
}

func (m *machine) describe(to *meshpb.Enlist, now time.Duration) {
	if m.read != nil && (m.cores.ID == 0 || now-m.readAt >= sharingEvery/2) {
		cores := m.read()
		if m.cores.ID != 0 {
			m.millicores = int(1000 * (cores.Used - m.cores.Used) / (now - m.readAt))
		}
		m.cores, m.readAt = cores, now
	}
	to.Machine, to.MachineCores, to.UsedMillicores = m.cores.ID, uint32(m.cores.Count), uint32(m.millicores)
}
