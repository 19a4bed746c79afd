# The last survivor

**Found by** the simulator's random schedules.

**How it showed.** `fuzz --mode restarts --seed 9376035`: of 87 nodes, 77 leave and nine are stopped, while eleven are cut off from 0.4 s before the close until 4.4 s after it. The survivor's answer lacked confirmed readings in 7 of 40 draws of that schedule.
`fuzz --mode stops --seed 9140678` lost some with no cut, when 167 of 168 stopped in two waves at 10% loss.

**Causes.** A node knows only some of a fleet of that size. Those behind the cut knew no node that stayed, and the peers that [could have referred them](stoppers-that-knew-no-survivor.md) had gone by the heal.

And a node that had been referred could not always send. Its retries to dozens of peers that had gone used up its allowance, so the one datagram that mattered waited until the stop gave up.

**Fix.** Where peers that stay are scarce, a stopping node tells them which of its contacts have said nothing. They call those until a return would be too late, and a stopping node offers its readings to whoever it hears. One that stops meanwhile passes the list on.
Those calls, and hand-overs to a peer that is known to be running, have a reserve of their own in the allowance.

**What failed.** The calls alone left 6 of the 40 draws short. A reserve for peers that had been heard left 7 of 60, since a peer that is only referred to has not been, and the last to stop saw too few others stopping to pass the list on.
The survivor's calls need the reserve too, since it is searching for a fleet that has gone.
A second check then found one draw of the 40 still short. Three nodes stayed, and one knew neither of the others, so they held different summaries in two totals until after the freeze. The list now names the other survivors too.
A tester lost writes with no cut, when 69 of 70 real agents stopped at 10% loss, and so did 2 of 60 simulated fleets. A node that all its peers had refused went within half a second, before any had found the survivor. It now stays for the usual 1.8 s if the fleet has nodes that it does not know.
Retrying the referrals did not mend that by itself, and took one stop of another test past 2.4 s, so they are still sent once. None of 200 such fleets now loses a write.

**Limit.** A node is still not found if none of those that stop last among few survivors has it as a contact, or has been told of it. It then saves its readings.

**Tests.** `TestNodesThatStopInACutFindALoneSurvivor`, `TestAFewSurvivorsOfACutAndAMassLeaveCountAll`, `TestANodeThatAllHaveRefusedWaitsToBeReferred` and `TestAStopIsNotKeptFromItsOnlyHeirByThoseThatHaveGone`.

**Cost.** Only when about nine in ten stop: one datagram to each of up to three survivors, which send each silent node about one a second for up to 1.6 epochs. 78fb152 takes the new note for a refusal, and calls nobody.
