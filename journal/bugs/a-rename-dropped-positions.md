# A rename dropped every position

A tester found it. After a clean stop and a start on the same folder with another `--name`, a followed log counted 100 of 1,000 lines.

The table of another name was taken for a copy's. To keep its positions always would tell each clone of a disk's image to skip its own input.
The table now has its process's seat: the kernel's boot, the network namespace and the bound address. With the same seat and the same files it is a rename, and the positions stay unless the former name's rows show that it ran on.

A reboot changes the seat, so the table also has its machine: the bound address and the addresses of the network cards that have a device. A clone gets other cards. A container's own card does not count, since two hosts may give out the same.
With a new boot id and 20 s of downtime, a real follower counted 997 of 1,097 lines before, and all of them after. Where no card is seen, a rename across a reboot still drops the positions, and a follower says so.

**What stays open.** Such a container has the same files, a new boot and a new name, and so has a clone of its disk on another host. The address of its card, its host name and `/etc/machine-id` come with the image or from the runtime, so none tells the two apart.
Giving the position to both would have a clone skip its own input with no sign, which is worse than a gap that the follower reports. `TestAPositionOutlastsARenameAcrossARebootInAContainer` holds that as [a limit](../../docs/limits.md#what-no-design-can-tell).

`TestAPositionOutlastsARenameButIsNotGivenToAClone` shows both sides, and `TestAChangeThatIsUndoneWithItsFolderKeepsThePosition` the reboot.
