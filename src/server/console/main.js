// Keeps the page current. Each panel polls by itself, so one that waits for a partition holds up no other.

import {Refusal, get, select, sleep} from './api.js';
import {showAside, showFeeds, showFigures, showNodes} from './cluster.js';
import {$, element, setChoices} from './dom.js';
import './editor.js';
import {showView} from './results.js';

let tables = [];
let views = [];
let nodes = [];

const chosenTable = () => tables.find(({table_name: name}) => name === $('#table').value);

function showChoice() {
  setChoices($('#view'), views.filter(({table}) => table === $('#table').value).map(({name}) => name));
  showView(views.find(({name}) => name === $('#view').value), () => chosenTable()?.watermark);
}

function showTrouble(error) {
  $('#trouble').hidden = !error;
  $('main').classList.toggle('stale', Boolean(error));
  if (!error) return;
  $('#health').className = 'badge failed';
  $('#health').textContent = 'no news';
  const others = nodes.filter(({http}) => http && http !== location.host).slice(0, 5)
    .map(({http}) => element('a', {href: `${location.protocol}//${http}/`}, http));
  $('#trouble').replaceChildren(error instanceof Refusal ? error.message : 'This node does not answer. Trying again.',
    others.length ? ' Other nodes:' : '', ...others);
}

// `failed` gets the error, or nothing after a success. A slow panel is polled less, to spare the cluster.
async function poll(millis, refresh, failed) {
  for (;;) {
    const began = performance.now();
    if (!document.hidden) await refresh().then(() => failed(), failed);
    await sleep(Math.max(millis, Math.min(10 * (performance.now() - began), 3 * millis)));
  }
}

const noteIn = (selector) => (error) => {
  if (error instanceof Refusal) $(selector).textContent = error.message;
};
const forTable = (show) => async () => chosenTable() && show($('#table').value);

async function refreshTables() {
  tables = await select('SELECT now(), * FROM millrace.tables ORDER BY table_name');
  setChoices($('#table'), tables.map(({table_name: name}) => name));
  if (chosenTable()) showFigures(chosenTable());
}

async function refreshViews() {
  ({views} = await get('v1/views'));
  showChoice();
}

$('#table').onchange = showChoice;
$('#view').onchange = showChoice;

await refreshTables().catch(showTrouble);
poll(1000, refreshTables, showTrouble);
poll(3000, refreshViews, noteIn('#progress'));
poll(1000, async () => { nodes = await showNodes($('#table').value); }, noteIn('#partitions'));
poll(1000, forTable(showFeeds), noteIn('#holding'));
poll(5000, forTable(showAside), noteIn('#reasons'));
