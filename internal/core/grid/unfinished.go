package grid

// HasStepsLeft reports whether the grid is part of the way through work that it does a share of in each epoch, and that tells no cell.
// Epochs must stay short until that is over. Work that does tell cells keeps them short by itself.
func (g *Grid) HasStepsLeft() bool {
	for _, d := range g.troubled.Scan {
		for _, o := range d.outages {
			if o.reaching() && o.reached < o.reach(g.now()) || o.over && o.restored < o.extent {
				return true
			}
		}
	}
	return g.clearing.Len() > 0
}
