# An unissued connection number locks out every later writer

**Found by** a model's reading of the methods that a [gateway's certificate](../gateway-certificate.md) permits. No gateway of any release sends such a number.

**Cause.** The manager stored any `connection_number` of an attachment that exceeded the stored one. After a number above those that it issues, it
refused the first write of each new connection. Failovers and `volume fence` keep the stored number, so the volume stayed read-only.

**Fix.** The manager refuses a number above the last one that it has issued. Those of earlier epochs are lower, and an epoch has only one manager.

**Test.** `WritePathTest.AttachmentOfAnUnissuedConnectionNumberIsRefused`
