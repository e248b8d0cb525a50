# Under a full cap, a serviced server was never verified

**Finder.** A model tester, on real processes.

**Symptom.** Its volumes showed one copy for as long as the cap lasted, and an exchanged disk was not rebuilt. An empty
home also kept the last slot from its intact, unverified partner.

**Cause.** Only copies got an exchange of servers.

**Fix.** Each node with an unverified home that is not known to be outdated gets one too.

**Rejected or failed.** Counting only serving volumes: the exchange's own handover then cancelled it, again and again.

**Cost.** The verification waits as long as a repair does, and `node rolling-restart` waits for it.

**Test.** `ClusterCapTest.ServicedServerIsVerifiedUnderAFullCap`.
