package script

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path"

	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/hosting"
	"github.com/reprise-grid/reprise/internal/script/notebook"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// The host builds a notebook's executed copy, since only it hears all that is printed, and outlives a script that passes a limit.

// executedStrand has the place at which that copy is saved.
const executedStrand = record.MainStrand + "/save:executed"

// CheckFormat refuses a script that a runner or a gateway of the last release could still meet, and could not read.
func CheckFormat(ctx context.Context, api *client.Client, m *record.Manifest) error {
	if m.Format <= record.Version {
		return nil
	}
	semantics, err := api.Semantics(ctx)
	if err == nil && hosting.MayGoBack(semantics) {
		return fmt.Errorf("this cluster cannot run %s until an operator ends its upgrade with `reprise cluster finalize`; it runs plain scripts meanwhile", m.Main)
	}
	return err
}

// hearOfNotebook serves an opNotebook.
func (h *host) hearOfNotebook(asked *request) error {
	var event notebook.Event
	if err := json.Unmarshal(asked.Body, &event); err != nil {
		return err
	}
	h.showPartial()
	return h.executed.Hear(event)
}

// saveExecuted makes the copy an output, if the script was a notebook. It returns a reason if the job does not get it.
func (h *host) saveExecuted(ctx context.Context, main, failure string) (unkept []record.Unkept, err error) {
	if !h.executed.Begun() {
		return nil, nil
	} else if failure != "" {
		h.executed.Fail(failure)
	}
	name := notebook.CopyName(main)
	if h.lastSaved[name].File != nil {
		return []record.Unkept{{Name: name, Why: savedOtherwise}}, nil
	}
	asked := &request{
		Entry: record.Entry{Op: record.OpSave, Place: record.Place{Strand: executedStrand}, Ask: string(encode(name))},
		Name:  name, Body: encode("text"), Form: h.executed.Digest(),
	}
	err = asked.spool(h.options.Hosted.Folder, h.executed.Write)
	defer asked.closeFile()
	if err != nil {
		return []record.Unkept{{Name: name, Why: reasonOf(err)}}, nil
	}
	refused, err := h.takeFile(ctx, asked)
	if errors.Is(err, errBadFile) {
		return []record.Unkept{{Name: name, Why: "its name is too long"}}, nil
	} else if err == nil && refused == nil && h.act != nil && h.outputs.latest(name) != *asked.File {
		refused, err = h.act(ctx, asked)
	}
	if refused != nil {
		why, unread := messageOf(refused)
		return []record.Unkept{{Name: name, Why: why}}, cmp.Or(err, unread)
	} else if err == nil {
		h.follows(&asked.Entry)
	}
	return nil, err
}

// leaveExecuted writes the copy to a new file in the user's folder. Only a runner may give files to a job that has ended.
func (h *host) leaveExecuted() error {
	if !h.executed.Begun() {
		return nil
	}
	h.executed.Fail(endedUnder)
	name := fmt.Sprintf("job-%d-%s", h.record.Job.Id, path.Base(notebook.CopyName(h.record.Manifest.Main)))
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	} else if err := errors.Join(h.executed.Write(file), file.Close()); err != nil {
		return err
	}
	h.options.note("Job %d has ended, and takes no more files, so the executed notebook is here, as %s.", h.record.Job.Id, name)
	return nil
}
