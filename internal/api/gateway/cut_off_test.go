package gateway

import (
	"testing"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
)

func TestASavedSendThatIsCutOffIsNotCalledRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	ada, token := c.researcher("ada")
	job := submit(t, ada, "def main(args):\n    recv()\n").Id
	question := message(job, 1)
	question.WaitMs = 60_000
	silent := submit(t, ada, "def main(args):\n    recv()\n    recv()\n").Id
	question.Messages = append(question.Messages, &reprisev1.ClientMessage{Job: silent, Seq: 1, WantReply: true})
	ended := make(chan error, 1)
	go func() {
		_, err := ada.API().Send(t.Context(), connect.NewRequest(question))
		ended <- err
	}()
	must(ada.Wait(t.Context(), job))
	call(t, c.operator, client.API.RevokeToken, &reprisev1.RevokeTokenRequest{Id: token.Info.Id})
	if err := <-ended; connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("the send ended with %v", err)
	}
}
