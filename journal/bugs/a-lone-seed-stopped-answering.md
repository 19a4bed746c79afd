# A lone seed stopped answering

**Found by** the review of 78fb152.

**How it showed.** A seed ran alone and confirmed writes. Its first peer died 11 to 20 ms into joining. The seed lost that epoch, and never answered again.

**Cause.** A node answers if it knows of no other, or once a peer has confirmed its clock and its ledger. The dead peer had become a contact, and had confirmed nothing.

**Fix.** A node that was alone forgets its first contacts if they fall silent for 2 s before they have confirmed it. Like any lone node that has been called, it says `partial` for a while.
Trusting it throughout the meeting was rejected: a seed that has restarted on an empty disk must catch up before it answers for the fleet.

**Test.** `TestALoneSeedOutlivesAPeerThatDiesWhileItJoins`, for each millisecond of the meeting.

**Cost.** Writes in those 2 s get `counted: false`.
