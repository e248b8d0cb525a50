# Standard BMCs

## Problem

The BMC simulator powers a server off when its node exits, and changes state at once. Against sushy-tools,
`135e439` could neither power off nor boot a server.

## Who shuts the host down

| Option | Assessment, by reasoning |
| --- | --- |
| The node runs `systemctl poweroff` | Needs a privilege, and a wrong option in a test would stop the test machine. |
| The controller sends `GracefulShutdown` | Chosen. It needs no privilege, and the BMC's identity is already verified. |

A new leader cannot tell a host whose node has exited from one that is booting. It waits for the boot timeout,
resets the server and drains it again, which costs one boot. A stored flag would cost a commit for each power-off.

## Findings

With replies of 60 s, a server without a new reading counted as off after the shutdown timeout. Its next reading
then looked like returning power and ended an emergency. A server now counts as powered until it is seen off.

## One check against other implementations

| Peer | Result |
| --- | --- |
| sushy-tools `280c3c1`, fake driver, six node processes; a script started a node when its system turned on | A 30% shed took 11.8 s and the restore 10.0 s, with one command for each change and no failure. It reports no watts. |
| DMTF's `public-rackmount1` mockup, served as static files | 344 W, as in its `Power` resource |
