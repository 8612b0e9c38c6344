# recorded/C4: a run's file that is deleted while it is written stops the node

- **Found by:** A model's review of this journal; [storage/06](storage-06.md) had left it open.
- **How it showed:** In a simulated install, the next allocation threw `NoSuchFileException`, which is fatal. With no further allocation, the manifest would have named a missing file.
- **Cause:** The writer allocates by path, and never checked that its file still had one.
- **Fix:** It creates the file again, and copies what it has written from its open handle. It checks at each allocation, and before it syncs. Repeating the flush was the other option, but a snapshot's chunks are gone by then.
- **Cost:** One `stat` for each run.
- **Test:** `LostFileTest.keepsARunWhoseFileIsDeletedWhileItIsWritten`.
