package cell

import (
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// A large loan does not come with the start, but after it, in instalments. No process runs until the last is
// there, so the program cannot tell the difference, and a loan that breaks off has cost no device time.

// LoanSource is the source of the client inputs that hold instalments. No session has that address.
// An item's Key is its number from 1, its Tag the loan's print, and its payload a journalpb.Loan.
var LoanSource = model.AgentAddress(lender)

// instalmentPatience is how long a cell waits for the next one.
const instalmentPatience = model.Time(10 * time.Minute)

var errLoanBrokeOff = errors.New("the recorded outcomes stopped coming before the job had them all, so it never ran and used no device; continue the first job again")

// awaited is the part of a loan that is still to come.
type awaited struct {
	// missing counts instalments, of which next is the first.
	missing, next uint64
	print         int64
	deadline      model.Time
}

func (c *Cell) awaitLoan(l *journalpb.Loan) {
	if part := c.id.Part(); part < len(l.GetInstalments()) && l.Instalments[part] > 0 {
		c.loan.awaited = awaited{missing: uint64(l.Instalments[part]), next: 1, print: l.Print, deadline: c.now + instalmentPatience}
	}
}

// takeInstalment reports whether an item is the one that is due.
func (c *Cell) takeInstalment(item *model.Item) bool {
	a := &c.loan.awaited
	if a.missing == 0 && len(item.Payload) == 0 && c.startsTogether() { // Another part has been quicker.
		return true
	}
	var more journalpb.Loan
	if a.missing == 0 || item.Key != a.next || item.Tag != a.print || proto.Unmarshal(item.Payload, &more) != nil {
		return false
	}
	c.spend(int64(len(item.Payload)) + fuelRare*int64(len(more.Outcomes)))
	c.addToLoan(&more)
	if a.missing, a.next, a.deadline = a.missing-1, a.next+1, c.now+instalmentPatience; a.missing == 0 {
		*a = awaited{}
	}
	return true
}

func (c *Cell) expireLoan() {
	if c.loan.missing > 0 && c.now >= c.loan.deadline && c.ending == nil {
		c.failJob(c.mainPID(), errLoanBrokeOff)
	}
}

// startsTogether goes by the job's language, as that is of the release that made its loan.
func (c *Cell) startsTogether() bool { return c.m != nil && c.m.Rules().StartsPartsTogether() }

// hearFrom comes before a crossing is taken. One from another part says as much as the last instalment, which it may have overtaken.
func (c *Cell) hearFrom(sender model.CellID) {
	if c.loan.missing == 1 && sender.Job() == c.id.Job() && c.startsTogether() {
		c.loan.awaited = awaited{}
	}
}
