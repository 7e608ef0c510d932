package access

import (
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// MeshPolicy refuses the messages that are not a node's to send. Agents run at the
// providers, outside the cluster, so each is held to the agent protocol and to the
// provider in its certificate.
func MeshPolicy(from pki.Identity, to actor.Port, msg proto.Message) error {
	if from.Node.Role() == model.Runner {
		switch msg.(type) {
		case *reprisev1.NodeStatus, *meshpb.ClockSample:
			return nil
		}
		return fmt.Errorf("a runner may not send %s", proto.MessageName(msg))
	}
	if from.Node.Role() != model.Agent {
		return nil
	}
	switch m := msg.(type) {
	case *meshpb.WhoLeads, *meshpb.GetTopology, *meshpb.WatchSchedule, *meshpb.StandBy, *meshpb.GetTime, *meshpb.ClockSample,
		*meshpb.DeviceControlled, *meshpb.Listen, *meshpb.RepliesTaken, *reprisev1.NodeStatus:
		return nil
	case *meshpb.Offer:
		for in := range model.Inputs(m.Inputs) {
			if err := checkAgentInput(from, in); err != nil {
				return err
			}
		}
		return nil
	}
	return fmt.Errorf("an agent may not send %s", proto.MessageName(msg))
}

func checkAgentInput(from pki.Identity, in *model.Input) error {
	if model.SourceNode(in.Source) != from.Node || in.Kind != model.KindResults && in.Kind != model.KindControl {
		return fmt.Errorf("%s may offer only results and device reports, under its own name", from.Node)
	}
	if in.Kind == model.KindResults {
		return nil
	}
	var control journalpb.Control
	if err := proto.Unmarshal(in.Body, &control); err != nil {
		return err
	}
	switch kind := control.Kind.(type) {
	case *journalpb.Control_DevicesDown, *journalpb.Control_DevicesUp, *journalpb.Control_Heard, *journalpb.Control_Handover:
		// The grid takes these only for devices that the agent's start announced.
		return nil
	case *journalpb.Control_AgentStart:
		return checkAgentStart(from, kind.AgentStart)
	}
	return fmt.Errorf("%s may report only on devices", from.Node)
}

func checkAgentStart(from pki.Identity, start *journalpb.AgentStart) error {
	own := start.Provider == from.Provider
	for _, device := range start.Devices {
		own = own && strings.HasPrefix(device.Name, from.Provider+"/") && (device.Provider == "" || device.Provider == from.Provider)
	}
	if !own {
		return fmt.Errorf("the certificate of %s is for the provider %q alone; fix the agent's provider, or issue it another certificate", from.Node, from.Provider)
	}
	return nil
}
