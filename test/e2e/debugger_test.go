package e2e

import "strings"

// debugging follows the commands that each one suggests, as a user would.
func debugging(u user) {
	u.write("ratio.star", `
def main(args):
    total = recv().value
    emit("\x1b[2J", "\x1b[2J")
    return 6 // total
`)
	run := func(message string) string {
		job := u.json("submit", "ratio.star", "--seed", "1").text("job")
		u.ok("send", job, message)
		u.eventually("the job to end", func() bool { return u.json("status", job).number("end_epoch") > 0 })
		return job
	}
	suggested := func(text, command string) string {
		_, rest, _ := strings.Cut(text, "reprise "+command+" ")
		place, _, _ := strings.Cut(rest, "\n")
		return u.ok(command, place)
	}
	good, bad := run("2"), run("0")

	why := u.ok("why", bad)
	u.contains(why, "ratio.star:5", "a client sent message 1 of its session: 0")
	u.contains(suggested(why, "inspect"), "process 0 (main, compute): failed", "return 6 // total", "total = 0")
	diff := u.ok("diff", good, bad)
	u.contains(diff, "The first difference is in process 0, at its record 2", "message: 2", "message: 0")
	u.contains(suggested(diff, "why"), "of its session: 2")
	if text := u.ok("why", bad, "telemetry"); strings.Contains(text, "\x1b") {
		u.Errorf("an escape reached the terminal: %q", text)
	}

	u.json("why", bad, "message", "--process", "0.0").is("root", "input", "steps.#", 2, "steps.1.kind", "client")
	u.json("inspect", bad).is("parts.0.processes.0.state", "failed", "parts.0.processes.0.stack.0.line", 5)
	u.json("diff", good, good).is("differing", 0, "complete", true)
	u.fails("7.0@412:3", "why", bad+"@")
	u.fails("PART.N", "inspect", bad, "--process", "main")
	u.fails("names an epoch already", "inspect", bad+"@5", "--epoch", "6")
}
