# Erased records were saved again after an upgrade from 0.4.0

- **Found by** a model, testing 0.5.0.
- **How it showed.** A replay after `erase` and `VACUUM` was `saved`, unless the nodes had restarted once more.
- **Cause.** A leader took the table's secret once, before the upgrade had given it one.
- **Fix.** It takes the secret from the table at each use.
- **Cost.** Three small copies for each frame.
- **Test.** test_erased_records_stay_out_without_another_restart.
