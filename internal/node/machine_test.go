package node

import "testing"

func TestStolenTimeIsToldFromBusyTime(t *testing.T) {
	m := parseMachineUsage("cpu  100 200 300 4000 500 60 40 250 7 7\ncpu0 1 1\ncpu1 1 1\nintr 5\n")
	if m.GetCores() != 2 || m.BusySeconds != 7 || m.IdleSeconds != 45 || m.StolenSeconds != 2.5 {
		t.Errorf("read %v", m)
	}
	if m := parseMachineUsage("cpu 1 2 3"); m != nil {
		t.Errorf("read %v from half a line", m)
	}
}
