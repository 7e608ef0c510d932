package sim

import "github.com/reprise-grid/reprise/internal/core/model"

// checkResultOrder demands that a cell gets a device's results as they were made, although other jobs' may pass its large ones.
func (w *world) checkResultOrder(p *past) {
	type stream struct {
		cell   model.CellID
		source uint64
	}
	latest := map[stream]int64{}
	for _, inputs := range p.inputs[1:] {
		for _, in := range inputs {
			for body := in.Body; in.Kind == model.KindResults && len(body) > 0; {
				var item model.Item
				n, err := item.Read(body)
				if err != nil {
					panic(err)
				}
				if body = body[n:]; item.Tag < firstDeviceTag {
					continue
				}
				key := stream{in.Cell, in.Source}
				if item.Tag < latest[key] {
					w.violated(Delivery, "%s got result %d after a later one", in.Cell, item.Tag)
				}
				latest[key] = item.Tag
			}
		}
	}
}
