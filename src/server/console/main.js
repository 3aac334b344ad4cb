// Keeps the page current. Each panel polls by itself, so one that waits for a partition holds up no other.

import {remember} from './address.js';
import {Refusal, get, select, sleep} from './api.js';
import {showAside, showFeeds, showFigures, showNoFigures, showNodes, showTable} from './cluster.js';
import {$, element, note, setChoices, show} from './dom.js';
import './editor.js';
import {showView} from './results.js';

let tables = [];
let views = [];
let nodes = [];

const chosenTable = () => tables.find(({table_name: name}) => name === $('#table').value);

function showChoice() {
  showTable($('#table').value);
  if (chosenTable()) remember('table', $('#table').value);
  setChoices($('#view'), views.filter(({table}) => table === $('#table').value).map(({name}) => name));
  showView(views.find(({name}) => name === $('#view').value));
}

function showTrouble(error) {
  $('#trouble').hidden = !error;
  $('main').classList.toggle('stale', Boolean(error));
  if (!error) return;
  $('#health').className = 'badge failed';
  $('#health').textContent = 'no news';
  showNoFigures();
  const others = nodes.map(({http_address: host}) => host).filter((host) => host && host !== location.host).slice(0, 5)
    .map((host) => element('a', {href: `${location.protocol}//${host}/${location.hash}`}, host));
  show($('#trouble'), error instanceof Refusal ? error.message : 'This node does not answer. Trying again.',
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

// An error takes the place of the figures in `stale`.
const noteIn = (selector, stale) => (error) => {
  if (!(error instanceof Refusal)) return;
  note($(selector), error.message, 'bad');
  if (stale) show($(stale));
};

async function refreshTables() {
  tables = await select('SELECT now(), * FROM millrace.tables WHERE saved_windows_of IS NULL ORDER BY table_name');
  setChoices($('#table'), tables.map(({table_name: name}) => name));
  showChoice();
  if (chosenTable()) showFigures(chosenTable());
}

async function refreshViews() {
  ({views} = await get('v1/views'));
  showChoice();
}

for (const choice of [$('#table'), $('#view')]) choice.addEventListener('change', showChoice);

showTable('');
await refreshTables().catch(showTrouble);
poll(1000, refreshTables, showTrouble);
poll(3000, refreshViews, noteIn('#progress'));
poll(1000, async () => { nodes = await showNodes(); }, noteIn('#partitions'));
poll(1000, showFeeds, noteIn('#holding', '#feeds'));
poll(5000, showAside, noteIn('#reasons', '#aside'));
