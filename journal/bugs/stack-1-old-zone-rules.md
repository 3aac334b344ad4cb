# A view that cut the windows of old records was accepted

- **Found by** a model, testing 0.5.0.
- **How it showed.** Days in Mexico City on six hours in UTC were accepted over records of 2022, when that zone had summer time. Those days then failed.
- **Cause.** The check began in 2024. Beginning earlier for all would refuse most zones for rules that no record has met.
- **Fix.** If the two zones differ, it begins at the oldest record or saved window. Windows of records that come later, or cannot be reached then, still fail with an error that says why.
- **Cost.** One request to each node for such a view.
- **Test.** test_a_stack_is_refused_if_it_would_cut_the_windows_of_old_records.
