package web_test

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
)

func TestThePageShowsAPlaceInTheQueueAndUseAgainstShare(t *testing.T) {
	c := startCluster(t, "alpha")
	submit(t, c.Client.As("ada"), "waiter", `
def wait():
    book("alpha/q0", 3600, movable = False)
    book("alpha/q0", 60, queue = True)

def main(args):
    spawn(wait, domain = "quantum")
    recv(kind = "finish")
`)
	_, err := client.Call(t.Context(), c.Client, client.API.SetShare, &reprisev1.SetShareRequest{Name: "ada", Share: new(2.5)})
	must(t, err)
	b := browse(t, c, "jobs/1")
	b.sees("main", "Place in queue", "Likely start", "its turn on alpha/q0")
	b.until(`location.hash = "#/calendar"`)
	b.sees("main td", "ada", "2.5", "100.0%")
	b.shoot("shares")
}
