# An error's advice could not be put in a URL

- **Found by** a model tester of the clients
- **How it showed.** It said `null=''` or `null='n/a'`, and the quotes became part of the word.
- **Cause.** Values were quoted for a shell, whatever the way in.
- **Fix.** Over HTTP they are percent-encoded. The empty word is given as `%20`, since an empty parameter counts as none, and programs may rely on that.
- **Cost.** None.
- **Test.** `test_the_advice_on_a_word_for_null_can_be_put_in_the_url`, which was seen to fail first.
