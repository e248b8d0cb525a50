# etcd in the steady state, and a machine's failover

With 600 nodes and 30,000 volumes, the three members used 1.5 cores together, against a target of 1. They served 120 commits and 140 reads a second, and stored 1,000 keys.

A request costs about 5 ms over the three members, and each further key 0.3 ms. Most commits came from log groups that replaced one member in every full plan.
