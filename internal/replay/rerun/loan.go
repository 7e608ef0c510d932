package rerun

import (
	"crypto/sha256"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// takenOutcome is a device's outcome that a rerun took.
type takenOutcome struct {
	cell model.CellID
	*command
}

// Loan returns the outcomes that the program took, for a job that is to continue from them.
func (r Result) Loan() *journalpb.Loan {
	loan, numbers := new(journalpb.Loan), map[string]uint32{"": 0}
	for _, c := range r.taken {
		if _, listed := numbers[c.settings]; !listed {
			loan.Settings = append(loan.Settings, payload([]byte(c.settings), true).GetJson())
			numbers[c.settings] = uint32(len(loan.Settings))
		}
		from, request := c.source(c.cell), sha256.Sum256([]byte(c.request))
		loan.Outcomes = append(loan.Outcomes, &journalpb.Loan_Outcome{
			Part: uint32(c.cell.Part()), Job: from.job, Command: from.command, Device: c.device.name, Domain: c.device.domain,
			Request: request[:], Items: slices.Concat(c.streamed, c.outcome), Settings: numbers[c.settings],
		})
	}
	return loan
}
