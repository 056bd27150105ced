# A merge overwrote a pinned model during its download

- **Found by:** an independent model-run test of merges.
- **Symptom:** The download was cut, and the node logged a corrupt file.
- **Cause:** A model's file was reused once it had one name again, although a download had opened it under the pin's name.
- **Fix:** A file that has been linked into the blob store never becomes a spare. Only a full disk may still take it.
- **Test:** `testing/cases/bugs/merge_overwrites_pinned_download.py`, which `scripts/test` runs.
- **Cost:** One new model file after a pin.
