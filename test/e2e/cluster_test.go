package e2e

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"math"
	"path/filepath"
	"strings"
	"testing"
	"time"
	"unicode/utf16"
)

// TestOneCluster runs its parts in turn, since some fail devices or stop the cluster.
func TestOneCluster(t *testing.T) {
	t.Parallel()
	operator := newOperator(t)
	for _, part := range []struct {
		name string
		run  func(user)
	}{
		{"examples give their known answers", examplesAnswer},
		{"a job is messaged, followed and ended", conversation},
		{"failures exit with 1", failures},
		{"the debugger explains a failure", debugging},
		{"saved files read like clean ones", savedFiles},
		{"researchers see only their own", accessRules},
		{"an outage has a scope", outage},
		{"quotas and maintenance hold back bookings", limits},
		{"a restart finds everything", restart},
	} {
		t.Run(part.name, func(t *testing.T) { part.run(operator.in(t)) })
	}
}

func examplesAnswer(u user) {
	maxcut := u.submit("maxcut.star")
	began := time.Now()
	vqe := u.json("submit", filepath.Join(examples, "vqe_h2.star"), "--wait").is("state", "succeeded", "job", 2)
	lasted := time.Since(began)
	if energy := vqe.number("result.energy"); math.Abs(energy+1.85728) > 0.01 {
		u.Errorf("the energy is %v", energy)
	}
	u.contains(vqe.text("submitted_at"), "+05:30")
	u.json("status", maxcut, "--wait").is("result.cut", 12)
	u.json("replay", "2").replayed()

	exported := u.json("export", "2", "--out", "vqe.jsonl")
	// The job also emits a row each time that it outlasts its window, as it does on a slow machine.
	const plainRows = 3*20 + 1 // three names in each iteration, and the final energy
	rows := plainRows
	for line := range strings.Lines(u.read("vqe.jsonl")) {
		if row := u.lastLine(line); row.text("name") == "retry" {
			row.is("value", "window_ended")
			rows++
		}
	}
	// Each retry needs a whole window to have passed.
	const window, mostRetries = 5 * time.Second, 3
	if retries := rows - plainRows; retries > min(mostRetries, int(lasted/window)) {
		u.Errorf("the job booked again %d times in %v", retries, lasted)
	}
	exported.is("rows", rows)
	u.lastLine(u.read("vqe.jsonl")).is("name", "energy", "value", vqe.at("result.energy"))
	u.json("export", "2", "--out", "vqe.parquet").is("rows", rows, "format", "parquet")
	u.contains(u.read("vqe.parquet")[:4], "PAR1")
	u.fails("--force", "export", "2", "--out", "vqe.jsonl")
}

func conversation(u user) {
	job := u.submit("counter.star", "--arg", "start=10", "--request-id", "once")
	if again := u.submit("counter.star", "--arg", "start=10", "--request-id", "once"); again != job {
		u.Errorf("one request made jobs %s and %s", job, again)
	}
	follower := u.command(u.Context(), "logs", job, "--follow", "--kind", "telemetry", "--json")
	pipe, err := follower.StdoutPipe()
	if err != nil || follower.Start() != nil {
		u.Fatal("cannot follow the logs", err)
	}
	lines := bufio.NewScanner(pipe)
	u.json("send", job, "5", "--reply").is("reply", 15)
	lines.Scan()
	u.lastLine(lines.Text()).is("kind", "telemetry", "record.ints.0", 15)
	u.json("send", job, "0.5").is("saved", true)
	u.fails("not JSON", "send", job, "five")
	u.json("finish", job, "--wait").is("result.total", 15.5)
	lines.Scan()
	u.lastLine(lines.Text()).is("record.floats.0", 15.5)
	if lines.Scan() || follower.Wait() != nil {
		u.Errorf("following did not end with the job: %s", lines.Text())
	}
	u.fails("takes no messages", "send", job, "1")
	u.contains(u.ok("logs", job), "delivery kind=client", "telemetry total=15.5", "state=succeeded")

	echo := u.json("submit", u.write("echo.star", "def main(args):\n    m = recv()\n    reply(m.origin, repr(m.value))\n")).text("job")
	u.json("send", echo, "--reply").is("reply", "None")
	u.ok("status", echo, "--wait")

	endless := u.json("submit", u.write("endless.star", "def main(args):\n    while True:\n        sleep(0)\n")).text("job")
	u.fails("no reply came", "send", endless, "--reply", "--timeout", "50ms")
	u.json("jobs", "--live").is("jobs.#", 1, "jobs.0.spec.name", "endless")
	u.json("cancel", endless).is("state", "cancelled")
	u.fails("ended as cancelled", "status", endless, "--wait")
}

func failures(u user) {
	u.fails("broken.star:2:12", "submit", u.write("broken.star", "def main(args):\n    return nothing\n"))
	u.write("crash.star", "def main(args):\n    fail('\\x1b[2J')\n")
	job := u.lastLine(u.fails("ended as failed", "submit", "crash.star", "--wait", "--json")).is("state", "failed", "reason", "program_error").text("job")
	if text := u.ok("status", job) + u.ok("faults", "--job", job) + u.ok("logs", job); strings.Contains(text, "\x1b") || !strings.Contains(text, "crash.star:2") {
		u.Errorf("the traceback should be shown, with its escape as text:\n%q", text)
	}
	u.json("faults", "--job", job).is("faults.#", 1, "processes.0.action", "terminate")
	u.json("replay", job).replayed()
	u.lastLine(u.fails("no job serves", "submit", "crash.star", "--link", "nobody", "--json")).is("state", "refused")
	u.fails("reprise jobs", "status", "999")
	u.fails("no checkpoint at epoch 1", "replay", "--from", "1")
	u.fails("larger than", "submit", u.write("huge.star", strings.Repeat("#", 17<<20)))
}

func savedFiles(u user) {
	const program = "# Größe\ndef main(args):\n    return \"\"\"θ\n\"\"\" + args[\"名\"]\n"
	windows := func(text string) string { return "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n") }
	wide, _ := binary.Append(nil, binary.LittleEndian, utf16.Encode([]rune(windows(program))))
	u.write("args é.json", windows("{\n\"名\": \"ü\"\n}\n"))
	u.write("ünï.json", windows(u.read(".reprise/client.json")))
	for i, text := range []string{program, windows(program), string(wide), strings.ReplaceAll(program, "\n", "\r")} {
		file := u.write(fmt.Sprintf("мой job %d.star", i), text)
		u.json("submit", file, "--args", "@args é.json", "--config", "ünï.json", "--wait").is("result", "θ\nü")
	}
	u.fails("UTF-8", "submit", u.write("latin1.star", "# \xe9\n"+program))

	show := u.write("show.star", "def main(args):\n    return str(args)\n")
	u.fails("latin1.json:2: the file is not UTF-8", "submit", show, "--args", "@"+u.write("latin1.json", "{\n\"a\": \"\xe9\"}"))
	u.fails("not UTF-8", "submit", show, "--arg", "a=\xe9")
	u.fails("not UTF-8", "submit", show, "--name", "\xe9")
	u.fails("is empty", "submit", show, "--args", "@"+u.write("empty.json", "\r\n"))
	u.fails("9223372036854775808", "submit", show, "--arg", "seed=9223372036854775808")
	u.json("submit", show, "--arg", "seed=-9223372036854775808", "--wait").is("result", `{"seed": -9223372036854775808}`)
	circuit := "qubit q; bit c; // flip it\rx q;\rc = measure q;\r"
	wide, _ = binary.Append(nil, binary.BigEndian, utf16.Encode([]rune("\ufeff"+circuit)))
	for _, text := range []string{circuit, string(wide)} {
		u.json("circuit", u.write("saved.qasm", text), "--exact").is("probabilities.1", 1)
	}
}

func accessRules(operator user) {
	ada, _ := operator.researcher("ada")
	eve, evesToken := operator.researcher("eve")
	job := ada.submit("counter.star")
	uses := [][]string{{"status", job}, {"logs", job}, {"send", job, "1"}, {"replay", job}, {"export", job, "--out", "eve.evidence"}, {"cancel", job}}
	for _, use := range uses {
		eve.fails("there is no job "+job, use...)
	}
	eve.json("jobs").is("jobs.#", 0)
	for _, use := range [][]string{{"logs"}, {"replay"}, {"checkpoint"}, {"token", "create", "mallory"}, {"devices", "fail", "alpha"}, {"quota", "set", "eve", "1h"}} {
		eve.fails("only an operator", use...)
	}
	ada.ok("share", job, "eve")
	for _, use := range uses {
		eve.ok(use...)
	}
	operator.json("whoami", "--as", "ada").is("user", "ada", "operator", false)
	operator.ok("token", "revoke", evesToken)
	eve.eventually("the token is refused", func() bool { return eve.command(eve.Context(), "jobs").Run() != nil })
	ada.json("jobs").is("jobs.#", 1)
}

func outage(u user) {
	outsider := u.submit("counter.star")
	u.write("holder.star", "def main(args):\n    book('beta/q1', 600)\n    return recv(kind = 'fault').value.devices\n")
	holder := u.json("submit", "holder.star")
	job := holder.text("job")
	u.eventually("the window is booked", func() bool { return u.json("reservations", "--job", job).number("reservations.#") == 1 })
	checkpoint := strings.TrimSpace(u.ok("checkpoint"))
	u.json("devices", "fail", "beta/q1").is("devices.0.state", "down")
	u.ok("send", outsider, "1", "--reply")
	u.json("status", job, "--wait").is("result.0", "beta/q1")
	u.json("devices", "restore", "beta/q1").is("devices.0.state", "up")
	fault := u.faults("--job", job).is("#", 1).text("0.fault")
	u.json("faults", fault).is("faults.0.affected.#", 1, "faults.0.affected.0.job", holder.at("job"), "faults.0.revoked", 1)
	u.ok("finish", outsider, "--wait")
	u.ok("replay", outsider) // which waits until its last epoch is verified
	u.json("whatif", fault).is("contained", true)
	u.json("replay", "--from", checkpoint, "--workers", "2").replayed()
	u.fails("readout_error", "devices", "set", "beta", "readout=0.1")
}

func limits(u user) {
	u.write("book.star", "def main(args):\n    r = book('beta/q0', 10)\n    return r.start - now() if r.ok else r.error\n")
	u.ok("quota", "set", "tight", "5s")
	u.json("submit", "book.star", "--as", "tight", "--wait").is("result", "quota")
	u.json("usage").is("usage.0.quota.allowance_s", 5, "usage.0.used_s", 0)
	u.ok("quota", "remove", "tight")
	u.ok("maintenance", "add", "beta/q0", "--for", "10h", "--name", "calibration")
	if wait := u.json("submit", "book.star", "--as", "tight", "--wait").number("result"); wait < 9*3600 {
		u.Errorf("a window starts in %v s, during maintenance", wait)
	}
	u.ok("maintenance", "remove", "beta/q0", "calibration")
	u.json("reservations", "--device", "beta/q0").is("reservations.#", 0)
}

func restart(u user) {
	job := u.submit("counter.star")
	u.ok("send", job, "7")
	ended := u.submit("maxcut.star", "--arg", "rounds=1", "--wait")
	status, logs, hash := u.ok("status", ended), u.ok("logs", ended), u.json("replay", ended).at("hash")
	u.ok("export", ended, "--out", "maxcut.evidence")
	u.ok("down")
	u.fails("reprise up", "jobs")
	offline(u, "maxcut.evidence", hash)

	u.ok("up", "--detach")
	if u.ok("status", ended) != status || u.ok("logs", ended) != logs {
		u.Errorf("job %s reads differently after the restart", ended)
	}
	u.json("send", job, "1", "--reply").is("reply", 8)
	whole := u.json("replay").replayed().is("from_epoch", 0)
	u.json("replay", "--workers", "3", "--through", whole.text("through_epoch")).replayed().is("hash", whole.at("hash"))
}

// offline verifies a file while no cluster runs.
func offline(u user, file string, hash any) {
	u.json("verify", file).replayed().is("verified", true, "hash", hash, "state", "succeeded")
	key := u.lastLine(strings.ReplaceAll(u.read(".reprise/client.json"), "\n", "")).text("cluster_key")
	reviewer, content := newUser(u.T), []byte(u.read(file))
	reviewer.write(file, string(content))
	reviewer.fails("no key to trust", "verify", file)
	reviewer.json("verify", file, "--key", key).is("verified", true)

	reviewer.ok("init", "--dir", ".reprise", "localhost")
	reviewer.fails("another cluster's key", "verify", file)
	content[len(content)/2] ^= 1
	reviewer.fails("was changed", "verify", reviewer.write("changed.evidence", string(content)), "--key", key)
}
