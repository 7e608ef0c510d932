package replay_test

import (
	"context"
	"net"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

// uncut is a history of one stretch.
type uncut struct{ *journaltest.Journal }

func (uncut) Checkpoints(context.Context) ([]model.Epoch, error) { return nil, nil }

// onConnectedMachines replays a journal on machines that send each other their crossings.
func onConnectedMachines(t *testing.T, j *journaltest.Journal, count int) *replay.Report {
	t.Helper()
	node, err := new(net.ListenConfig).ListenPacket(t.Context(), "udp", "127.0.0.1:0")
	must(t, err)
	defer node.Close()
	src := uncut{j}
	options := outposts(t, count, func() history.Source { return src })
	options.WithoutCarried, options.Nodes = true, []*journalpb.JournalNode{{ApiAddress: node.LocalAddr().String()}}
	report, err := replay.Grid(t.Context(), src, options)
	must(t, err)
	return report
}

// A replay does not wait for its machines to connect, so a short one may be over first.
func TestMachinesSendCrossingsToEachOther(t *testing.T) {
	j := eventful(t, 2)
	for _, count := range []int{2, 5} {
		for tries, direct := 0, false; !direct; tries++ {
			report := onConnectedMachines(t, j, count)
			if report.Divergence != nil || report.Hash != j.EpochHashes[j.Epoch()] || tries == 20 {
				t.Fatalf("on %d machines, try %d: %+v", count, tries, report)
			}
			direct = report.DirectBytes > 0
		}
	}
}
