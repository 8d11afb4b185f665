package sim

import "slices"

// street joins the Bodies that share a run's hosts. Each has a world of its own, with its own program,
// clients and checker. They share the timeline, and each host's loop, links, power and disk room.
type street struct {
	// main is the Body that the story is about, or nil if this is it.
	main       *world
	neighbours []*world
}

// tenancy joins the machines of different Bodies that are one computer.
type tenancy struct {
	// landlord is the main Body's machine, or nil if this is it.
	landlord *machine
	tenants  []*machine
}

// addNeighbour founds another Body on the first hosts, and keeps it busy. All promises hold for it too.
func (w *world) addNeighbour() *world {
	n := newWorld(w.timeline, Config{Story: "calm", Trace: w.tracer})
	n.main, n.habits, n.rigours = w, w.habits, w.rigours
	n.withDevices, n.largeState, n.remarks = false, false, ""
	n.found(n.drawOffers(min(len(w.machines), 3+w.random.IntN(3)), pick(&w.timeline, 3, 0)))
	n.startClients()
	w.neighbours = append(w.neighbours, n)
	return n
}

// moveIn puts a neighbour's machine on the computer of the main Body's with the same number.
func (m *machine) moveIn() {
	m.landlord = m.main.machines[m.number]
	m.landlord.tenants, m.place = append(m.landlord.tenants, m), m.landlord.place
}

func (m *machine) computer() *machine {
	if m.landlord != nil {
		return m.landlord
	}
	return m
}

// household returns the machines of all Bodies on m's computer.
func (m *machine) household() []*machine {
	return slices.Concat([]*machine{m.computer()}, m.computer().tenants)
}

// bodies returns every Body on the hosts.
func (w *world) bodies() []*world { return slices.Concat([]*world{w}, w.neighbours) }

// reviewAll follows a fault, which any Body may feel.
func (w *world) reviewAll() {
	for _, b := range w.bodies() {
		b.review()
	}
}
