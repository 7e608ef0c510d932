package calendar_test

import (
	_ "embed"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/keep"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

//go:embed wanderer.star
var wandererProgram string

func (s *story) keep() { keep.Journal(keep.TestName("stories", s.t), s.Journal, 40) }

// TestRecordRandomCalendars has jobs book, wait and send commands in every way, while devices and agents fail and return.
func TestRecordRandomCalendars(t *testing.T) {
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 1))
		s := &story{Journal: journaltest.New(seed, 1), t: t}
		if s.Lateness = 0.2 * float64(seed%5); seed%8 == 7 {
			s.Rules = rules.All()[len(rules.All())-2]
		}
		restart := func(provider string) {
			domain := map[bool]reprisev1.Domain{false: reprisev1.Domain_DOMAIN_QUANTUM, true: reprisev1.Domain_DOMAIN_ANALOG}[provider == "a"]
			s.StartAgent(provider, domain, map[string]int{"p": 2, "q": 1, "a": 1}[provider])
		}
		for _, provider := range []string{"p", "q", "a"} {
			restart(provider)
		}
		s.setQuota(60)
		for step := range 60 {
			if step == 30 {
				s.Rules = rules.Latest()
			}
			device := []string{"p/0", "p/1", "q/0", "a/0"}[random.IntN(4)]
			switch random.IntN(14) {
			case 0, 1, 2, 3:
				source := wandererProgram
				if s.Rules.Version() == 1 {
					source = strings.ReplaceAll(source, "refresh(", "(")
				}
				_, err := s.Submit([]string{"ada", "bob", "cy"}[random.IntN(3)], source, &reprisev1.JobSpec{
					Seed: random.Uint64(), Parts: 1 + random.Uint32N(2), Group: []string{"", "g"}[random.IntN(2)],
					OnFault: reprisev1.OnFault(random.IntN(2) * random.IntN(len(reprisev1.OnFault_name))), NoFreedTime: random.IntN(6) == 0,
				})
				must(t, err)
			case 4, 5:
				s.Fail(device)
			case 6:
				s.failFor(6*random.Float64(), device)
			case 7:
				restart(device[:1])
			case 8:
				start := s.Now() + model.Time(random.Int64N(5e9))
				s.Control(&journalpb.Control{Kind: &journalpb.Control_Maintenance{Maintenance: &journalpb.Maintenance{
					Device: device, Start: int64(start), End: int64(start) + 2e9, RequestId: fmt.Sprint(step),
				}}})
			case 9:
				s.Fail("p/0", "p/1")
			default:
				s.Restore(device)
			}
			s.pass([]float64{0.01, 0.03, 0.1, 0.6, 1.5}[random.IntN(5)])
		}
		s.pass(60)
		keep.Journal(fmt.Sprint("calendars/seed", seed), s.Journal, 40)
	}
}

// TestRecordNotices has one lasting outage reach a wide job's windows one after another.
func TestRecordNotices(t *testing.T) {
	tell(t, present, func(s *story) {
		_, err := s.Submit("ada", `
def measure():
    while not run(book("p/0", 0.1), "circuit").ok:
        pass
    return [recv(kind = "fault", timeout = 0) for _ in range(5)]

def main(args):
    for _ in range(60):
        spawn(measure, domain = "quantum", watch = True)
    return [recv(kind = "exit").value for _ in range(60)]
`, &reprisev1.JobSpec{Parts: 2})
		must(t, err)
		s.pass(0.2)
		s.Fail("p/0")
		for range 12 {
			s.pass(0.5)
		}
		s.Restore("p/0")
		s.pass(30)
	})
}

// TestRecordManyWindows has a slowed job hear of a device's settings, and then give up more windows than one epoch takes.
func TestRecordManyWindows(t *testing.T) {
	s := &story{Journal: journaltest.New(1, 1), t: t}
	s.StartAgent("p", reprisev1.Domain_DOMAIN_QUANTUM, 1)
	s.Control(&journalpb.Control{Kind: &journalpb.Control_Overload{Overload: &journalpb.Overload{Owners: []string{"ada"}}}})
	job := s.start("ada", "book('p/0', 60)\nfor _ in range(9000): book('p/0', 1, wait=False)\nsleep(3)\nfail('a bug')", nil)
	s.Offer(model.Input{
		Kind: model.KindResults, Cell: model.CellOf(job, 0, 1), Source: model.SourceOf(model.NodeOf(model.Agent, 1), 1),
		Body: model.SettingsItem(1, []byte(`{"drift": 1}`)).Append(nil),
	})
	s.pass(10)
	keep.Journal("heavy/many-windows", s.Journal, 8)
}
