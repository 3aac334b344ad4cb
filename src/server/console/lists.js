// The pages that list views, tables, publications and backups. The node searches and sorts, and sends only what is shown.

import {go, onMove, recall} from './address.js';
import {containing, quoteName, quoteText, select} from './api.js';
import {$, badge, bindField, bytes, clear, count, duration, element, note, release, show, table, time} from './dom.js';

const PAGE_ROWS = 100;

const VIEW_ORDERS = {
  name: 'view_name',
  lag: 'finals_behind DESC NULLS LAST, view_name',
  'processor time': 'cpu_seconds DESC NULLS LAST, view_name',
  memory: 'memory_bytes DESC NULLS LAST, view_name',
  subscribers: 'subscribers DESC, view_name',
};
const BADGES = {running: 'good', succeeded: 'good', starting: 'provisional', disabled: 'provisional', unknown: 'provisional'};

const link = (kind, name) => element('a', {href: `#${new URLSearchParams({[kind]: name})}`}, name);
const stateBadge = ({state}) => badge(BADGES[state] ?? 'failed', state);
const seconds = (value) => (value === null ? '–' : duration(Number(value)));
const text = (name, of) => ({name, of});
const figure = (name, of) => ({name, of, type: 'numeric'});

function kindOf({valid_from: validFrom, colocate_with: partner}) {
  if (!validFrom) return 'stream';
  return partner ? `dimension of ${partner}` : 'small dimension';
}

function erasuresOf(row) {
  const known = ['hidden', 'purging', 'purged'].filter((state) => row[state] > 0).map((state) => `${count(row[state])} ${state}`);
  return [...known, ...(row.unavailable > 0 ? ['some unavailable'] : [])].join(', ');
}

const LISTS = {
  views: {
    rows: 'SELECT *, extract(epoch FROM finals_behind) AS behind FROM millrace.views',
    searched: ['view_name', 'table_name', 'definition', 'suspended_for'],
    order: () => VIEW_ORDERS[$('#order').value],
    none: 'There is no view that you may read.',
    columns: [
      text('view', (row) => link('view', row.view_name)),
      text('over', (row) => row.source_view ?? row.table_name),
      text('final through', (row) => time(row.final_through)),
      figure('lag', (row) => seconds(row.behind)),
      text('', (row) => row.suspended_for && badge('failed', `suspended: lack of ${row.suspended_for}`)),
      figure('processor time', (row) => seconds(row.cpu_seconds)),
      figure('memory', (row) => (row.memory_bytes === null ? '–' : bytes(row.memory_bytes))),
      figure('subscribers', (row) => count(row.subscribers)),
      text('query', (row) => row.definition),
    ],
  },
  tables: {
    rows: `SELECT * FROM millrace.tables LEFT JOIN (
        SELECT table_name, ${['hidden', 'purging', 'purged', 'unavailable'].map((state) => `count(*) FILTER (WHERE state = '${state}') AS ${state}`)}
        FROM millrace.erasures GROUP BY 1
      ) AS erasures USING (table_name) WHERE saved_windows_of IS NULL`,
    searched: ['table_name', 'colocate_with'],
    order: () => 'table_name',
    none: 'There is no table that you may read.',
    columns: [
      text('table', (row) => link('table', row.table_name)),
      text('kind', kindOf),
      figure('records (estimate)', (row) => (row.records === null ? '–' : count(row.records))),
      figure('size', (row) => (row.bytes === null ? '–' : bytes(row.bytes))),
      text('watermark', (row) => time(row.valid_from ? null : row.watermark)),
      text('retention', (row) => row.retention ?? 'forever'),
      text('erasures', erasuresOf),
    ],
  },
  publications: {
    rows: 'SELECT *, extract(epoch FROM lag) AS behind FROM millrace.publications',
    searched: ['publication', 'view_name', 'destination', 'topic', 'state', 'error'],
    order: () => 'error IS NULL, publication',
    none: 'There is no publication, or you are not an administrator.',
    columns: [
      text('publication', (row) => row.publication),
      text('of', (row) => link(row.connector === 'parquet' ? 'table' : 'view', row.view_name)),
      text('to', (row) => [row.connector, row.destination, row.topic].filter(Boolean).join(' ')),
      text('state', stateBadge),
      text('sent through', (row) => time(row.sent_through)),
      figure('lag', (row) => seconds(row.behind)),
      figure('rows sent', (row) => count(row.rows_sent)),
      text('error', (row) => row.error),
    ],
  },
  backups: {
    rows: 'SELECT *, extract(epoch FROM elapsed) AS took FROM millrace.backups',
    searched: ['location', 'backup', 'state', 'error'],
    order: () => 'began_at DESC',
    none: 'No node has heard of a backup since it started, or you are not an administrator.',
    columns: [
      text('began', (row) => time(row.began_at)),
      text('location', (row) => row.location),
      text('state', stateBadge),
      figure('partitions', (row) => `${count(row.partitions_saved)} of ${count(row.partitions)}`),
      figure('written', (row) => bytes(row.written_bytes)),
      figure('time', (row) => seconds(row.took)),
      text('outcome', (row) => row.backup ?? row.error),
    ],
  },
};

const linkedPage = () => (Object.hasOwn(LISTS, recall('page')) ? recall('page') : '');

let page = linkedPage();
let listed = PAGE_ROWS;
let asked = 0; // Counts what the user has asked for, so that an answer to something earlier is dropped.

export const isOverview = () => !page;

export async function showList() {
  if (isOverview()) return;
  const [question, list, search] = [asked, LISTS[page], $('#find').value];
  const isNamed = `lower(${quoteName(list.searched[0])}) = lower(${quoteText(search.trim())})`;
  const rows = await select(`SELECT *, count(*) OVER () AS total FROM (${list.rows}) AS listed
    WHERE ${containing(search, list.searched)} ORDER BY ${isNamed} DESC, ${list.order()} LIMIT ${listed}`);
  if (question !== asked) return;
  const total = rows[0]?.total ?? 0;
  const found = `${total > rows.length ? `The first ${count(rows.length)} of ` : ''}${count(total)} ${total === 1 ? page.slice(0, -1) : page}`;
  note($('#listed'), search ? `${found} found.` : total ? `${found}.` : list.none);
  show($('#list'), total ? table(list.columns, rows.map((row) => list.columns.map(({of}) => of(row) ?? ''))) : '');
  $('#longer').hidden = total === rows.length;
}

function askAgain(rows = PAGE_ROWS) {
  [asked, listed] = [asked + 1, rows];
  release($('#list'));
  showList().catch(() => {}); // The next poll reports it.
}

function showPage() {
  for (const tab of $('nav').children) tab.ariaCurrent = String(tab.value === page);
  [$('main').hidden, $('#lists').hidden, $('#sorting').hidden, $('#longer').hidden] = [!isOverview(), isOverview(), page !== 'views', true];
  for (const part of ['#list', '#listed']) clear($(part));
}

onMove(() => {
  [page, $('#find').value] = [linkedPage(), recall('find') ?? ''];
  showPage();
  askAgain();
});
for (const tab of $('nav').children) tab.onclick = () => go({page: tab.value, table: recall('table'), view: recall('view')});
// With a key held, the browser opens the link elsewhere.
$('#list').onclick = (event) => {
  const hash = event.target.closest('a')?.hash;
  if (!hash || event.ctrlKey || event.metaKey || event.shiftKey) return;
  event.preventDefault();
  go(Object.fromEntries(new URLSearchParams(hash.slice(1))));
};
for (const field of ['#find', '#order']) bindField($(field), () => askAgain());
$('#longer').onclick = () => askAgain(listed + PAGE_ROWS);
showPage();
