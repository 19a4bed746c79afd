# An incident led to the minute before it

**Found by** an independent test of the clients, in a browser on real agents.

With charts over three hours, a click on a running partition said "That answer is converged", and showed the last whole minute.

**Cause.** A mend had added the epochs since the last step to the incidents. Their links still took each for a step's last epoch, and the agent rounded that end down.

**Fix.** Such a link leads to its own epoch, with no window.

**Test.** `dashboard.TestAnIncidentSinceTheLastStepLeadsToItsOwnEpoch`.
