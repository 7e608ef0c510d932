package commands

import (
	"fmt"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestTheItemsOfAnArray(t *testing.T) {
	for _, c := range []struct {
		input     string
		each      []string
		forScript bool
		want      string
	}{
		{"", []string{"a=-1..0", `b="x",2.0`}, false, `[{"a":-1,"b":"x"},{"a":-1,"b":2.0},{"a":0,"b":"x"},{"a":0,"b":2.0}]`},
		{"", []string{`edges=[0,1],"a,b"`}, false, `[{"edges":[0,1]},{"edges":"a,b"}]`},
		{"\uFEFF{\"z\": 1.0, \"a\": 2}\r\n[{}]\r\n", nil, false, `[{"z":1.0,"a":2},{}]`},
		{`{"max_x": -1e-9, "fast": true, "slow": false, "none": null, "at": [1, "a b"], "name": "true"}`, nil, true,
			`[{"argv":["--max-x=-1e-9","--fast","--no-slow","--at","1","a b","--name=true"],"item":{"max_x":-1e-9,"fast":true,"slow":false,"none":null,"at":[1,"a b"],"name":"true"}}]`},
		{`{"state": "10"}`, []string{"x=.5"}, true, `[{"argv":["--state=10","--x=.5"],"item":{"state":"10","x":0.5}}]`},
		{"", []string{"state=01,10"}, true, `[{"argv":["--state=01"]},{"argv":["--state=10"],"item":{"state":"10"}}]`},
		{`{"w": [-1e-05, 2]}`, nil, true, `"argv":["--w","-0.00001","2"]`},
		{"", []string{"a=auto,.5,01,True"}, true, `[{"argv":["--a=auto"]},{"argv":["--a=.5"]},{"argv":["--a=01"]},{"argv":["--a=True"]}]`},
		{"", []string{"bits=00,01,10"}, false, `[{"bits":"00"},{"bits":"01"},{"bits":"10"}]`},
		{"", []string{"x=.5,+1,-2.,1.e3"}, false, `[{"x":0.5},{"x":1},{"x":-2.0},{"x":1.0e3}]`},
		{"", []string{"on=True,False,None"}, false, `[{"on":true},{"on":false},{"on":null}]`},
		{"", []string{"of=H2, LiH,[H][H]"}, false, `[{"of":"H2"},{"of":"LiH"},{"of":"[H][H]"}]`},
		{"", []string{"of=H2,LiH,"}, false, "a comma too many"},
		{"", []string{"p=[0,1],[.5,1]"}, false, "cut at the comma after [0"},
		{"", []string{`p="a,b",c`}, true, `cut at the comma after "a`},
		{"", []string{`p="(","["`}, false, `[{"p":"("},{"p":"["}]`},
		{"", []string{"b=x,2.0"}, false, "put each text in double quotes"},
		{`{"a": 1}`, []string{"a=2,3"}, false, "the items have already"},
		{"", []string{"a=0.1..0.3"}, false, "range of whole numbers"},
		{"", []string{"a=1..3,7"}, false, "range of whole numbers"},
		{"", []string{`a="1..3"`, "b=../x"}, false, `[{"a":"1..3","b":"../x"}]`},
		{"[{}, 3]", nil, false, "item 1 of - is not a JSON object"},
		{"", []string{"a=1..1000", "b=0..100"}, false, "may have 100000 items"},
	} {
		o, command := itemOptions{each: c.each}, new(cobra.Command)
		if command.SetIn(strings.NewReader(c.input)); c.input != "" {
			o.file = "-"
		}
		command.SetContext(t.Context())
		if got := fmt.Sprint(o.list(command, c.forScript)); !strings.Contains(got, c.want) {
			t.Errorf("%q with %q gives %s, not %s", c.input, c.each, got, c.want)
		}
	}
}
