package gateway

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// nodesOwn are the kinds of control input that no request causes. Their source names the node that sent them.
var nodesOwn = []protoreflect.Name{
	"agent_start", "runner", "devices_down", "devices_up", "heard", "divergence", "shed", "overload", "steer", "room", "removed_agents", "loss",
	"agent_quiet", "handover",
}

func TestEveryControlInputNamesWhoSentItAndForWhom(t *testing.T) {
	c := startCampus(t, time.Hour)
	beginning := uint64(must(operator.Checkpoint(t.Context(), c.operator)))
	byIda := &reprisev1.Author{User: "ida", TokenId: pki.HashToken(c.logIn("ida", "staff").Config().Token).ID()}
	token := call(t, c.operator, client.API.CreateToken, &reprisev1.CreateTokenRequest{User: "olga", Operator: true})
	olga := c.client(token.Token, c.endpoints...)
	ada, adasToken := c.researcher("ada")
	byAda, byOlga := &reprisev1.Author{User: "ada", TokenId: adasToken.Info.Id}, &reprisev1.Author{User: "olga", Operator: true, TokenId: token.Info.Id}
	forAda := &reprisev1.Author{User: "olga", Operator: true, TokenId: token.Info.Id, ActingFor: "ada"}

	call(t, olga, client.API.SetQuota, &reprisev1.SetQuotaRequest{Quota: &reprisev1.Quota{Project: "p"}, Remove: true})
	call(t, olga, client.API.SetShare, &reprisev1.SetShareRequest{Name: "p", Share: new(2.0)})
	call(t, olga, client.API.SetMaintenance, &reprisev1.SetMaintenanceRequest{RequestId: "m", Device: "alpha"})
	call(t, olga, client.API.ControlDevice, setting(0.1, ""))
	call(t, olga, client.API.ChangeTopology, &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Claim{
		Claim: &reprisev1.ClaimNames{First: "worker-90", Last: "worker-90", Ticket: 1},
	}})
	call(t, olga, client.API.MoveHorizon, &reprisev1.MoveHorizonRequest{To: &reprisev1.MoveHorizonRequest_Epoch{Epoch: beginning}})
	call(t, olga, client.API.SetRetention, new(reprisev1.SetRetentionRequest))
	if err := c.gateways[0].NoteCollected(t.Context(), 1); err != nil {
		t.Fatal(err)
	}
	eve := call(t, olga, client.API.CreateToken, &reprisev1.CreateTokenRequest{User: "eve"})
	call(t, olga, client.API.RevokeToken, &reprisev1.RevokeTokenRequest{Id: eve.Info.Id})
	call(t, olga, client.API.RevokeToken, &reprisev1.RevokeTokenRequest{User: "ida", FreeName: true})
	// This cluster's agent sends no status, so the test saves what a drain would.
	asOlga := access.AsHolder(t.Context(), &journalpb.Token{Id: token.Info.Id, User: "olga", Operator: true})
	if err := c.gateways[0].control(asOlga, &journalpb.Control{Kind: &journalpb.Control_AgentDrain{AgentDrain: new(journalpb.AgentDrain)}}); err != nil {
		t.Fatal(err)
	}
	inherited := pki.HashToken("inherited")
	if err := c.gateways[0].Inherit(t.Context(), [][]byte{inherited[:]}); err != nil {
		t.Fatal(err)
	}
	imposed, own := submit(t, olga.As("ada"), echoProgram).Id, submit(t, ada, echoProgram).Id
	call(t, ada, client.API.Share, &reprisev1.ShareRequest{Job: own, With: []string{"eve"}})
	call(t, ada, client.API.ReleaseJob, &reprisev1.ReleaseJobRequest{Job: own})
	call(t, ada, client.API.ConfirmJob, &reprisev1.ConfirmJobRequest{Job: own})
	call(t, ada, client.API.Finish, &reprisev1.FinishRequest{Job: imposed})
	call(t, olga, client.API.Cancel, &reprisev1.CancelRequest{Job: own})

	records := func(job, through uint64, kind string) (all []*reprisev1.Record) {
		err := olga.Logs(t.Context(), &reprisev1.LogsRequest{Job: job, ThroughEpoch: through, Kinds: []string{kind}}, func(r *reprisev1.LogsResponse) error {
			for _, block := range r.Blocks {
				all = append(all, block.Records...)
			}
			return nil
		})
		return must(all, err)
	}
	var last uint64
	for id, by := range map[uint64]struct{ submitted, ended, cancelled *reprisev1.Author }{imposed: {forAda, byAda, nil}, own: {byAda, byOlga, byOlga}} {
		job := must(ada.Wait(t.Context(), id))
		if last = max(last, job.EndEpoch); job.Owner != "ada" || !proto.Equal(job.SubmittedBy, by.submitted) || !proto.Equal(job.CancelledBy, by.cancelled) {
			t.Errorf("the job is %v", job)
		}
		if log := records(id, 0, "job"); !proto.Equal(log[0].GetJob().Author, by.submitted) || !proto.Equal(log[1].GetJob().Author, by.ended) {
			t.Errorf("its log is %v", log)
		}
	}
	acts := records(0, last, "act")
	logged := func(kind protoreflect.Name, author *reprisev1.Author) bool {
		return slices.ContainsFunc(acts, func(r *reprisev1.Record) bool {
			return r.GetAct().Kind == string(kind) && proto.Equal(r.GetAct().Author, author)
		})
	}
	want := map[protoreflect.Name]*reprisev1.Author{
		"submit": forAda, "cancel": byOlga, "finish": byAda, "amendment": byAda, "grant_token": byOlga, "revoke_token": byOlga, "quota": byOlga, "maintenance": byOlga,
		"release": byAda, "horizon": byOlga, "retention": byOlga, "collected": {Node: "journal-1"},
		"change_topology": byOlga, "control_device": byOlga, "allotment": byOlga, "login": byIda, "forget_user": byOlga, "free_name": byOlga,
		"agent_drain": byOlga, "confirmation": byAda,
	}
	kinds := new(journalpb.Control).ProtoReflect().Descriptor().Oneofs().ByName("kind").Fields()
	for i := range kinds.Len() {
		// Only earlier releases saved a share.
		if kind := kinds.Get(i).Name(); kind != "share" && !slices.Contains(nodesOwn, kind) && !logged(kind, want[kind]) {
			t.Errorf("no %s is logged with its author; if the kind is new, cause one in this test", kind)
		}
	}
	if !logged("grant_token", &reprisev1.Author{Node: "journal-1"}) {
		t.Error("a node's own grant does not name it")
	}
}
