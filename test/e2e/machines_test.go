package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/sealed"
	"github.com/reprise-grid/reprise/test/knownbug"
	"github.com/reprise-grid/reprise/test/tier"
)

// site runs each node from a folder of its own, which has only what the manual sends to its machine.
type site struct {
	user
	processes map[string]*exec.Cmd
}

func (s site) start(machine string, args ...string) {
	log, err := os.Create(filepath.Join(s.dir, machine+".log"))
	s.must(err)
	defer log.Close()
	command := s.command(s.Context(), args...)
	command.Stdout, command.Stderr = log, log
	s.must(command.Start())
	s.processes[machine] = command
	s.Cleanup(func() {
		if s.kill(machine); s.Failed() {
			s.Logf("%s:\n%s", machine, s.read(machine+".log"))
		}
	})
}

func (s site) startJournal(name string) {
	s.start(name, "node", name, "--cluster", name+"/reprise.toml")
}

func (s site) kill(machine string) {
	_ = s.processes[machine].Process.Kill() // It may have ended.
	_ = s.processes[machine].Wait()
}

func (s site) handOut(name string) {
	s.must(os.MkdirAll(filepath.Join(s.dir, name, "credentials"), 0o700))
	s.write(name+"/reprise.toml", s.read(".reprise/reprise.toml"))
	for _, file := range config.CredentialFiles(config.ID(name)) {
		s.write(name+"/credentials/"+file, s.read(".reprise/credentials/"+file))
	}
}

// awaitNodes waits until something holds for the status of each of these, and returns those.
func (s site) awaitNodes(what string, holds func(node map[string]any) bool, names ...string) (found []any) {
	s.Helper()
	s.eventually(fmt.Sprint(names, " ", what), func() bool {
		status, err := s.command(s.Context(), "cluster", "--json").Output()
		if err != nil {
			return false // No node answers yet.
		}
		found = slices.DeleteFunc(s.lastLine(string(status)).at("nodes").([]any), func(listed any) bool {
			node := listed.(map[string]any)
			return !slices.Contains(names, node["node"].(string)) || node["ready"] != true || !holds(node)
		})
		return len(found) == len(names)
	})
	return found
}

func isSealed(node map[string]any) bool { return node["keys_sealed"] == true }

func trustsOne(node map[string]any) bool { return len(node["trusted_authorities"].([]any)) == 1 }

func TestMachinesJoinByTokenAndLeaveWithoutKeys(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a cluster on a real clock")
	}
	t.Parallel()
	s := site{newUser(t), map[string]*exec.Cmd{}}
	journals, hosts := []string{"journal-1", "journal-2", "journal-3", "journal-4"}, []string{"127.0.0.1:1", "127.0.0.1:3", "127.0.0.1:5", "127.0.0.1:7"}
	s.ok(append([]string{"init", "--dir", ".reprise", "--replicas", "3", "--lanes", "1", "--workers", "2", "--providers", ""}, hosts...)...)
	s.moveToFreePorts(8)
	s.write(".reprise/reprise.toml", "epoch = '50ms'\n"+s.read(".reprise/reprise.toml"))
	handOut := func() {
		for _, name := range journals {
			s.handOut(name)
		}
	}
	handOut()
	for _, name := range journals {
		s.startJournal(name)
	}
	s.start("founding", "cluster", "wait", "--timeout", commandLimit.String())
	s.awaitNodes("are sealed", isSealed, journals...)

	// No worker has a certificate, so all that runs below runs on those that join.
	token := s.json("token", "create", "rack", "--join", "worker").text("id")
	s.ok("token", "create", "slurm", "--join", "runner")
	joined, machines := []string{"worker-3", "worker-4", "worker-5", "runner-1"}, map[string]string{"a": "rack.json", "b": "rack.json", "c": "rack.json", "r": "slurm.json"}
	join := func(machine string) { s.start(machine, "join", machines[machine], "--dir", machine) }
	for machine := range machines {
		join(machine)
	}
	before := s.awaitNodes("have joined", trustsOne, joined...)
	s.must(s.processes["founding"].Wait())
	job := s.json("submit", s.write("one.star", "def main(args): return 1"), "--wait").text("job")
	s.ok("export", job, "--out", "old.evidence")

	s.fails("only a worker or a runner", "token", "create", "more", "--join", "journal")
	s.fails("only a worker or a runner", "token", "create", "more", "--join", "agent")
	s.fails("only lets a machine become a worker", "jobs", "--config", "rack.json")
	s.fails("runner-1 already runs", "join", "slurm.json", "--dir", "r", "--data", "elsewhere")
	s.fails("no join token", "join", ".reprise/client.json", "--dir", "d")
	s.ok("token", "create", "brief", "--join", "worker", "--expires", "1ns")
	s.awaitRefusal("brief.json")
	s.fails("expired", "join", "brief.json", "--dir", "d")
	s.ok("init", "--dir", "other", s.cluster().Journals[0].API)
	s.fails("certificate", "join", "other/client.json", "--dir", "d")
	s.ok("token", "revoke", token)
	s.awaitRefusal("rack.json")
	s.fails("revoked", "join", "rack.json", "--dir", "d")

	s.change(append([]string{"renew"}, joined...)...)
	s.awaitNodes("have new keys", func(node map[string]any) bool {
		return !strings.Contains(fmt.Sprint(before), "joined_key:"+node["joined_key"].(string))
	}, joined...)
	s.kill("r")
	for range 3 {
		s.change("replace-authority")
		handOut()
		s.awaitSealedFiles(journals...)
	}
	s.change("update-clients", "slurm.json")
	join("r")
	s.awaitNodes("trust only the new authority", trustsOne, slices.Concat(journals, joined)...)

	// After a power cut, the nodes open each other's keys. The fourth never hears of its removal.
	s.change("drain", "journal-4")
	s.kill("journal-4")
	if _, notes := s.run(0, "cluster", "remove", "journal-4"); strings.Contains(notes, "Wipe") {
		t.Errorf("the operator is told: %s", notes)
	}
	for _, name := range journals[:3] {
		s.eventually(name+" has erased its pad", func() bool { return s.lacks(name+"/credentials/"+name+".pads", "journal-4") })
	}
	for machine := range s.processes {
		s.kill(machine)
	}
	for _, name := range journals[:3] {
		s.startJournal(name)
	}
	for machine := range machines {
		join(machine)
	}
	s.change("wait")
	s.awaitNodes("are back", trustsOne, slices.Concat(journals[:3], joined)...)
	s.ok("export", s.json("submit", "one.star", "--wait").text("job"), "--out", "new.evidence")
	s.ok("verify", "old.evidence")
	s.ok("verify", "new.evidence")
	removed := must(config.Load(filepath.Join(s.dir, "journal-4/reprise.toml")))(t)
	if _, err := removed.Box(config.ID("journal-4")).Open(); !errors.Is(err, sealed.ErrLocked) {
		t.Errorf("opening the removed machine's keys gives %v", err)
	}

	s.change("remove", "runner-1")
	s.must(s.processes["r"].Wait())
	for _, args := range [][]string{{"join", "slurm.json", "--dir", "r"}, {"node", "journal-4", "--cluster", "journal-4/reprise.toml"}} {
		_, log := s.run(0, args...)
		s.contains(log, "has been removed")
	}
	if left := s.read("journal-4/credentials/journal-4.keys") + s.read("journal-4/credentials/journal-4.pads"); left != "{}\n{}\n" {
		t.Errorf("once it has heard of its removal, it keeps %s", left)
	}
}

// It cannot differ from a node that was removed while it was stopped.
func TestALoneNodeWithSealedKeysGivesItsStatus(t *testing.T) {
	tier.RealClock(t)
	t.Parallel()
	knownbug.Fails(t, "is up, but cannot open its sealed keys")
	s, journals := site{newUser(t), map[string]*exec.Cmd{}}, []string{"journal-1", "journal-2", "journal-3"}
	s.ok("init", "--dir", ".reprise", "--lanes", "1", "--providers", "", "127.0.0.1:1", "127.0.0.1:3", "127.0.0.1:5")
	s.moveToFreePorts(6)
	for _, name := range journals {
		s.handOut(name)
		s.startJournal(name)
	}
	s.start("founding", "cluster", "wait", "--timeout", commandLimit.String())
	s.awaitNodes("are sealed", isSealed, journals...)
	for machine := range s.processes {
		s.kill(machine)
	}
	s.startJournal("journal-1")
	s.eventually("it listens", func() bool { return strings.Contains(s.read("journal-1.log"), "serving") })
	s.ok("cluster")
}

// lacks is false while a node is replacing the file.
func (s site) lacks(file, text string) bool {
	content := []byte(s.read(file))
	return bytes.HasSuffix(content, []byte("}\n")) && content[0] == '{' && !bytes.Contains(content, []byte(text))
}

func (s site) awaitSealedFiles(journals ...string) {
	for _, name := range journals {
		s.eventually(name+" has sealed its file", func() bool { return s.lacks(name+"/credentials/"+name+".keys", "PRIVATE KEY") })
	}
}

// awaitRefusal waits until every journal node knows that the token in a file is no longer valid.
func (s site) awaitRefusal(file string) {
	api := must(client.New(must(client.LoadConfig(filepath.Join(s.dir, file)))(s.T)))(s.T)
	defer api.Close()
	for _, endpoint := range api.Endpoints() {
		s.eventually(endpoint+" refuses the token", func() bool {
			_, err := reprisev1connect.NewJoinServiceClient(api.HTTP(), endpoint).Join(s.Context(), connect.NewRequest(&reprisev1.JoinRequest{}))
			return connect.CodeOf(err) == connect.CodeUnauthenticated
		})
	}
}
