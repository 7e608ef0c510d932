package grid

import (
	"fmt"
	"strings"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/bearer"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// recordAct logs who sent a control input of any kind, before it takes effect. One without an author is its source's own word.
// A gateway's claim to renew a login is nobody's act.
func (g *Grid) recordAct(in *input) {
	if in.control.Author == nil || !g.Rules().NamesSenders() || in.control.GetLogin().GetToken().GetLogin().GetTicket() != 0 {
		return
	}
	kind, subject := describeAct(in.control)
	g.record(&reprisev1.Record{Kind: &reprisev1.Record_Act{Act: &reprisev1.Act{Input: in.ordinal, Kind: kind, Subject: subject, Author: in.control.Author}}})
}

// describeAct names the kinds that a request can cause.
func describeAct(control *journalpb.Control) (name, subject string) {
	switch kind := control.Kind.(type) {
	case *journalpb.Control_Submit:
		return "submit", "request " + kind.Submit.RequestId
	case *journalpb.Control_Cancel:
		return "cancel", fmt.Sprint("job ", kind.Cancel)
	case *journalpb.Control_Finish:
		return "finish", fmt.Sprint("job ", kind.Finish)
	case *journalpb.Control_Confirmation:
		if kind.Confirmation.AllowRepeats {
			subject = ", allowing repeats"
		}
		return "confirmation", fmt.Sprint("job ", kind.Confirmation.Job, subject)
	case *journalpb.Control_Release:
		return "release", fmt.Sprint("job ", kind.Release)
	case *journalpb.Control_Share:
		return "share", fmt.Sprintf("job %d with %s", kind.Share.Job, strings.Join(kind.Share.With, ", "))
	case *journalpb.Control_Amendment:
		a := kind.Amendment
		if a.EndsFrom != 0 {
			subject = fmt.Sprintf(", hold %t", a.Hold)
		}
		return "amendment", fmt.Sprintf("job %d, revision %d: shared with %q, readable by %q, tags %s",
			a.Job, a.Revision, a.SharedWith, a.ReadableBy, strings.TrimPrefix(fmt.Sprintf("%q", a.Tags), "map")) + subject // fmt sorts them.
	case *journalpb.Control_GrantToken:
		return "grant_token", describeToken(kind.GrantToken)
	case *journalpb.Control_Login:
		subject = fmt.Sprintf("%s, step %d", describeToken(kind.Login.Token), kind.Login.Token.GetLogin().GetRevision())
		if projects := kind.Login.Person.GetProjects(); len(projects) > 0 {
			subject += ", in " + strings.Join(projects, ", ")
		}
		return "login", subject
	case *journalpb.Control_ForgetUser:
		return "forget_user", "user " + kind.ForgetUser
	case *journalpb.Control_FreeName:
		return "free_name", "user " + kind.FreeName
	case *journalpb.Control_RevokeToken:
		return "revoke_token", "token " + kind.RevokeToken
	case *journalpb.Control_Horizon:
		return "horizon", fmt.Sprint("epoch ", kind.Horizon.Epoch)
	case *journalpb.Control_Retention:
		return "retention", fmt.Sprint(kind.Retention.Period/1e9, " seconds")
	case *journalpb.Control_Collected:
		return "collected", fmt.Sprint("what had expired by epoch ", kind.Collected)
	case *journalpb.Control_Quota:
		return "quota", "project " + kind.Quota.Project
	case *journalpb.Control_Allotment:
		return "allotment", kind.Allotment.Name
	case *journalpb.Control_Maintenance:
		return "maintenance", "window " + kind.Maintenance.RequestId + " of " + kind.Maintenance.Device
	case *journalpb.Control_ChangeTopology:
		return "change_topology", kind.ChangeTopology
	case *journalpb.Control_AgentDrain:
		return "agent_drain", fmt.Sprintf("%s for %d seconds", model.SourceNode(kind.AgentDrain.Incarnation), kind.AgentDrain.Lasts/1e9)
	case *journalpb.Control_ControlDevice:
		return "control_device", kind.ControlDevice
	}
	return "other", ""
}

func describeToken(t *journalpb.Token) string {
	return fmt.Sprintf("token %s of %s %s", t.GetId(), bearer.Role(t), t.GetUser())
}
