# A new file's name could go unsynced

Found by a model that read the use of libraries at e2d2d397. No loss was seen.

**Cause.** The log's folder was synced only if its time had changed. A file that was made within the same tick of the file system's clock as the last change left that time as it was. A power cut could then take the file, where syncing a file does not sync its name.

**Fix.** Until that tick is surely over, the names are compared too.

**Test.** `SalvageTest.aNameThatComesWithinOneTickOfTheClockIsSyncedToo`.

**Cost.** A few listings of the folder for each new file.
