# The systemd unit killed nodes with their BMC, and did not wait for disks

**Finder.** A model tester, by reading.

**Symptom.** Not reproduced. By systemd's defaults, a crash of `spindown@bmc` kills the nodes in its control group, and
`spindown@node` can start before udev has created its devices.

**Cause.** All roles shared one unit.

**Fix.** Drop-ins set `KillMode=process` for the BMC, and order the node after `systemd-udev-settle.service`.

**Cost.** The node starts later. A disk that the kernel finds after udev has settled is still missed.

**Test.** `test_unpacked_package_runs_the_demo` checks that they are installed. They have not run under systemd.
