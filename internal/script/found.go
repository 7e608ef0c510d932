package script

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/hosting"
	"github.com/reprise-grid/reprise/internal/script/record"
)

func keepsFolders(ctx context.Context, api *client.Client) (bool, error) {
	semantics, err := api.Semantics(ctx)
	return err == nil && hosting.KeepsFolders(semantics), err
}

// hideFolders takes out of an environment what tells of files that the record lacks, and stores it as a record.Folders.
// If the cluster will not take that, a resume without the cache does as for a job that began without a baseline.
func (in *incarnation) hideFolders(ctx context.Context, h *host, here *record.Environment) error {
	if h.workspace == nil || here.Found == record.NothingFound || h.workspace.IsAllRecorded() {
		return nil
	} else if keeps, err := keepsFolders(ctx, in.api); !keeps {
		return err
	}
	folders := record.Folders{Found: here.Found, Prints: here.Prints}
	here.Found, here.Prints = record.NothingFound, nil
	if at := slices.IndexFunc(h.record.Environments, func(e record.Environment) bool { return e.Found == folders.Found }); at >= 0 && folders.Prints == nil {
		if here.Folders = h.record.Environments[at].Folders; here.Folders != 0 {
			return nil
		}
	}
	text := encode(folders)
	content, err := client.NewContent("what the script found", bytes.NewReader(text), int64(len(text)))
	if err == nil {
		err = in.api.Upload(ctx, in.job.Id, nil, content.Under(record.FoldersKey(in.number)))
	}
	if err == nil {
		here.Folders = in.number
	} else if RefusalOf(err) != nil || connect.CodeOf(err) == connect.CodeInvalidArgument { // After a restore, the number may be taken.
		err = nil
	}
	return err
}

// readFolders undoes hideFolders, but for a file that a recovery has lost.
func (in *incarnation) readFolders(ctx context.Context, r *record.Record) error {
	read := map[int]record.Folders{0: {}}
	for i := range r.Environments {
		e := &r.Environments[i]
		folders, isRead := read[e.Folders]
		if !isRead {
			var text bytes.Buffer
			err := in.api.DownloadKeyed(ctx, in.job.Id, record.FoldersKey(e.Folders), &text)
			if code := connect.CodeOf(err); err != nil && code != connect.CodeNotFound && code != connect.CodeDataLoss {
				return err
			}
			_ = json.Unmarshal(text.Bytes(), &folders) // It then stays empty.
			read[e.Folders] = folders
		}
		if folders.Found != "" {
			e.Found, e.Prints = folders.Found, folders.Prints
		}
	}
	return nil
}
