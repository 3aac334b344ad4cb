// The SQL editor.

import {sql} from './api.js';
import {$, count, table} from './dom.js';

const ROWS_SHOWN = 1000;

let running = null;

function say(text, bad = false) {
  $('#outcome').className = bad ? 'note bad' : 'note';
  $('#outcome').textContent = text;
}

async function run() {
  if (running) return;
  const {value, selectionStart, selectionEnd} = $('#sql');
  running = new AbortController();
  $('#stop').hidden = false;
  $('#answer').replaceChildren();
  say('Running…');
  const began = performance.now();
  try {
    const {columns, rows, warnings, command} = await sql(value.slice(selectionStart, selectionEnd) || value, running.signal);
    if (columns.length) $('#answer').replaceChildren(table(columns, rows.slice(0, ROWS_SHOWN)));
    say([
      `${command} in ${count(performance.now() - began)} ms`,
      ...rows.length > ROWS_SHOWN ? [`the first ${count(ROWS_SHOWN)} rows are shown`] : [],
      ...warnings.map(({message}) => message),
    ].join(' · '));
  } catch (error) {
    say(running.signal.aborted ? 'Cancelled.' : error.message, true);
  }
  running = null;
  $('#stop').hidden = true;
}

$('#run').onclick = run;
$('#stop').onclick = () => running.abort();
$('#sql').onkeydown = (event) => {
  if (event.key === 'Enter' && (event.ctrlKey || event.metaKey)) run();
};
