package web_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
)

func TestTheCalendarSaysWhatEachSpanIs(t *testing.T) {
	c := startCluster(t, "alpha")
	submit(t, c.Client, "holder", hybrid)
	_, err := client.Call(t.Context(), c.Client, client.API.SetMaintenance, &reprisev1.SetMaintenanceRequest{
		RequestId: "oil", Device: "alpha/q1", Start: timestamppb.New(time.Now().Add(time.Minute)), End: timestamppb.New(time.Now().Add(5 * time.Minute)),
	})
	must(t, err)
	b := browse(t, c, "calendar")
	b.sees("main", "2 windows")

	// What the canvas is told to draw, from the next refresh on.
	b.until(`window.drawn = new Set(), ["fillText", "fillRect"].forEach(name => {
		const pen = CanvasRenderingContext2D.prototype, draw = pen[name]
		pen[name] = function (...args) { drawn.add(name == "fillText" ? args[0] : this.fillStyle); draw.apply(this, args) }
	}), true`)
	b.press(`[title="Zoom out"]`)
	b.until(`drawn.has("job 1")`)
	b.until(`(pen => (pen.fillStyle = getComputedStyle(` + find(".legend span", "maintenance") + `.firstChild).backgroundColor, drawn.has(pen.fillStyle)))(
		document.createElement("canvas").getContext("2d"))`)

	_, err = client.Call(t.Context(), c.Client, client.API.ControlDevice, &reprisev1.ControlDeviceRequest{Target: "alpha/q1", Action: "fail", ForMs: 50_000})
	must(t, err)
	b.press(`.names button[value="alpha/q1"]`)
	b.sees("dialog td .pill", "maintenance", "down")
	b.sees("main", "2 windows on")
	b.until(`!` + find("dialog td", "another's"))
	b.shoot("spans")

	far := submit(t, c.Client, "far", "def hold():\n    book('alpha/q0', 5, at = now() + 86400)\n    recv()\ndef main(args):\n    spawn(hold, domain = 'quantum')\n    recv()\n")
	b.visit("calendar?text=alpha")
	b.sees("main", "1 later, out of view")
	b.press(`[title="Zoom out"]`)
	b.until(`/from=\d+&to=\d+/.test(location.hash)`)
	b.visit(fmt.Sprint("calendar?text=", far.Id))
	b.sees("main", "on 1 device")
}
