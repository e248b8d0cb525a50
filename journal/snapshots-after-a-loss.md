# Which snapshots `volume accept-loss` keeps

## Problem

The command gave up every snapshot of the volume, and only `docs/guides/snapshots.md` said so. A model reviewer showed it on real processes:
after a restore without the journals of both loggers, both logs were intact and no write was lost, but the snapshot returned `EIO`.
A snapshot is also what an operator needs most after a loss, because the volume itself may then be inconsistent.

## Options

| Option | Assessment |
| --- | --- |
| Only require a flag | The operator is warned, but loses snapshots that are intact. |
| Keep each snapshot below the watermarks | Wrong. A pass overwrites a unit before it raises the watermark, and the old data may then be only in the lost logs. No watermark shows that pass. |
| Commit a mark to etcd before such a pass | Reclaim of a volume with snapshots would need etcd, and a restore can lack the mark. |
| Each home stores what its data depends on | Chosen. It adds one version to a record that the write stores anyway: no I/O and no commit. |

## Terms

- **D** is the `decided_version` of the stored `VolumeState`. Each record up to D is below a stored committed index, in all its homes, or superseded.
- **`RunState::last_version`**, stored with D, bounds the records of a run up to D that some home lacked. Only a manager that has
  recovered all records sets it. A state without it, such as one of an earlier release, proves nothing.
- A home's **store version** bounds the records of the snapshot store that existed when the home was last written. Each write
  carries it, and the disk stores it no later than the checksums of that write. Data without a stored checksum is unreadable.
- The **kept home** of a run is the one that the recovery keeps. It has confirmed its stored watermark W, and returned its store version.

## Claim

A snapshot of version V is exact if all of these hold. `SnapshotProof` checks them.

1. Every run has a kept home whose store version is at most D, and no remaining log record above D belongs to the store or overlaps a lost range.
2. Each run of the store is complete up to D.
3. Each other run is complete up to V, and V is at most D.

A run is *complete* up to X, for X at most D, in either case:

- **No abandoned stream lacks an index below its committed end.** Only the ends of streams are then unknown, and by the definition of D
  every record up to D remains, as in an ordinary recovery.
- **Otherwise** its kept home has the records: X is at most W, or W is at least `last_version`. In addition, no remaining log record of the
  run lies above its lowest watermark and at or below X. Such a record would enter the redirect map, and hide the home's data of a lost
  record that had superseded it.

## Proof

*The store equals its state at D.* By 2 it has every record up to D. By 1 neither its homes nor the logs have a later one. The unlogged
entries are in the same `VolumeState` as D, and a direct write counts in the store version. At any instant the store is consistent: a slot
commits before its entry, and an entry before the next one of its unit.

*A unit with an entry at or above V* is therefore read from a slot that the manager filled before the loss. It is exact, also if that entry
belongs to a newer snapshot that is now lost: that is the same as its deletion.

*A unit without such an entry* is read from the kept home and the remaining records up to V. A home gets data above V for a unit, or a
watermark above such a write, only after the unit's entry has committed. That entry would be at or below the home's store version, so by 1
at or below D, so in the store. Hence the home has nothing above V in this unit, and omits no record because of a later write. By 3 the
home and the logs have every record up to V. The read is exact.

*A lost range* has no version, and the homes can have zeros in it. A write ends it only after its unit has an entry that records the loss. By 1
each remaining such write is at or below D, and so is that entry.

*Later writes* preserve a unit by the same read, and so keep the snapshot exact. The other homes are rebuilt from the kept one. A sector that
a power cut has torn in the kept home fails its checksum, so its reads fail instead of returning other data.

The proof assumes what a restore assumes: that the `VolumeState` has each commit for which the manager awaited a second journal.

## What it does not keep

- A snapshot with a write that only the lost logs held, or may have held.
- Every snapshot, if a unit was preserved after the last commit, or if its record had not reached the store's home. The window is one reclaim and
  one commit after a first write to a unit. Keeping those needs the preserved units beside each home, instead of in the logs.

The manager reports these versions and waits. Without `--discard-snapshots` the leader then names them and withdraws the consent, before any
home or stream has changed.

## Checks

Each fault seed with snapshots ends with `SimulateLogLoss` on a second cluster. It erases or rolls back the logs at a random point, or only
marks them as reset, and compares each kept snapshot with a model, before and after further writes and a power cut.

| Version of that step | Seeds | Seeds that kept a snapshot | Seeds that discarded one | Wrong snapshots |
| --- | --- | --- | --- | --- |
| The power fails at a random time after a write | 1 to 600 | 90 | 42 | 0 |
| The same, without the check of the store version | 1 to 400 | 64 | 25 | 0 |
| Half of the cuts follow a preservation within 1 s | 601 to 1,100 | 39 | 62 | 0 |
| The same, without the check (`keep-overwritten-snapshot.patch`) | 1 to 200 | 25 | 20 | 2 |

The first version missed the mutation, because the store usually reaches its homes within a second. The step now aims at that window, so its
share of discarded snapshots is not typical.

`SnapshotLossTest` and `test_accept_loss_keeps_the_intact_logs_of_loggers_without_journals` fail without the change.
