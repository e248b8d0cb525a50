# Formats that can evolve

The positional encoding of 0.1.0 rejects a struct with an appended field, so every new field needed a restart
of the whole cluster.

| Option | Assessment |
| --- | --- |
| Generated libprotobuf classes | Not built. The policy and the managers use the records as plain values, and the simulator passes messages without encoding them. Every struct would need a second definition and two conversions. |
| A length prefix for each positional struct | Not built. It skips appended fields, but stays a private format that no other tool reads. |
| **The protobuf wire format through protozero, with the structs as the schema** | No caller changed. `protoc --decode_raw` reads the result. |

Encoding plus decoding, in CPU time, as the range of three alternating runs on a busy host:

| Value | Positional | Protobuf |
| --- | --- | --- |
| An append of one record | 37 B, 0.19-0.26 µs | 47 B, 0.18-0.30 µs |
| A report of 12 disks and 16 volumes | 10,882 B, 45-48 µs | 9,329 B, 67-74 µs |
| A `VolumeState` of 40 runs | 1,534 B, 5-8 µs | 1,924 B, 9-13 µs |

A write costs about 100 µs of server CPU, so the data path uses protobuf too. Metadata values grow by a
quarter. A volume near etcd's request limit would then have been unable to commit after the upgrade, so
`daemon etcd` doubles that limit. Log frames stay positional, because the log's space accounting needs a tight
bound on their size.

Two traps: protozero omits an empty nested message, which would drop vector elements of all zeros. And
proto3's rule of omitting zeros is wrong for a field such as `replica_count = 2`, so a field is omitted only
at its own default, which therefore can never change.

Unknown fields are dropped, not preserved. The feature level covers that: a release stores a field that
matters only when every member supports it. Nothing is gated on it yet, because 0.1.0 cannot join this cluster.

## Settings

`cluster up` of 0.1.0 saved all 73 settings, so a changed default would never reach an existing cluster. A list
of changed keys would need an entry for every later change. One table of the released defaults serves both
purposes instead: a saved value that equals its entry was not chosen by anyone, and a key that is in the table
but no longer exists was deleted.

## Deleting a field

A field's number is its position, so deleting a member renumbered the later ones, and only a golden-bytes test of that very field noticed.

| Option | Assessment |
| --- | --- |
| A number on each of about 800 fields | Every struct and designated initializer changes, and the positional encoding of logs still needs positions. |
| `.proto` files | The same, plus generated types without `Payload` or `Duration`. |
| `Reserved<T>`, and a dump that the lint step compares | Chosen. No existing byte changes. libclang supplies the names and defaults, which `boost::pfr` 1.81 cannot. The check takes 37 CPU seconds. |

The dump has a default as its source text, so it misses a changed value of a named constant.
