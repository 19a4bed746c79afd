# A rename dropped every position

A tester found it. After a clean stop and a start on the same folder with another `--name`, a followed log counted 100 of 1,000 lines.

The table of another name was taken for a copy's. To keep its positions always would tell each clone of a disk's image to skip its own input.
The table now has its process's seat: the kernel's boot, the network namespace and the bound address. With the same seat and the same files it is a rename, and the positions stay unless the former name's rows show that it ran on.

A rename across a reboot still drops them, and a follower says so. `TestAPositionOutlastsARenameButIsNotGivenToAClone` shows both sides.
