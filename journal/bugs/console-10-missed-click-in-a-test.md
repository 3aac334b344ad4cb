# The console's test with a login failed once in CI

- **Found by** CI.
- **How it showed.** The test typed an `INSERT`, clicked Run, and the chart stayed empty for 60 s.
- **Cause.** Most likely a missed click. The driver finds the button's place and then clicks there, and the panels above the button grow three times while the page first fills. With answers delayed by
  20 to 250 ms, one click of 300 landed on a table's cell, and no statement ran. The failed run left no trace that could confirm it.
- **Fix.** The tests press buttons by keyboard, which goes to an element and not to a place. A chart that stays wrong now prints the page's text. My other guess was that a subscription which starts just as the
  first record comes can miss it: 410 runs, 300 of them with the write at a random moment, showed nothing of that.
- **Cost.** None: the console is unchanged.
- **Test.** test_it_works_over_tls_with_a_login.
