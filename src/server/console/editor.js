// The SQL editor.

import {recall, remember} from './address.js';
import {Refusal, parquet, sql} from './api.js';
import {$, count, element, note, table} from './dom.js';

const ROWS_SHOWN = 1000;
const CELLS_SHOWN = 30000; // More would freeze the page.
const DOWNLOAD_MILLIS = 60000; // For the browser to begin saving a file.
const BOUNCE_MILLIS = 500;
const READ_ONLY = '25006';
// A download's session is read-only, which these would undo.
const ALLOWS_WRITES = /\bread\s+write\b|transaction_read_only|\b(reset|discard)\s+all\b/i;
// An address is shared, and ends up in the browser's history. These are all the places for a secret.
const MAY_HAVE_SECRET = /password|connection|secret|\b(publication|subscription|system)\b|:\/\//i;
const WHAT_STAYS = 'Records that had been written stay in their tables, and so does what was committed. Other changes are undone.';

let running = null;
let last = {}; // What was run, and when, unless the text has been edited since.

const say = (text, kind) => note($('#outcome'), text, kind);

// Puts the caret at a syntax error, and says where that is. The statements began at `offset` in the editor.
function pointAt(position, text, offset) {
  const at = offset + [...text].slice(0, position - 1).join('').length;
  const lines = $('#sql').value.slice(0, at).split('\n');
  $('#sql').focus();
  $('#sql').setSelectionRange(at, at);
  return ` (line ${lines.length}, column ${[...lines.at(-1)].length + 1})`;
}

function explain(error, text) {
  if (running.signal.aborted) return `Cancelled. ${WHAT_STAYS}`;
  if (!(error instanceof Refusal)) return 'The connection was lost, so it is not known how far the statements got.';
  const {completed, message} = error;
  if (!completed.length) return /\binsert\b.*\bselect\b/is.test(text) ? `${message}. ${WHAT_STAYS}` : message;
  return `Failed after ${completed.length} of the statements (${completed.slice(-10).join(', ')}): ${message}. ${WHAT_STAYS}`;
}

// These two return what to say of the outcome.
async function showRows(text, signal) {
  const {columns, rows, more, warnings, command} = await sql(text, signal, {max_rows: ROWS_SHOWN});
  const shown = rows.slice(0, CELLS_SHOWN / columns.length);
  if (columns.length) $('#answer').replaceChildren(table(columns, shown, command === 'EXPLAIN' ? Infinity : undefined));
  return {done: more || shown.length < rows.length ? `The first ${count(shown.length)} rows` : command, warnings};
}

async function download(text, signal) {
  const refusal = new Refusal({error: {message: 'A download runs no writes. Select just the query, and download that.'}});
  if (ALLOWS_WRITES.test(text)) throw refusal;
  const {file, warnings = [], command} = await parquet(text, signal).catch((error) => {
    throw error.code === READ_ONLY ? refusal : error;
  });
  if (!file) return {done: `${command}, which has no rows to save,`, warnings};
  const href = URL.createObjectURL(file);
  element('a', {href, download: 'rows.parquet'}).click();
  setTimeout(() => URL.revokeObjectURL(href), DOWNLOAD_MILLIS);
  return {done: `Downloaded ${count(file.size)} bytes`, warnings};
}

async function run(action) {
  if (running) return;
  const {value, selectionStart, selectionEnd} = $('#sql');
  const text = value.slice(selectionStart, selectionEnd) || value;
  if (text === last.text && action === last.action && performance.now() - last.began < BOUNCE_MILLIS) return;
  last = {text, action, began: performance.now()};
  running = new AbortController();
  $('#stop').hidden = false;
  $('#answer').replaceChildren();
  say('Running…');
  const began = performance.now();
  try {
    const {done, warnings} = await action(text, running.signal);
    say([`${done} in ${count(performance.now() - began)} ms`, ...warnings.map(({message}) => message)].join(' · '));
  } catch (error) {
    const offset = text === value ? 0 : selectionStart;
    say(error.position ? error.message + pointAt(error.position, text, offset) : explain(error, text), 'bad');
  }
  running = null;
  $('#stop').hidden = true;
}

$('#sql').value = recall('sql') ?? $('#sql').value;
$('#sql').oninput = ({target: {value}}) => remember('sql', MAY_HAVE_SECRET.test(value) ? '' : value);
// A statement can end within a double click, or while a key is held, and must not run again for that.
for (const [button, action] of [[$('#run'), showRows], [$('#download'), download]]) {
  button.onclick = ({detail: clicks}) => {
    if (clicks <= 1) run(action);
  };
  button.onkeydown = (event) => {
    if (event.key === 'Enter' && event.repeat) event.preventDefault();
  };
}
$('#sql').addEventListener('input', () => { last = {}; });
$('#stop').onclick = () => running.abort();
$('#sql').onkeydown = (event) => {
  if (event.key === 'Enter' && (event.ctrlKey || event.metaKey) && !event.repeat) run(showRows);
};
