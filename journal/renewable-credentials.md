# Renewable credentials

## Problem

A change of any certificate or secret needed a restart, and a server that is off cannot receive files. A leader with an
expired certificate kept leading on its open connections. Only the chosen options were built; the others were rejected
by reasoning, so there are no measurements.

| Question | Rejected | Chosen |
| --- | --- | --- |
| How a renewal reaches 600 hosts | Copying directories misses the servers that are off. New keys in etcd would put secrets into every backup. | A renewal keeps the key, so it is public and can wait in etcd. |
| When files are reloaded | A timer or a signal needs code in every daemon. | Each new TLS connection compares three small files. |
| The authority's expiry | A new authority needs a period in which hosts trust both. | It is signed again with its key, and lasts 100 years, because etcd loads it only at its start. |
| An expiry while a daemon runs | If all exited, I/O would stop although open connections still work. | Only a controller exits. |
| The previous token | A separate file arrives later than the new token, and a copy cannot delete it. | A second line in the same file |
