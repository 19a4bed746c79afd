package rollcall

import (
	"peerstat/internal/figures/roll"
)

func wholeRolls(b []byte, _ uint32, nodes roll.Roll) []byte { return nodes.Append(b, roll.Bases{}) }
