# Restores that overlap other faults

Three fault seeds broke P2 at 4837d5b. Each trace contains a restore with one damaged node.

## Seed 3777595: a reused boot ID

n02 ran boot 4 on an empty directory and joined a stream. Its directory of boot 3 returned before the restore. No
other journal had n02's `NodeRecord`, so its journal looked current, `--missing-journal` had no effect, and the next
boot was 4 again. The recovery trusted a member that "had not restarted" and discarded an acknowledged tail record.

| Option | Result |
| --- | --- |
| Skip boot IDs for every flagged node, or every node | Not built: the restore would still accept the outdated journal without a flag |
| Take boot IDs from streams, homes and epochs too | Chosen: it detects the journal, and every boot ID that a volume names stays unique |

## Seed 3576761: a fence in one journal

The manager confirmed a fence while one peer was paused and the other's messages were delayed. The power failed 41 ms
later, and the manager's journal was damaged. The restore revived the previous token.

| Option | Result |
| --- | --- |
| Issue a new token when the manager has no journal | Not built: it renames the exports of volumes that nobody fenced |
| Make every commit wait for a second journal | Not built: it puts a peer's disk into each failover. The latest commits thus stay exposed, as documented |
| Make the fence wait for a second journal | Chosen: one round trip and one journal write for each fence |

## Seed 3776040: the check was wrong

n07 registered 15 ms before a power cut, and was then destroyed. No source mentioned it and no volume used it, so the
sources equalled those of a cluster without n07. The check still requires a refusal, but passes such a node in
`expected_nodes`, as `metadata restore --dir` does. The restore must find every other node by itself.

## Seeds 20304182, 20402066 and 20504905: nodes that were known but not journaled

The same check failed at 20955c9, but here the product was wrong. The power failed about 1 s after the nodes had
registered. Nodes journaled their peers only in a checkpoint, which waits for a new position, so no source mentioned
the damaged node. They now journal a `KnownNodesRecord` at once. The checkpoint cannot serve, because its revision is
the position. Extending the exception above to all nodes would have hidden the gap.
