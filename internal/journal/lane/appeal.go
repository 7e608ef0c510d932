package lane

import (
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// Appeal asks the node's referee about sends that no copy remembers. It is repeated until From has the answer, a meshpb.Audited.
type Appeal struct {
	ID    uint64
	From  actor.Addr
	Sends []Send
}

// Send is a reply, command or crossing, by its record.SendMark.
type Send struct {
	Cell  model.CellID
	Epoch model.Epoch
	Mark  uint64
}

func (l *Lane) appeal(d *docket) {
	appeal := &Appeal{ID: d.id, From: l.env.Self()}
	for _, r := range d.asked {
		appeal.Sends = append(appeal.Sends, Send{r.cell, r.epoch, r.mark})
	}
	l.env.Send(l.local(actor.PortReferee), appeal)
}
