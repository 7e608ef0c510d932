package e2e

import (
	"bufio"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/api/signon/signontest"
)

// logIn follows the link that the command shows, and returns all that it prints.
func (u user) logIn(subject string, args ...string) string {
	u.Helper()
	command := u.command(u.Context(), append([]string{"login"}, args...)...)
	lines := bufio.NewScanner(must(command.StdoutPipe())(u.T))
	command.Stderr = command.Stdout
	if err := command.Start(); err != nil {
		u.Fatal(err)
	}
	var printed strings.Builder
	for lines.Scan() {
		if link := regexp.MustCompile(`open (\S+)`).FindStringSubmatch(lines.Text()); link != nil {
			signontest.Visit(u.Context(), link[1], subject)
		}
		fmt.Fprintln(&printed, lines.Text())
	}
	if err := command.Wait(); err != nil {
		u.Fatalf("%v\n%s", err, &printed)
	}
	return printed.String()
}

func TestPeopleLogInAndTheirActsAreListed(t *testing.T) {
	if testing.Short() {
		t.Skip("runs on a real clock")
	}
	t.Parallel()
	idp, olga := signontest.Start(t), newOperator(t)
	idp.Set(signontest.Person{Subject: "1", Name: "ada", Groups: []string{"chem"}})
	idp.Set(signontest.Person{Subject: "2", Name: "mia", Groups: []string{"it"}})
	site := olga.dir + "/" + olga.json("token", "site").text("config")
	remote := func() user { return newUser(t).with("XDG_CONFIG_HOME", t.TempDir()).with("SSH_CONNECTION", "remote") }
	ada, mia := remote(), remote()
	ada.fails("no identity provider", "login", site)
	olga.ok("down")
	olga.write(".reprise/reprise.toml", olga.read(".reprise/reprise.toml")+fmt.Sprintf(`
[sign_on]
issuer = %q
client_id = "reprise"
token_lifetime = "2s"
maintainers = ["it"]
projects = { chemistry = ["chem"] }
`, idp.Issuer))
	olga.ok("up", "--detach")
	olga.fails("plain token", "login")
	olga.fails("plain token", "logout")

	handedOut := olga.dir + "/" + olga.json("token", "create", "ada").text("config")
	ada.contains(ada.logIn("1", handedOut), "confirm the code", "researcher ada", "chemistry")
	job := fmt.Sprint(ada.json("submit", examples+"/counter.star", "--project", "chemistry").number("job"))
	ada.eventually("two renewals", func() bool { return ada.json("whoami").text("user") == "ada" && idp.Refreshes.Load() >= 2 })
	ada.fails("only an operator", "acts")
	ada.ok("logout")
	ada.fails("reprise login", "jobs")

	ada.logIn("1", site, "--config", "twice.json")
	ada.write("first.json", ada.read("twice.json"))
	ada.logIn("1", "--config", "twice.json")
	ada.ok("jobs", "--config", "first.json") // A program that began before the second login goes on,
	ada.ok("logout", "--config", "twice.json")
	ada.fails("has been revoked", "jobs", "--config", "first.json") // until the logout.

	mia.contains(mia.logIn("2", site, "--browser"), "In a browser", "maintainer mia")
	mia.fails("no access to jobs", "status", job)
	mia.fails("no access to jobs", "token", "create", "ada")
	mia.contains(mia.ok("token", "list"), "revoked", "renewable")
	mia.contains(mia.ok("cancel", job), "of ada")
	mia.ok("checkpoint")

	ada.logIn("1", "--browser")
	ada.contains(ada.ok("status", job), "mia")
	olga.eventually("the cancellation's epoch to be verified", func() bool { return olga.ok("acts", "--kind", "cancel") != "" })
	olga.json("acts", "--job", job, "--since", "1h").is("kind", "cancel", "author.user", "mia")
	olga.json("acts", "--job", job, "--user", "ada").is("kind", "submit")
	olga.contains(olga.ok("acts", "--user", "ada"), "login", "in chemistry", "revoke_token")
	if listed := olga.ok("acts", "--until", "1h") + olga.ok("acts", "--user", "nobody"); listed != "" {
		t.Errorf("the filters let through %s", listed)
	}
}
