# An export wrote a file again that had been moved away

**Who found it.** An independent test of `export`.

**How it showed.** A loader moved finished files into a warehouse, as the manual allows. Events arrived there twice if an exporter woke after another had finished its step, or was killed between a file and the step's `.done`.

**The cause.** Only a file's own name kept it from being put twice.

**The fix in a folder.** An attempt stages its files in `_export` under names of its own. A `.ready` record, put if absent, chooses one attempt, and any exporter renames that one's files into place.
A rename uses its source up, so the step that publishes a file also records that it was published. Files of other attempts are then deleted.

**The fix in a bucket** is partial. An exporter looks for the step's `.done` before each put, which covers a pause anywhere but between that look and the put.

**No whole fix exists there.** S3, Azure and Google Cloud have no rename in an ordinary bucket, so the file and any record of it are two writes. With the file first, a run that was killed between them and whose file was moved
leaves just what one leaves that was killed before both. With the record first, it leaves what one leaves that made both. The next run must repeat the file in one case or lose it in the other. It repeats it, under the same name.

**The tests** are in `test/virtual/export_moved_test.go`, with `TestARenameHappensOnceAndReplacesNothing`.

**The cost.** In a folder, one more record for each step. In a bucket, a listing and a read for each file. An earlier build passes over the new records, and is as safe beside this one as beside another of its own.
