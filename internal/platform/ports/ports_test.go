package ports

import (
	"net"
	"testing"
)

// unclaimed returns an address that this process has given up, as the command that founds a cluster does when it ends.
func unclaimed(t *testing.T) (address string, node net.Listener) {
	free, err := Free(1)
	if err != nil {
		t.Fatal(err)
	}
	if node, err = net.Listen("tcp", free[0]); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { node.Close() })
	held, _ := claims.LoadAndDelete(free[0])
	held.(net.PacketConn).Close()
	return free[0], node
}

func isClaimed(address string) bool {
	_, held := claims.Load(address)
	return held
}

func TestAnAddressIsHandedOutOnce(t *testing.T) {
	if free, err := Free(1); err != nil || claimFree(free[0]) {
		t.Errorf("%v can be had again, or: %v", free, err)
	}
}

func TestAPortInUseIsPassedOverAndLeftUnclaimed(t *testing.T) {
	if address, _ := unclaimed(t); claimFree(address) || isClaimed(address) {
		t.Errorf("%s is taken from its node", address)
	}
}

func TestAStoppedNodeKeepsItsClaimedPorts(t *testing.T) {
	mesh, meshNode := unclaimed(t)
	api, apiNode := unclaimed(t)
	// Another process's founding may hold a twin for a moment.
	for range 1000 {
		if Claim(mesh, api); isClaimed(mesh) && isClaimed(api) {
			break
		}
	}
	meshNode.Close()
	apiNode.Close()
	for _, address := range []string{mesh, api} {
		if claimFree(address) {
			t.Errorf("another cluster can take %s", address)
		}
		node, err := net.Listen("tcp", address)
		if err != nil {
			t.Fatalf("the node cannot start again: %v", err)
		}
		node.Close()
	}
}
