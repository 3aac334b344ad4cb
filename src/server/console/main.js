// Keeps the page current. Each panel polls by itself, so one that waits for a partition holds up no other.

import {onMove, recall, remember} from './address.js';
import {Refusal, get, select, sleep} from './api.js';
import {chooseAside, showAside} from './aside.js';
import {findSuspended, showFeeds, showFigures, showNoFigures, showNodes, showTable} from './cluster.js';
import {$, clear, element, note, setChoices, show} from './dom.js';
import './editor.js';
import {isOverview, showList} from './lists.js';
import {showView} from './results.js';

let tables = null;
let views = null;
let nodes = [];
let shown = {};
let linked = {table: recall('table'), view: recall('view')}; // Until that is found, or the user chooses another.

const tableNames = () => tables?.map(({table_name: name}) => name) ?? [];
const chosenTable = () => tables.find(({table_name: name}) => name === $('#table').value);

// A list leaves out what the user may not read, so the page cannot tell which.
const GONE = 'is gone, or you may no longer read it';

// What became of the table or view on show, if the user did not choose another.
function describeChange(before, now) {
  const [was, is] = [before.view, now.view];
  if (before.isReadable && before.table !== now.table && !(was && was.id === is?.id)) return `Table ${before.table} ${GONE}.`;
  if (!was) return '';
  if (was.id !== is?.id) return `View ${was.name} ${was.name === is?.name ? 'was made anew' : GONE}.`;
  if (was.query_id !== is.query_id) return `The query of view ${is.name} was replaced.`;
  return was.name === is.name ? '' : `View ${was.name} was renamed to ${is.name}.`;
}

const absent = (kind, name) => `There is no ${kind} ${name ? `${name} ` : ''}that you may read.`;

// `byUser` says that the choice has just been made. What a link names is shown, or nothing in its place.
function showChoice(byUser) {
  if (byUser) linked = {};
  const kept = byUser ? null : views.find(({id, name}) => (linked.view ? name === linked.view : id === shown.view?.id));
  // A user may have a right to a view, and none to its table.
  const names = new Set([...tableNames(), ...views.map(({table}) => table)]);
  setChoices($('#table'), [...names].sort());
  if (kept || linked.table) $('#table').value = kept?.table ?? linked.table;
  else if (!byUser && !shown.table && views.length) $('#table').value = views.map(({table}) => table).sort()[0];
  const table = $('#table').value;
  const whyNone = chosenTable() ? '' : table ? 'You may not read this table.' : absent('table', linked.table);
  showTable(table, whyNone);
  chooseAside(table, whyNone);
  setChoices($('#view'), views.filter((view) => view.table === table).map(({name}) => name));
  if (kept || linked.view) $('#view').value = kept?.name ?? '';
  const now = {table, isReadable: Boolean(chosenTable()), view: views.find(({name}) => name === $('#view').value)};
  showView(now.view, linked.view ? absent('view', linked.view)
    : `${absent('view', table && `of ${table}`)} Make one with CREATE MATERIALIZED VIEW.`);
  if (linked.view ? now.view : table) linked = {};
  if (!linked.table && !linked.view) {
    remember('table', table);
    remember('view', now.view?.name);
  }
  const change = byUser ? '' : describeChange(shown, now);
  if (byUser || change) note($('#change'), change);
  shown = now;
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
  if (stale) clear($(stale));
};

async function refreshViews() {
  ({views} = await get('v1/views'));
  if (tables) showChoice();
}

async function refreshTables() {
  const known = tableNames().join();
  tables = await select('SELECT now(), * FROM millrace.tables WHERE saved_windows_of IS NULL ORDER BY table_name');
  if (!views || tableNames().join() !== known) await refreshViews(); // They come and go with their tables.
  showChoice();
  if (chosenTable()) showFigures(chosenTable());
}

for (const choice of [$('#table'), $('#view')]) choice.addEventListener('change', () => showChoice(true));
onMove(() => {
  if (recall('table') === shown.table && recall('view') === (shown.view?.name ?? null)) return;
  [linked, shown] = [{table: recall('table'), view: recall('view')}, {}];
  if (tables && views) showChoice();
});

await refreshTables().catch(showTrouble);
poll(1000, refreshTables, showTrouble);
poll(3000, refreshViews, noteIn('#progress'));
poll(1000, async () => { nodes = await showNodes(); }, noteIn('#partitions'));
poll(1000, showFeeds, noteIn('#holding', '#feeds'));
poll(5000, async () => isOverview() && findSuspended(), noteIn('#holding'));
poll(5000, async () => isOverview() && showAside(), noteIn('#reasons', '#aside'));
poll(3000, showList, noteIn('#listed', '#list'));
