# One failed try at a restore's copy stayed a problem until the copy's end

- **Found by** starting a restored cluster while its old archive was unmounted, and mounting that again.
- **How it showed.** `reprise cluster` went on saying that `journal-2` could not find the archive, while `journal-1` read it. For a long history that would hold up `cluster wait` for days.
  When the old archive lacked a file, the problem also said "repeat the restore", which gives up all that the cluster has done since.
- **Cause.** Only a node's next finished try replaced its failure, and a node that had stood in for the first made none. The error was written for the `restore` command.
- **Fix.** A failure lapses unless the next try repeats it in about the same time. The error names the gap, and only the command advises another restore.
- **Not chosen.** Forgetting it as each try begins makes a lasting problem flicker, and so restarts the alert's clock.
- **Test.** `TestARestoredClusterServesBeforeItHasCopiedItsHistory`.
