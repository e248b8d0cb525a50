# Pipelined group commit

## Problem

The logger submitted a group only after its predecessor had completed. The head had passed the log's end by then, so each
group lost a rotation: an append waited 1.5 rotations on average, and a log pair took half of a disk's transfer rate.
