# A hung shutdown was never forced off

- **Found by:** A model tester, on real processes.
- **Symptom:** A host that stopped its network and then hung stayed powered.
- **Cause:** `ForceOff` required a refused connection, which needs a running network.
- **Fix:** A timeout suffices if the node's record, read again from etcd, still says `off`.
- **Cost:** One read of etcd.
- **Test:** `FaultyBmcTest.HostThatHangsWithoutItsNetworkIsForcedOff`, which failed without the fix.
