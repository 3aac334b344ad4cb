# A schema from the registry's default context swapped values

- **Found by** a model tester that had not written the code.
- **How it showed.** With subjects named after records in another context, 900 imported and 20 exported were stored as 20 and 900.
- **Cause.** Where no context has the topic's subject, the registry answers with the default context's schema of that id.
- **Fix.** If the registry may have several contexts and the URL names none, the id's list of subjects must have the topic's. Otherwise the reader waits, and says how to name the context. Setting the messages aside would have let finals go out without them.
- **Test.** `test_an_id_that_no_subject_places_waits_until_the_url_names_its_context`, against a stand-in registry.
