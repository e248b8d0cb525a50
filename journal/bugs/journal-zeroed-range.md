# A zeroed range ended a metadata journal silently

**Found** by a model tester. An export accepted a journal with 256 KiB of aligned zeros, and dropped all later frames.

**Cause.** The first such range counted as the end of the sparse file.

**Fix.** A file ends only where the rest of it is a hole. Later frames are merged, and the gap counts as damage. Zeros
up to the end of the file still look like a rollback of the journal.

**Cost.** A journal that was copied without its holes is read whole, 512 MiB, at each boot.

**Test.** `FramesAfterALargeZeroedRangeAreReadAndExposeTheDamage` fails without the fix.
