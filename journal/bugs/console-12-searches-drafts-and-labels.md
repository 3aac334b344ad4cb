# The console lost drafts, and did not find or tell apart what it showed

- **Found by** a model, using 0.5.1's console as an operator would.

| how it showed | cause | fix |
|---|---|---|
| A search of the records set aside found neither a cause nor a time that was shown, nor a part of a feed's name | The page words the causes and times, and the node searched the stored values | The condition has the page's wording too, and feeds match by part |
| A click on a view's name lost the draft of SQL, and Back left the console | Each link loaded the page anew, and tabs left no history | Tabs and links move within the page, and leave a step |
| The notice that a panel is paused was 2,700 px further down | It followed the panel's last row | It is fixed to the window |
| A syntax error had no position | The parser's was dropped | `/v1/sql` gives `position`, and the editor puts the caret there |
| Two presses of Ctrl+Enter, 120 ms apart, ran an `UPDATE` twice | Only a held key was caught | The same unedited text does not run twice in half a second |
| With two nodes down, costs were zero | A merger that did not answer counted as having none | They are NULL in `millrace.views` if no merger answers |
| The Views tab followed the first view unseen | Only a hidden browser tab paused the subscription | So does a hidden overview |
| A daily window's label lacked its second date, and windows under a second apart had equal labels | Today's date and fractions were always left out | Labels are as exact as the view's slide |
| Charts kept their light colours in dark mode | The colours were read once | They are read at each change |

- **Tests.** `tests/clients/test_console_lists.py`.
