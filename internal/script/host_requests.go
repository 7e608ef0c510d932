package script

import (
	"encoding/json"
	"fmt"
	"os"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// These requests have no place and no entry, since the record settles their answers, or they want none.
const (
	opHello    = "hello"
	opWait     = "wait"
	opTurn     = "turn"
	opNote     = "note"
	opRemark   = "remark"
	opBatches  = "batches"
	opRaised   = "raised"
	opExits    = "exits"
	opChanges  = "changes"
	opNames    = "names"
	opInputs   = "inputs"
	opOpens    = "opens"
	opProcess  = "process"
	opFetch    = "fetch"
	opMap      = "map"
	opHelped   = "helped"
	opReads    = "reads"
	opFolder   = "folder"
	opSystemV  = "sysv"
	opProgram  = "program"
	opRepeats  = "repeats"
	opGiven    = "given"
	opFile     = "file"
	opPrompt   = "prompt"
	opQuit     = "quit"
	opNotebook = "notebook"
)

// request is what python/src/reprise/_script/host.py sends.
type request struct {
	record.Entry
	// Batch is the tag of the batch that is meant, of whose replies the script Has some. Without one, a wait is for the whole session.
	Batch int64 `json:"batch"`
	Has   int   `json:"has"`
	// Job is set if the batch is another job's.
	Job uint64 `json:"job"`
	// Timeout is in seconds. Nil never passes.
	Timeout *float64 `json:"timeout"`
	// Name is that of a method, a step's strand, a sender, an emitted value or an output, or the hash of a file to fetch.
	Name string            `json:"name"`
	Body json.RawMessage   `json:"body"`
	Many []json.RawMessage `json:"many"`
	// Form is that of an output.
	Form string `json:"form"`
	// Takes says that the script has seen what the record or a helper has of a step, and that it is the same call.
	Takes bool `json:"takes"`

	// passed is the open file that came with it, if any, and content is what that held if it is to be saved.
	passed  *os.File
	content *client.Content
}

type response struct {
	Answer  json.RawMessage `json:"answer,omitempty"`
	Replies []string        `json:"replies,omitempty"`
	File    *record.File    `json:"file,omitempty"`
	// Shift is added to the positions of the strand's later requests.
	Shift int `json:"shift,omitempty"`
	// Differs tells a debugger why the script cannot go on.
	Differs string `json:"differs,omitempty"`
}

// refusal is the answer that the script's client raises.
func refusal(code connect.Code, format string, args ...any) []byte {
	return encode(map[string]any{"refused": map[string]string{"code": code.String(), "message": fmt.Sprintf(format, args...)}})
}
