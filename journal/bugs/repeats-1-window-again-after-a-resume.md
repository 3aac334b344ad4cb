# A resumed subscriber got an earlier window again

- **Found by** the fault run, on the code of the release. Six runs of 600 s had the seeds 901 to 906, and 905 failed.
- **How it showed.** A subscriber of a sliding view under `emit=final` had the windows through second 911. It resumed 31 s later, and got the window that ends at 907, with the right count, and then those from 912. No final was missing.
- **Cause.** Unknown. That subscriber does not record a window's status. If it was `restated`, the check is wrong to take it for a final. If it was `final`, promise 3 was broken.
- **Test.** Only the fault run's rule that retention makes no subscriber skip a final.
- **Since 0.6** the run records the status. A window before the cursor must be `restated` and have the right count, and no longer moves the place from which the next final is owed. A repeated `final` fails a rule of its own.
  By reading, only `Sender::send_restated` gives this subscriber such a window, and it marks that `restated`, so the check was at fault. The one run that showed it was not reproduced.
