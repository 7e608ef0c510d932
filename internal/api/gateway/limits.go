package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
)

const (
	// MaxRequestBytes leaves room for the largest payload in base64.
	MaxRequestBytes = 8 << 20
	// MaxPage is the most items that a list returns.
	MaxPage = 10_000

	maxArgsBytes     = 1 << 20
	maxFilenameBytes = 4096
	maxNames         = 1024
	maxMessages      = 1 << 16

	defaultPage = 100
	maxJobWait  = 10 * time.Minute
)

func atMost[N int | uint32](what string, n, limit N) error {
	if n > limit {
		return fmt.Errorf("%s is %d, and the limit is %d", what, n, limit)
	}
	return nil
}

func optionalName(what, name string) error {
	if name == "" {
		return nil
	}
	return access.CheckName(what, name)
}

func checkNames(what string, names []string, check func(what, name string) error) error {
	err := atMost("the length of "+what, len(names), maxNames)
	for i := 0; i < len(names) && err == nil; i++ {
		err = check("a name in "+what, names[i])
	}
	return err
}

func page(limit uint32) uint32 { return min(cmp.Or(limit, defaultPage), MaxPage) }

// checkSubmission does not count so many bytes of the arguments as are taken over from a dependent.
func checkSubmission(req *reprisev1.SubmitRequest, takenBytes int) error {
	spec := req.Spec
	var policy error
	if _, known := reprisev1.OnFault_name[int32(spec.OnFault)]; !known {
		policy = fmt.Errorf("on_fault %d is unknown; use ON_FAULT_RETRY, ON_FAULT_ABORT or ON_FAULT_ABORT_OWNER", spec.OnFault)
	}
	return firstInvalid(
		policy,
		access.CheckName("request_id", req.RequestId),
		atMost("the length of filename", len(req.Filename), maxFilenameBytes),
		optionalName("name", spec.Name), optionalName("group", spec.Group),
		optionalName("project", spec.Project), optionalName("serves", spec.Serves),
		checkNames("allow", spec.Allow, access.CheckName), checkNames("links", spec.Links, access.CheckName),
		checkReaders("shared_with", spec.SharedWith), checkReaders("readable_by", spec.ReadableBy), checkTags(spec.Tags),
		atMost("parts", spec.Parts, model.MaxParts),
		atMost("millicores", spec.Millicores, cell.MaxMillicores), atMost("memory_mib", spec.MemoryMib, cell.MaxMemoryMiB),
		checkArgs(spec.ArgsJson, takenBytes),
	)
}

func checkArgs(args string, takenBytes int) error {
	if err := atMost("the size of args_json", len(args), maxArgsBytes+takenBytes); err != nil || args == "" {
		return err
	}
	if !strings.HasPrefix(strings.TrimSpace(args), "{") {
		return errors.New(`args_json must be a JSON object, such as {"shots": 100}`)
	}
	return checkJSON("args_json", args)
}
