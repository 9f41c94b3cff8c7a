package keeper

import (
	"slices"
	"time"
)

// This file keeps a door's clients in its zone, since bytes between zones are paid for. A door in no zone uses a whole crew evenly:
// to prefer the owner's zone overloads the members there. See journal/zones.md.

// servers are the sound nodes that should have a virtual broker's clients. There are none if none of its crew is sound.
func (k *Keeper) servers(now time.Duration, broker int, paths map[string]*Path) []candidate {
	crew := k.crew(now, broker, paths)
	if len(crew) == 0 {
		return nil
	} else if near := k.inZone(crew); len(near) > 0 {
		return near
	}
	var guests []candidate
	for _, node := range k.laneOf(broker).Guests {
		if p := paths[node]; k.sound(now, p) {
			guests = append(guests, candidate{p, p.clientsOfLane(broker, len(k.view.Lanes)), 1})
		}
	}
	if near := k.inZone(guests); len(near) > 0 {
		return near
	}
	return crew
}

func (k *Keeper) inZone(candidates []candidate) []candidate {
	if k.Zone == "" {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(candidates), func(c candidate) bool { return k.listed[c.path.Node].Zone != k.Zone })
}

// nearest keeps to the door's zone if it can.
func (k *Keeper) nearest(candidates []candidate) []candidate {
	if near := k.inZone(candidates); len(near) > 0 {
		return near
	}
	return candidates
}
