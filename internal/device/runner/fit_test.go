package runner

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
)

type lastAnswer struct {
	agent.Reporter
	text string
}

func (l *lastAnswer) Answer(_ *agent.Command, result *agent.Result) { l.text = string(result.Payload) }

func TestACommandIsBlamedOnlyIfItHadNineTenthsOfItsWindow(t *testing.T) {
	const ms, blame = time.Millisecond, "the command needs more than its window of 1 s"
	for _, c := range []struct {
		late, agentPause, devicePause time.Duration
		want                          string
	}{
		{want: blame},
		{late: 100 * ms, agentPause: 190 * ms, devicePause: 190 * ms, want: blame},
		{late: 101 * ms},
		{agentPause: 260 * ms},
		{devicePause: 260 * ms},
	} {
		synctest.Test(t, func(t *testing.T) {
			d, began, answer := New("p", []*reprisev1.Device{{}}), time.Now(), &lastAnswer{}
			defer d.Close()
			now := func() model.Time { return model.Time(time.Since(began)) }
			window := &agent.Window{End: model.Time(time.Second)}
			time.Sleep(c.late)
			d.Launch(now(), &agent.Command{Window: window}, func(task *Task) {
				task.Shots.Store(-1)
				WatchProcess(task.Work(), func() { time.Sleep(c.devicePause) })
			})
			for time.Sleep(c.agentPause); now() < window.End; time.Sleep(PollInterval) {
				d.Poll(now(), answer)
			}
			d.Release(now(), window)
			if d.Poll(now(), answer); answer.text != c.want {
				t.Errorf("%+v: the answer is %q", c, answer.text)
			}
		})
	}
}

func TestAWaitForNewsIsNotBlamedOnTheCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, began, answer := New("p", []*reprisev1.Device{{}}), time.Now(), &lastAnswer{}
		defer d.Close()
		now := func() model.Time { return model.Time(time.Since(began)) }
		window := &agent.Window{End: model.Time(time.Second)}
		var startBy atomic.Int64
		startBy.Store(int64(window.End / 10))
		d.Launch(now(), &agent.Command{Window: window, StartBy: &startBy}, func(task *Task) {
			task.Shots.Store(-1)
			time.Sleep(time.Second / 5)
			task.AwaitNews(task.Work())
		})
		for ; now() < window.End; time.Sleep(PollInterval) {
			d.Poll(now(), answer)
		}
		d.Release(now(), window)
		if d.Poll(now(), answer); answer.text != "" {
			t.Errorf("the answer is %q", answer.text)
		}
	})
}

func TestNoDriverSeesACommandThatIsPassedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, answer := New("p", []*reprisev1.Device{{}}), &lastAnswer{}
		defer d.Close()
		follows := &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: `{"follows": true}`}}
		command := &agent.Command{Window: &agent.Window{End: model.Time(time.Second)}, Payload: follows, AfterFailure: true}
		d.Launch(0, command, func(*Task) { t.Error("it ran") })
		synctest.Wait()
		if d.Poll(0, answer); answer.text != model.PassedOver {
			t.Errorf("the answer is %q", answer.text)
		}
	})
}

func TestNoDriverSeesACommandThatIsWithdrawn(t *testing.T) {
	d, answer := New("p", []*reprisev1.Device{{}}), &lastAnswer{}
	defer d.Close()
	d.Launch(0, &agent.Command{Window: &agent.Window{End: model.Time(time.Hour)}, Withdrawn: true}, func(*Task) { t.Error("it ran") })
	if d.Poll(0, answer); answer.text != model.Withdrawn {
		t.Errorf("the answer is %q", answer.text)
	}
}
