# A connection's first write waits for etcd

**Finder.** A model's review of the documents: one page promised that open connections work without etcd, and another
stated this exception.

**Symptom.** While etcd is down, the first write of an open connection gets no reply. No data is lost.

**Cause.** That write fences older connections, and a successor of the manager must know that, so the manager commits it
to etcd first.

**Fix.** None; open. The fence would have to be stored in the log records, which changes the log format and the
recovery. That was not tried.

**Test.** `test_first_write_of_an_open_connection_succeeds_without_etcd` is expected to fail.
